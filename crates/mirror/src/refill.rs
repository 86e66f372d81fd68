//! Turns a copy of the keys, read over many revisions, into the exact state at one.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidemark_history::{Key, Revision};
use tidemark_net::threads;
use tokio::task::JoinSet;

use crate::barrier::Probed;
use crate::index::Record;
use crate::upstream::{Copy, RollCall, Upstream, refill};

/// The feed waits while the last changes are replayed over the copy, for about 2 µs each.
const MAX_FINAL_CHANGES: usize = 2048;
/// If writes come faster than they can be replayed, the feed has to wait after all.
const MAX_ROUNDS: usize = 8;

type LastChanges = BTreeMap<Key, Arc<Record>>;

/// One refill, from its start until its state is exact.
pub struct Refill {
    /// Each key's last change that the copy has not had yet. Only the last, since a copy may take
    /// any time while the feed goes on.
    changes: LastChanges,
    /// Holds the copy while it is being read, or while changes are replayed over it.
    working: JoinSet<Copy>,
    copy: Option<Copy>,
    rounds: usize,
    upstream: Arc<Upstream>,
    start: Revision,
    /// In front of etcd, until it has been checked that the pages are of the feed's history.
    roll_call: Option<RollCall>,
}

impl Refill {
    pub fn begin(upstream: &Arc<Upstream>, start: Probed) -> Self {
        let roll_call = (upstream.is_etcd_itself()).then(|| upstream.members.roll_call());
        let mut working = JoinSet::new();
        working.spawn(refill(upstream.clone(), start));
        Self {
            changes: LastChanges::new(),
            working,
            copy: None,
            rounds: 0,
            upstream: upstream.clone(),
            start: start.revision,
            roll_call,
        }
    }

    /// Takes the feed's next change. Returns the key's version before it, if that is still at hand.
    pub fn note(&mut self, record: Arc<Record>) -> Option<Arc<Record>> {
        self.changes.insert(record.key.clone(), record)
    }

    /// Waits until the work in the background has come to a stop. Cancelling it loses nothing.
    pub async fn worked(&mut self) {
        match self.working.join_next().await {
            Some(copy) => self.copy = Some(copy.expect("a refill does not panic")),
            None => std::future::pending().await,
        }
    }

    /// The state at `through`, up to which the feed has been noted, if it can be had now.
    pub fn finish(&mut self, through: Revision) -> Option<Copy> {
        let mut copy = self.copy.take_if(|copy| copy.newest <= through)?;
        let changes = std::mem::take(&mut self.changes);
        let roll_call = self.roll_call.take().filter(|_| copy.newest > self.start);
        if roll_call.is_some() || (changes.len() > MAX_FINAL_CHANGES && self.rounds < MAX_ROUNDS) {
            self.rounds += 1;
            let replaying = threads::run_alone(async move {
                replay(&mut copy, changes);
                copy
            });
            let checking = check_pages(self.upstream.clone(), roll_call);
            (self.working).spawn(async { futures::join!(replaying, checking).0 });
            return None;
        }
        replay(&mut copy, changes);
        copy.state.revision = through;
        Some(copy)
    }
}

/// Call once the feed has passed every page. It has the copy begun again if a page may hold a write that
/// etcd has lost since, and that the feed never had.
async fn check_pages(upstream: Arc<Upstream>, roll_call: Option<RollCall>) {
    let Some(roll_call) = roll_call else {
        return;
    };
    upstream.await_new_probe().await;
    if roll_call.may_have_lost_writes(&upstream).await {
        tracing::warn!("etcd has had the chance to lose writes during the copy; copying again");
        upstream.members.recent.lock().is_doubted = true;
    }
}

fn replay(copy: &mut Copy, changes: LastChanges) {
    for (key, last) in changes {
        let version = (!last.is_tombstone()).then(|| last.clone());
        let previous = copy.state.set(&key, version);
        copy.index.change(previous.as_deref(), &last);
    }
}
