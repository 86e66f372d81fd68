//! Fetches events from before a new cache's window, so that its clients can resume.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidemark_history::{HistoryId, Key, Revision};
use tidemark_proto::mvccpb::KeyValue;

use super::members::Member;
use super::watch::{Change, Update, Watch};
use super::{Patience, RETRY_PAUSE};
use crate::Mirror;
use crate::index::{Record, admit};

/// A watch runs only forwards, so the window grows in steps: the nearest clients go first, and one
/// that asks for the distant past costs no more than the window can hold.
const STEP_REVISIONS: i64 = 8192;
const PATIENCE: Patience = Patience(Duration::from_secs(1));
const PROGRESS_RETRY: Duration = Duration::from_millis(20);

/// The changes after `floor`, up to the window's present floor.
pub struct Past {
    pub floor: Revision,
    /// Each with the version that it replaced.
    pub changes: Vec<(Arc<Record>, Option<Arc<Record>>)>,
    /// Upstream has nothing usable before `floor`, or the window has no room for it.
    pub is_oldest: bool,
}

/// Takes one step back from the end of `missing` towards `wanted`. It keeps trying until a member
/// answers.
pub async fn backfill(
    mirror: Arc<Mirror>,
    identity: HistoryId,
    missing: Range<Revision>,
    wanted: Revision,
) -> Past {
    let (oldest, floor) = (missing.start, missing.end);
    // Clients return over a while, each from a little further back, so a step has a least length.
    let target = wanted
        .min(floor - STEP_REVISIONS / 8)
        .max(floor - STEP_REVISIONS)
        .max(oldest);
    let room = {
        let view = mirror.history.view();
        let limit = mirror.settings.window_limit(view.head.bytes());
        limit.saturating_sub(view.window_bytes)
    };
    let mut step = Step {
        mirror: &mirror,
        identity,
        after: target,
        floor,
        room,
        patience: PATIENCE,
    };
    let mut member = mirror.members.preferred();
    let changes = loop {
        match step.read(member).await {
            Ok(changes) => break changes,
            Err(failure) => {
                tracing::debug!(member = member.url, "cannot read older events: {failure:#}")
            }
        }
        tokio::time::sleep(RETRY_PAUSE).await;
        member = mirror.members.instead_of(member);
    };
    // Compaction takes previous values away before it takes events, and a selector needs them.
    let incomplete = changes.iter().rev().find(|Change { version, previous }| {
        previous.is_none() && version.create_revision != version.mod_revision
    });
    let reached = incomplete.map_or(step.after, |change| Revision(change.version.mod_revision));
    let usable = changes.partition_point(|change| change.version.mod_revision <= reached.0);
    let is_oldest = reached > target || reached <= oldest;
    Past {
        floor: reached,
        changes: share_versions(&mirror, floor, &changes[usable..]),
        is_oldest,
    }
}

struct Step<'a> {
    mirror: &'a Mirror,
    identity: HistoryId,
    /// Rises if upstream turns out to be compacted, or the changes do not fit.
    after: Revision,
    floor: Revision,
    /// The bytes of replaced versions that the window can still take.
    room: usize,
    patience: Patience,
}

impl Step<'_> {
    async fn read(&mut self, member: &Member) -> anyhow::Result<Vec<Change>> {
        'reopen: while self.after < self.floor {
            let range = &self.mirror.members.range;
            let mut watch = self
                .patience
                .wait(Watch::open(member, range, self.identity, self.after, true))
                .await?;
            let (mut found, mut bytes) = (VecDeque::new(), 0);
            loop {
                match self.patience.wait(next_with_progress(&mut watch)).await? {
                    Update::Compacted(oldest) => {
                        self.after = (oldest - 1).max(self.after + 1).min(self.floor);
                        continue 'reopen;
                    }
                    Update::Changes { changes, through } => {
                        found.extend(
                            changes
                                .into_iter()
                                .filter(|change| change.version.mod_revision <= self.floor.0)
                                .inspect(|change| bytes += replaced_bytes(change)),
                        );
                        // The rest of a revision that is cut here is left out by the caller.
                        while let Some(oldest) = found.pop_front_if(|_| bytes > self.room) {
                            bytes -= replaced_bytes(&oldest);
                            self.after = Revision(oldest.version.mod_revision);
                        }
                        if through >= self.floor {
                            return Ok(found.into());
                        }
                    }
                }
            }
        }
        Ok(Vec::new())
    }
}

fn replaced_bytes(change: &Change) -> usize {
    let previous = change.previous.as_ref();
    previous.map_or(0, |old| old.key.len() + old.value.len())
}

/// On a quiet range only progress shows that no more events are coming.
async fn next_with_progress(watch: &mut Watch) -> anyhow::Result<Update> {
    loop {
        watch.request_progress();
        if let Ok(update) = tokio::time::timeout(PROGRESS_RETRY, watch.next()).await {
            return update;
        }
    }
}

/// Most versions arrive twice, as one event's value and the next one's previous value, or are in
/// the cache already. This keeps each once.
fn share_versions(
    mirror: &Mirror,
    floor: Revision,
    changes: &[Change],
) -> Vec<(Arc<Record>, Option<Arc<Record>>)> {
    let at_floor = mirror.history.view().snapshot_at(floor).ok();
    let mut seen: HashMap<Key, Arc<Record>> = HashMap::new();
    let record = |version: &KeyValue| {
        let known = at_floor.as_ref().and_then(|state| state.get(&version.key));
        let stamp = (version.mod_revision, version.version);
        known
            .filter(|known| (known.mod_revision.0, known.version) == stamp)
            .cloned()
            .unwrap_or_else(|| admit(&mirror.catalog, version.into()))
    };
    let pairs = changes.iter().map(|change| {
        let current = record(&change.version);
        // etcd can change a key twice in one revision, and its `prev_kv` then skips the first change.
        let previous = match seen.insert(current.key.clone(), current.clone()) {
            Some(earlier) => Some(earlier).filter(|earlier| !earlier.is_tombstone()),
            None => change.previous.as_ref().map(record),
        };
        (current, previous)
    });
    pairs.collect()
}
