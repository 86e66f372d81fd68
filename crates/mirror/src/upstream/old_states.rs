//! Fetches a range of keys as it was at a revision that has left the window, for a list's late pages.
//!
//! The store's load from this does not grow with the number of clients. One fetch runs at a time, a
//! rest follows each, and all who page through that revision share the result.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use futures::FutureExt;
use tidemark_history::{History, KeyRange, Revision};
use tidemark_kube::Catalog;
use tidemark_net::threads;
use tidemark_proto::etcdserverpb::RangeRequest;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::mvccpb::KeyValue;
use tokio::sync::{Mutex, OwnedMutexGuard, watch};
use tokio::time::{Instant, sleep, sleep_until};

use super::is_compacted;
use super::replaced::ReplacedVersions;
use super::source::Source;
use super::unsuitable::check_live;
use crate::Era;
use crate::barrier::Probed;
use crate::index::{Index, Snapshot, View, admit};
use crate::timing::{OLD_STATE_LIFETIME, OLD_STATE_REST_FACTOR, RETRY_PAUSE};
use crate::upstream::Upstream;

/// A request covers this many of the present keys, or fewer if they are large. It names its last
/// key, because etcd would otherwise count the whole rest of the range for every request.
const PAGE_KEYS: usize = 500;
const PAGE_BYTES: usize = 4 << 20;
const MAX_KEPT: usize = 64;
/// What a state's own tree takes for each version, also for one that it shares.
const TREE_BYTES_PER_KEY: usize = 16;

/// The outcomes of recent fetches, oldest first, and the turn to make the next one.
pub struct OldStates {
    upstream: Arc<Upstream>,
    kept: watch::Sender<VecDeque<Kept>>,
    turn: Arc<Mutex<()>>,
}

struct Kept {
    era: Era,
    keys: KeyRange,
    revision: Revision,
    view: Result<Arc<View>, Missing>,
    /// The memory that it does not share with the present state.
    own_bytes: usize,
    expires: Instant,
}

/// Why a state cannot be had.
#[derive(Clone, Copy)]
enum Missing {
    Compacted,
    /// Too much has changed since.
    TooLarge,
}

impl Kept {
    /// A change of the collections keeps the era, and a state is of use only under the catalog that it
    /// was decoded and indexed by.
    fn answers(
        &self,
        era: Era,
        catalog: &Arc<Catalog>,
        keys: &KeyRange,
        revision: Revision,
    ) -> bool {
        era == self.era
            && match &self.view {
                Ok(view) => {
                    Arc::ptr_eq(&view.indexes.catalog, catalog)
                        && revision == self.revision
                        && self.keys.covers(keys)
                }
                Err(Missing::Compacted) => revision <= self.revision,
                Err(Missing::TooLarge) => revision == self.revision && keys.covers(&self.keys),
            }
    }
}

impl OldStates {
    pub fn new(upstream: Arc<Upstream>) -> Self {
        Self {
            upstream,
            kept: watch::Sender::default(),
            turn: Arc::default(),
        }
    }

    /// See [`crate::Mirror::old_state`].
    pub async fn get(
        self: &Arc<Self>,
        era: Era,
        keys: &KeyRange,
        revision: Revision,
    ) -> Option<Arc<View>> {
        let mut kept = self.kept.subscribe();
        loop {
            let start = self.upstream.proof.latest();
            if start.era != era {
                return None;
            }
            let catalog = self.upstream.catalog();
            let is_wanted = |kept: &&Kept| kept.answers(start.era, &catalog, keys, revision);
            if let Some(found) = kept.borrow_and_update().iter().find(is_wanted) {
                return found.view.clone().ok();
            }
            tokio::select! {
                biased;
                _ = kept.changed() => {}
                turn = self.turn.clone().lock_owned() => {
                    // In a task of its own, so that a client that gives up wastes nothing.
                    tokio::spawn(self.clone().fetch_and_keep(turn, start, keys.clone(), revision));
                }
            }
        }
    }

    async fn fetch_and_keep(
        self: Arc<Self>,
        turn: OwnedMutexGuard<()>,
        start: Probed,
        keys: KeyRange,
        revision: Revision,
    ) {
        let room = (self.upstream.settings).window_limit(self.upstream.history.view().head.bytes());
        let source = Source::new(&self.upstream, start, self.upstream.members.preferred());
        let (rest, mut probed) = (keys.clone(), self.upstream.proof.probed());
        let fetching = threads::run_alone(async move {
            let mut busy = Duration::ZERO;
            (fetch(source, rest, revision, room, &mut busy).await, busy)
        });
        let (outcome, busy) = tokio::select! {
            biased;
            // A source waits for good for a connection to a history that has been replaced.
            () = probed.wait_for(|probed| probed.era != start.era).map(drop) => {
                (Err(Unanswered), Duration::ZERO)
            }
            fetched = fetching => fetched,
        };
        let expires = Instant::now() + OLD_STATE_LIFETIME;
        self.upstream.metrics.old_states.inc();
        if let Ok(fetched) = outcome {
            let own_bytes = fetched.as_ref().map_or(0, |(_, bytes)| *bytes);
            self.kept.send_modify(|kept| {
                kept.push_back(Kept {
                    era: start.era,
                    keys,
                    revision,
                    view: fetched.map(|(view, _)| view),
                    own_bytes,
                    expires,
                });
                while kept.len() > MAX_KEPT
                    || kept.iter().map(|it| it.own_bytes).sum::<usize>() > room
                {
                    kept.pop_front();
                }
            });
        }
        sleep(RETRY_PAUSE.max(busy * OLD_STATE_REST_FACTOR)).await;
        drop(turn);
        sleep_until(expires).await;
        (self.kept).send_modify(|kept| kept.retain(|it| it.expires > expires));
    }
}

