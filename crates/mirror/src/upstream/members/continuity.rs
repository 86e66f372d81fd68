//! Finds out whether a server still has the history that the mirror applied.
//!
//! etcd keeps its cluster id when it is restored from a backup, and may have passed the mirror's
//! revision again by the time they reconnect. So a new connection has to replay the mirror's latest
//! events. They must be the same, and there must be no others up to the mirror's revision, which
//! progress notifications may have carried far past its last event. If those events have been
//! compacted, its state at that revision has to be the mirror's.

use std::collections::VecDeque;

use tidemark_history::{KeyRange, Revision, ValueRef};
use tidemark_kv::block::Entry;
use tidemark_proto::etcdserverpb::RangeRequest;
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tonic::transport::Channel;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Era;
use crate::index::Snapshot;
use crate::upstream::watch::{Update, Watch, WatchOptions};
use crate::upstream::{Batch, is_compacted};

/// These bound what a replay costs. The latest event is kept whatever its size.
const MAX_EVENTS: usize = 64;
const MAX_BYTES: usize = 256 << 10;
/// etcd holds up its writes while it reads all revisions after the first that is replayed.
const MAX_ETCD_REPLAY_REVISIONS: i64 = 20_000;
/// etcd may load the values of a page although only its keys are asked for.
const PAGE_KEYS: usize = 2048;

/// The mirror's latest events, in short.
#[derive(Clone, Default)]
pub struct Witness {
    pub era: Era,
    /// Oldest first. Only the first revision may lack some of its events.
    events: VecDeque<Digest>,
    bytes: usize,
    /// No event follows those up to here.
    through: Revision,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Digest {
    revision: Revision,
    hash: u64,
    bytes: usize,
}

/// How a server's history compares with the mirror's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Same,
    Differs,
    /// The server has compacted all that could be compared, or etcd would have to go too far back.
    Unknown,
}

impl From<Entry<'_>> for Digest {
    fn from(entry: Entry<'_>) -> Self {
        let seed = xxh3_64(entry.key) ^ entry.create_revision as u64 ^ (entry.version as u64) << 32;
        Self {
            revision: Revision(entry.mod_revision),
            hash: xxh3_64_with_seed(&entry.value.read(), seed),
            bytes: entry.key.len() + entry.value.len(),
        }
    }
}

impl Witness {
    pub fn new(era: Era, through: Revision) -> Self {
        Self {
            era,
            through,
            ..Self::default()
        }
    }

    pub fn extend(&mut self, batch: &Batch) {
        if batch.changes.len() > MAX_EVENTS {
            *self = Self::new(self.era, self.through);
        }
        for change in &batch.changes[batch.changes.len().saturating_sub(MAX_EVENTS)..] {
            let digest = Digest::from(Entry::from(&*change.record));
            self.bytes += digest.bytes;
            self.events.push_back(digest);
        }
        while self.events.len() > MAX_EVENTS || (self.events.len() > 1 && self.bytes > MAX_BYTES) {
            self.bytes -= self.events.pop_front().expect("there are several").bytes;
        }
        self.through = batch.through;
    }

