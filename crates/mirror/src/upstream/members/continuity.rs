//! Compares a server's history with what the mirror holds.
//!
//! etcd keeps its cluster id when it is restored from a backup, as does any store that is started from
//! older disks, and either may have passed the mirror's revision again by the time they reconnect.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tidemark_history::{KeyRange, Revision};
use tidemark_kv::block::Entry;
use tidemark_net::threads;
use tidemark_proto::etcdserverpb::RangeRequest;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tonic::transport::Channel;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::connection::Connection;
use super::recent::RecentEvents;
use crate::index::{Record, Snapshot};
use crate::upstream::watch::{Update, Watch, WatchOptions};
use crate::upstream::{is_compacted, own_request};

/// etcd holds up its writes while it reads all revisions after the first that is replayed.
const MAX_ETCD_REPLAY_REVISIONS: i64 = 20_000;
/// A page of the state ends at either limit. Upstream holds each page in memory.
const PAGE_KEYS: usize = 2048;
const PAGE_BYTES: usize = 2 << 20;
const PAGES_AT_ONCE: usize = 4;

/// One version of one key, in short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Digest {
    revision: Revision,
    hash: u64,
}

/// How a server's history compares with the mirror's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Same,
    Differs,
    /// The server has compacted what was to be compared, or the mirror holds too little.
    Unknown,
}

impl From<Entry<'_>> for Digest {
    fn from(entry: Entry<'_>) -> Self {
        let seed = xxh3_64(entry.key) ^ entry.create_revision as u64 ^ (entry.version as u64) << 32;
        Self {
            revision: Revision(entry.mod_revision),
            hash: xxh3_64_with_seed(&entry.value.read(), seed),
        }
    }
}

impl Digest {
    pub fn of(record: &Arc<Record>) -> Self {
        Entry::from(&**record).into()
    }
}

impl Connection {
    /// Waits for one step of a comparison. A server that is slow, such as a cache that is starting,
    /// has not said that it differs, and gets longer the next time.
    pub(super) async fn step<T>(
        &self,
        step: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let mut patience = self.patience.lock().clone();
        let outcome = patience.wait(step).await;
        self.patience.lock().grow_to(&patience);
        outcome
    }
}

/// Has the server replay the latest events. They must be the same, and there must be no others up to
/// the mirror's revision, which progress may have carried far past its last event. The server has
/// `reached` that revision, or a later one.
pub async fn compare_events(
    channel: &Channel,
    options: WatchOptions,
    recent: &RecentEvents,
    reached: Revision,
) -> anyhow::Result<Verdict> {
    let mut own = Vec::from_iter(recent.events.iter().map(Digest::of));
    if options.is_etcd {
        own.retain(|event| event.revision >= reached - MAX_ETCD_REPLAY_REVISIONS);
    }
    while let Some(first) = own.first().map(|event| event.revision) {
        match replay(channel, options.clone(), first - 1, recent.through).await? {
            Ok(replayed) => return Ok(judge(&own, &replayed)),
            // etcd's compaction takes the deletions of its own revision away.
            Err(oldest) => own.retain(|event| event.revision > oldest.max(first)),
        }
    }
    Ok(Verdict::Unknown)
}

/// For an etcd that is known to have the mirror's history up to `shared`. If the mirror has had no event
/// since, the server must have none either.
pub async fn compare_quiet_end(
    channel: &Channel,
    options: WatchOptions,
    recent: &RecentEvents,
    shared: Revision,
    reached: Revision,
) -> anyhow::Result<Verdict> {
    if shared >= recent.through {
        return Ok(Verdict::Same);
    } else if shared
        < recent
            .quiet_after()
            .max(reached - MAX_ETCD_REPLAY_REVISIONS)
    {
        return Ok(Verdict::Unknown);
    }
    Ok(
        match replay(channel, options, shared, recent.through).await? {
            Ok(replayed) if replayed.is_empty() => Verdict::Same,
            Ok(_) => Verdict::Differs,
            Err(_) => Verdict::Unknown,
        },
    )
}

