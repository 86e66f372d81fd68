//! The members that take this one's writes while it is starting or stopping.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use tidemark_consensus as consensus;
use tidemark_etcd::Upstream;
use tidemark_net::Dialer;
use tonic::transport::Channel;

/// Between attempts, so that a write does not spin while no member serves.
const RESEND_PAUSE: Duration = Duration::from_millis(20);

pub(crate) struct Substitutes {
    dialer: Dialer,
    /// Its list of members stands in until the log has been read, and its URLs always count first.
    config: consensus::Config,
    /// Made on first use, by URL.
    channels: Mutex<BTreeMap<String, Channel>>,
    /// Where the latest write's search has got to, so that the next skips the members that are down.
    latest_turn: AtomicUsize,
}

impl Substitutes {
    pub fn new(config: &consensus::Config, dialer: Dialer) -> Arc<Self> {
        Arc::new(Self {
            dialer,
            config: config.clone(),
            channels: Mutex::default(),
            latest_turn: AtomicUsize::new(0),
        })
    }

    /// Begins one write's search among `members`. This member is one of them, so a write that no
    /// other takes is carried out here once it serves.
    pub fn search(self: &Arc<Self>, members: &[consensus::Member]) -> Option<Arc<dyn Upstream>> {
        let url_of =
            |member: &consensus::Member| self.config.url_of(&member.name, &member.url).to_owned();
        let urls: Vec<_> = match members {
            [] => self.config.members.values().cloned().collect(),
            _ => members.iter().map(url_of).collect(),
        };
        let mut channels = self.channels.lock();
        let mut reachable = Vec::new();
        for url in urls {
            // A URL that does not fit this member's credentials is left out.
            if let Some(channel) = channels
                .get(&url)
                .cloned()
                .or_else(|| self.dialer.channel(&url).ok())
            {
                channels.insert(url.clone(), channel.clone());
                reachable.push((url, channel));
            }
        }
        let search = Search {
            all: self.clone(),
            turn: self.latest_turn.load(Relaxed).into(),
            members: reachable,
        };
        (!search.members.is_empty()).then(|| Arc::new(search) as _)
    }
}

struct Search {
    all: Arc<Substitutes>,
    /// Never empty.
    members: Vec<(String, Channel)>,
    turn: AtomicUsize,
}

impl Search {
    fn member(&self) -> &(String, Channel) {
        &self.members[self.turn.load(Relaxed) % self.members.len()]
    }
}

#[async_trait]
impl Upstream for Search {
    fn channel(&self) -> Channel {
        self.member().1.clone()
    }

    fn dedicated_channel(&self) -> Channel {
        self.all
            .dialer
            .channel(&self.member().0)
            .expect("the URL was accepted before")
    }

    async fn find_another(&self) {
        let turn = self.turn.fetch_add(1, Relaxed) + 1;
        self.all.latest_turn.store(turn, Relaxed);
        tokio::time::sleep(RESEND_PAUSE).await;
    }
}