    /// Has the server replay these events. It has `reached` the mirror's revision, or a later one.
    pub async fn compare(
        mut self,
        channel: &Channel,
        options: WatchOptions,
        reached: Revision,
    ) -> anyhow::Result<Verdict> {
        if options.is_etcd {
            let oldest = reached - MAX_ETCD_REPLAY_REVISIONS;
            self.events.retain(|event| event.revision >= oldest);
        }
        'reopen: while let Some(first) = self.events.front().map(|event| event.revision) {
            let mut watch = Watch::open(channel.clone(), options.clone(), first - 1).await?;
            let mut replayed = Vec::new();
            loop {
                match watch.next_or_progress().await? {
                    Update::Compacted(oldest) => {
                        self.events
                            .retain(|event| event.revision >= oldest.max(first + 1));
                        continue 'reopen;
                    }
                    Update::Fragment => {}
                    Update::Events { events, through } => {
                        let digests = events
                            .iter()
                            .map(|it| Digest::from(Entry::from(&it.version)));
                        replayed.extend(digests.filter(|event| event.revision <= self.through));
                        if through >= self.through {
                            return Ok(self.judge(&replayed));
                        }
                    }
                }
            }
        }
        Ok(Verdict::Unknown)
    }

    fn judge(&mut self, replayed: &[Digest]) -> Verdict {
        let own = &*self.events.make_contiguous();
        match replayed.strip_suffix(own) {
            Some(before) if before.iter().all(|event| event.revision == own[0].revision) => {
                Verdict::Same
            }
            _ => Verdict::Differs,
        }
    }
}

/// Compares the server's `keys` at the revision of `state` with it: each key's revisions, and the
/// newest value. Another history may well have written the same keys in the same order.
pub async fn compare_state(
    channel: &Channel,
    keys: &KeyRange,
    state: &Snapshot,
) -> anyhow::Result<Verdict> {
    let records = state.records();
    let cuts = (PAGE_KEYS..records.len()).step_by(PAGE_KEYS);
    let cuts = cuts.map(|at| Some(records.get(at).expect("it is there").key.to_vec().into()));
    let mut start = keys.start.clone();
    let pages = cuts.chain([keys.end.clone()]).map(|end| {
        let start = std::mem::replace(&mut start, end.clone().unwrap_or_default());
        (KeyRange { start, end }, true)
    });
    let newest = records.iter().max_by_key(|record| record.mod_revision);
    let newest = newest.map(|record| (KeyRange::key(&record.key), false));
    let mut client = KvClient::new(channel.clone()).max_decoding_message_size(usize::MAX);
    for (page, keys_only) in Vec::from_iter(newest.into_iter().chain(pages)) {
        let (key, range_end) = page.to_etcd();
        let request = RangeRequest {
            key,
            range_end,
            revision: state.revision.0,
            limit: PAGE_KEYS as i64 + 1,
            keys_only,
            serializable: true,
            ..RangeRequest::default()
        };
        let theirs = match client.range(request).await.map_err(anyhow::Error::from) {
            Ok(answer) => answer.into_inner().kvs,
            Err(failure) if is_compacted(&failure) => return Ok(Verdict::Unknown),
            Err(failure) => return Err(failure),
        };
        let digest = |mut entry: Entry<'_>| {
            if keys_only {
                entry.value = ValueRef::Slice(&[]);
            }
            Digest::from(entry)
        };
        let own = state.range(&page).map(|record| digest((&**record).into()));
        if !own.eq(theirs.iter().map(|version| digest(version.into()))) {
            return Ok(Verdict::Differs);
        }
    }
    Ok(Verdict::Same)
}

#[test]
fn only_the_same_events_and_no_others_are_the_same_history() {
    let digests = |events: &[(i64, u64)]| {
        Vec::from_iter(events.iter().map(|&(revision, hash)| Digest {
            revision: Revision(revision),
            hash,
            bytes: 0,
        }))
    };
    let mut witness = Witness::new(Era::FIRST, Revision(20));
    witness.events = digests(&[(5, 1), (7, 2)]).into();
    for (replayed, verdict) in [
        (&[(5, 1), (7, 2)][..], Verdict::Same),
        (&[(5, 9), (5, 1), (7, 2)], Verdict::Same),
        (&[(5, 1), (7, 3)], Verdict::Differs),
        (&[(7, 2)], Verdict::Differs),
        (&[(5, 1), (6, 9), (7, 2)], Verdict::Differs),
        (&[(5, 1), (7, 2), (15, 9)], Verdict::Differs),
    ] {
        assert_eq!(witness.judge(&digests(replayed)), verdict, "{replayed:?}");
    }
}