/// No member has answered, or the mirror is starting over.
struct Unanswered;

/// Gives the view and the memory that it adds, unless that is above `room` or the store lacks it.
/// `busy` adds up the time that the store spent on it, which leaves out a wait through an outage.
async fn fetch(
    mut source: Source,
    mut rest: KeyRange,
    revision: Revision,
    room: usize,
    busy: &mut Duration,
) -> Result<Result<(Arc<View>, usize), Missing>, Unanswered> {
    let latest = source.upstream.history.view();
    let (present, catalog) = (latest.head.clone(), latest.indexes.catalog.clone());
    if latest.identity != source.start.identity
        || !Arc::ptr_eq(&catalog, &source.upstream.catalog())
    {
        return Err(Unanswered);
    }
    drop(latest);
    // An index of labels and fields would be many times as large as all else that a state adds.
    let (mut records, mut index) = (Vec::new(), Index::of_slices(catalog.clone(), Era::NONE));
    let (mut own_bytes, mut failures) = (0, 0);
    let mut replaced = ReplacedVersions::new(&source.upstream, source.start);
    loop {
        let page = first_page(&present, &rest);
        let (versions, has_more) = match read(&mut source, &page, revision, busy).await {
            Ok(answer) => answer,
            Err(failure) if is_compacted(&failure) => return Ok(Err(Missing::Compacted)),
            Err(failure) => {
                source.move_on("read an old state", &failure).await;
                failures += 1;
                if failures > source.upstream.members.count() {
                    return Err(Unanswered);
                }
                continue;
            }
        };
        for version in &versions {
            let held = present.get(&version.key);
            let record = match held.filter(|held| held.mod_revision.0 == version.mod_revision) {
                Some(unchanged) => unchanged.clone(),
                None => {
                    let mut record = admit(&catalog, version.into());
                    replaced.complete(&mut record, None).await;
                    own_bytes += record.bytes();
                    record
                }
            };
            index.change(None, &record);
            records.push(record);
        }
        if own_bytes > room {
            return Ok(Err(Missing::TooLarge));
        }
        rest.start = match (versions.last(), page.end) {
            (Some(last), _) if has_more => KeyRange::successor(&last.key),
            (_, Some(end)) if Some(&end) != rest.end.as_ref() => end,
            _ => break,
        };
    }
    // The tree may push out all other states, but it costs no list its token.
    let own_bytes = room.min(own_bytes + records.len() * TREE_BYTES_PER_KEY);
    let state = Snapshot::from_sorted(revision, records);
    let history = History::new(source.start.identity, state, index);
    Ok(Ok((history.reader().view(), own_bytes)))
}

/// The start of `range`, up to a key that makes it a page's worth in the `present` state.
fn first_page(present: &Snapshot, range: &KeyRange) -> KeyRange {
    let mut bytes = 0;
    let beyond = present.range(range).enumerate().find(|(count, record)| {
        let is_full = *count >= PAGE_KEYS || bytes >= PAGE_BYTES;
        bytes += record.value.len();
        is_full
    });
    let end = beyond.map(|(_, record)| record.key.to_vec().into());
    KeyRange {
        start: range.start.clone(),
        end: end.or(range.end.clone()),
    }
}

/// The first versions in `page`, and whether it has more. It may, if many keys were deleted since.
pub(super) async fn read(
    source: &mut Source,
    page: &KeyRange,
    revision: Revision,
    busy: &mut Duration,
) -> anyhow::Result<(Vec<KeyValue>, bool)> {
    let (key, range_end) = page.to_etcd();
    let request = RangeRequest {
        key,
        range_end,
        revision: revision.0,
        limit: 2 * PAGE_KEYS as i64,
        serializable: true,
        ..RangeRequest::default()
    };
    let mut client = KvClient::new(source.channel().await?).max_decoding_message_size(usize::MAX);
    let asked = Instant::now();
    let answer = source.patience.wait(client.range(request)).await;
    *busy += asked.elapsed();
    let answer = answer?.into_inner();
    source.followed.revision_in(answer.header.as_ref())?;
    answer.kvs.iter().try_for_each(check_live)?;
    let is_in_page = |it: &KeyValue| page.contains(&it.key) && it.mod_revision <= revision.0;
    ensure!(
        answer.kvs.is_sorted_by(|a, b| a.key < b.key) && answer.kvs.iter().all(is_in_page),
        "it sent other keys than were asked for"
    );
    Ok((answer.kvs, answer.more))
}
