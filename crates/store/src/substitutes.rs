//! The members that take this one's writes while it is starting or stopping.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use tidemark_consensus as consensus;
use tidemark_etcd::{Lane, Target, Upstream};
use tidemark_kv::StoreKind;
use tidemark_net::Dialer;
use tonic::transport::Channel;

use crate::channels::Channels;

/// Between attempts, so that a write does not spin while no member serves.
const RESEND_PAUSE: Duration = Duration::from_millis(20);

pub(crate) struct Substitutes {
    pub channels: Channels,
    for_renewals: Channels,
    /// The URLs on the command line, which stand in until the log has been read.
    configured: Vec<String>,
    /// Where the latest write's search has got to, so that the next skips the members that are down.
    latest_turn: AtomicUsize,
}

impl Substitutes {
    pub fn new(config: &consensus::Config, dialer: Dialer) -> Arc<Self> {
        Arc::new(Self {
            channels: Channels::new(dialer.clone()),
            for_renewals: Channels::new(dialer),
            configured: config.members.values().cloned().collect(),
            latest_turn: AtomicUsize::new(0),
        })
    }

    /// Begins one write's search among `members`. This member is one of them, so a write that no
    /// other takes is carried out here once it serves.
    pub fn search(self: &Arc<Self>, members: &[consensus::Member]) -> Option<Arc<dyn Upstream>> {
        match members {
            [] => self.among(self.configured.iter().cloned()),
            _ => self.among(members.iter().map(|member| member.url.clone())),
        }
    }

    pub fn among(
        self: &Arc<Self>,
        urls: impl Iterator<Item = String>,
    ) -> Option<Arc<dyn Upstream>> {
        let with_channel = |url: String| self.channels.to(&url).map(|channel| (url, channel));
        let search = Search {
            all: self.clone(),
            turn: self.latest_turn.load(Relaxed).into(),
            members: urls.filter_map(with_channel).collect(),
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
    fn store_kind(&self) -> StoreKind {
        StoreKind::Tidemark
    }

    fn target(&self, lane: Lane<'_>) -> Option<Target> {
        match lane {
            Lane::Shared | Lane::Waiting(_) => Some(self.member().1.clone().into()),
            Lane::Dedicated => {
                let channel = self.all.channels.dialer.channel(&self.member().0);
                Some(channel.expect("the URL was accepted before").into())
            }
            Lane::Renewals(path) => {
                let (url, _) = &self.members[path % self.members.len()];
                self.all.for_renewals.to(url).map(Target::from)
            }
            Lane::Probes | Lane::Unproven(_) => None,
        }
    }

    fn server_count(&self) -> usize {
        self.members.len()
    }

    async fn find_another(&self) {
        let turn = self.turn.fetch_add(1, Relaxed) + 1;
        self.all.latest_turn.store(turn, Relaxed);
        tokio::time::sleep(RESEND_PAUSE).await;
    }
}