/// The server's events after `after` and up to `last`, or the revision of its compaction.
async fn replay(
    channel: &Channel,
    options: WatchOptions,
    after: Revision,
    last: Revision,
) -> anyhow::Result<Result<Vec<Digest>, Revision>> {
    let mut watch = Watch::open(channel.clone(), options, after).await?;
    let mut replayed = Vec::new();
    loop {
        match watch.next_or_progress().await? {
            Update::Compacted(oldest) => return Ok(Err(oldest)),
            Update::Fragment => {}
            Update::Events { events, through } => {
                let digests = (events.iter()).map(|it| Digest::from(Entry::from(&it.version)));
                replayed.extend(digests.filter(|event| event.revision <= last));
                if through >= last {
                    return Ok(Ok(replayed));
                }
            }
        }
    }
}

fn judge(own: &[Digest], replayed: &[Digest]) -> Verdict {
    match replayed.strip_suffix(own) {
        Some(before) if before.iter().all(|event| event.revision == own[0].revision) => {
            Verdict::Same
        }
        _ => Verdict::Differs,
    }
}

/// Compares the server's `keys` at the revision of `state` with it, values too: another history may
/// well have written the same keys in the same order.
pub async fn compare_state(
    connection: &Connection,
    keys: &KeyRange,
    state: Snapshot,
) -> anyhow::Result<Verdict> {
    let (state, keys) = (Arc::new(state), keys.clone());
    let whole = state.clone();
    let pages = threads::run_pooled(async move { pages_of(&whole, keys) }).await;
    let comparing = stream::iter(pages).map(|page| {
        let comparing = compare_page(connection.channel.clone(), page, state.clone());
        // Hashing the values would hold up the thread that serves probes.
        connection.step(threads::run_pooled(comparing))
    });
    let mut verdicts = comparing.buffered(PAGES_AT_ONCE);
    while let Some(verdict) = verdicts.try_next().await? {
        if verdict != Verdict::Same {
            return Ok(verdict);
        }
    }
    Ok(Verdict::Same)
}

/// Ranges that cover `rest` between them.
pub fn pages_of(state: &Snapshot, mut rest: KeyRange) -> Vec<KeyRange> {
    let (mut pages, mut count, mut bytes) = (Vec::new(), 0, 0);
    for record in state.records().iter() {
        if count == PAGE_KEYS || bytes >= PAGE_BYTES {
            let start = std::mem::replace(&mut rest.start, record.key.to_vec().into());
            let end = Some(rest.start.clone());
            pages.push(KeyRange { start, end });
            (count, bytes) = (0, 0);
        }
        (count, bytes) = (count + 1, bytes + record.value.len());
    }
    pages.push(rest);
    pages
}

async fn compare_page(
    channel: Channel,
    page: KeyRange,
    state: Arc<Snapshot>,
) -> anyhow::Result<Verdict> {
    let (key, range_end) = page.to_etcd();
    let request = RangeRequest {
        key,
        range_end,
        revision: state.revision.0,
        limit: state.positions(&page).len() as i64 + 1,
        serializable: true,
        ..RangeRequest::default()
    };
    let mut client = KvClient::new(channel).max_decoding_message_size(usize::MAX);
    let theirs = match client
        .range(own_request(request))
        .await
        .map_err(anyhow::Error::from)
    {
        Ok(answer) => answer.into_inner().kvs,
        Err(failure) if is_compacted(&failure) => return Ok(Verdict::Unknown),
        Err(failure) => return Err(failure),
    };
    let theirs = theirs.iter().map(|it| Digest::from(Entry::from(it)));
    Ok(match state.range(&page).map(Digest::of).eq(theirs) {
        true => Verdict::Same,
        false => Verdict::Differs,
    })
}

#[test]
fn only_the_same_events_and_no_others_are_the_same_history() {
    let digests = |events: &[(i64, u64)]| {
        Vec::from_iter(events.iter().map(|&(revision, hash)| Digest {
            revision: Revision(revision),
            hash,
        }))
    };
    let own = digests(&[(5, 1), (7, 2)]);
    for (replayed, verdict) in [
        (&[(5, 1), (7, 2)][..], Verdict::Same),
        (&[(5, 9), (5, 1), (7, 2)], Verdict::Same),
        (&[(5, 1), (7, 3)], Verdict::Differs),
        (&[(7, 2)], Verdict::Differs),
        (&[(5, 1), (6, 9), (7, 2)], Verdict::Differs),
        (&[(5, 1), (7, 2), (15, 9)], Verdict::Differs),
    ] {
        assert_eq!(judge(&own, &digests(replayed)), verdict, "{replayed:?}");
    }
}
