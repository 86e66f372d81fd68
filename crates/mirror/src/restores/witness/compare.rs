//! Asks etcd whether it still has the history that a witness has seen.

use futures::future::try_join_all;
use tidemark_history::Revision;
use tidemark_proto::mvccpb::KeyValue;
use tokio::time::timeout;
use tonic::Code;

use super::evidence::{Checkpoint, RENEWAL_REVISIONS, Version, digest_of};
use super::{Witness, digest_of_addresses};
use crate::restores::memory::{Comparison, Contents, Finding, Recalled};
use crate::restores::note::{self, NOTE_KEY, StoredNote};
use crate::restores::reading::Reading;
use crate::timing::ETCD_PAST_SILENCE;
use crate::upstream::{Server, Update, Upstream, Watch, WatchOptions, absent_key};

/// etcd holds up its writes while it reads all revisions after the first that is replayed.
const MAX_REPLAY_REVISIONS: i64 = 3 * RENEWAL_REVISIONS;
/// Caches of 0.7.0 drop the root, and each may have written the note once since the last that had it.
const MAX_NOTES_SEARCHED: usize = 32;

/// The answer to a read of one key at one revision.
enum Found {
    Version(Option<KeyValue>),
    Unreadable,
}

impl Witness {
    /// What the judge has to recall along with `reading`, which found `stored`.
    pub async fn compare(
        &self,
        upstream: &Upstream,
        server: &Server,
        (reading, stored): (&Reading, &StoredNote),
        is_of_this_run: bool,
    ) -> anyhow::Result<Recalled> {
        let settings = &upstream.settings;
        let has_same_id = self.memory.mark.cluster_id == reading.mark.cluster_id;
        let has_moved =
            (self.addresses).is_some_and(|it| it != digest_of_addresses(&settings.upstream));
        let mut recalled = Recalled {
            memory: self.memory,
            finding: Finding::Excused,
            is_from_elsewhere: has_moved && !has_same_id,
        };
        if recalled.is_excused_by(reading) {
            return Ok(recalled);
        }
        // Every etcd that is founded at one address gets the same cluster id. A directory that nobody
        // chose outlives them all, and its witness must not condemn the next for all of its caches.
        let is_chosen = (settings.witness.as_ref()).is_some_and(|it| it.is_chosen());
        let comparison = Comparison {
            contents: self.compare_contents(upstream, server, reading).await?,
            has_same_root: self.has_root_of(server, stored).await?,
            is_tied_to_etcd: is_of_this_run || (is_chosen && has_same_id),
        };
        recalled.finding = comparison.finding();
        if recalled.finding != Finding::Kept {
            // A proxy may have led those reads to a stray.
            server.probe().await?;
        }
        Ok(recalled)
    }

    /// See [`Comparison::has_same_root`].
    async fn has_root_of(
        &self,
        server: &Server,
        newest: &StoredNote,
    ) -> anyhow::Result<Option<bool>> {
        if self.root.is_none() {
            return Ok(None);
        }
        let mut stored = newest.clone();
        for _ in 0..MAX_NOTES_SEARCHED {
            if stored.root() == self.root {
                return Ok(Some(true));
            }
            let Some(later) = stored.version.filter(|it| it.version > 1) else {
                break;
            };
            match read(server, &NOTE_KEY, later.mod_revision - 1).await? {
                Found::Version(earlier) => stored = StoredNote::of(earlier),
                Found::Unreadable => break,
            }
        }
        let has_dropped_root = newest.version.is_some() && newest.stamp.root.is_none();
        Ok((!has_dropped_root).then_some(false))
    }

    async fn compare_contents(
        &self,
        upstream: &Upstream,
        server: &Server,
        reading: &Reading,
    ) -> anyhow::Result<Contents> {
        let evidence = &self.evidence;
        let anchor = evidence.anchor.iter().map(|it| &it.version);
        let versions = Vec::from_iter(anchor.chain(&evidence.latest).chain(&evidence.passed_on));
        let reached = (versions.iter().map(|it| it.revision)).fold(evidence.end.revision, i64::max);
        if reading.breaks(self.memory.mark) || reading.revision < reached {
            return Ok(Contents::Differs);
        }
        let findings = try_join_all(versions.iter().map(|it| check_version(server, it))).await?;
        if findings.contains(&Contents::Differs) {
            return Ok(Contents::Differs);
        }
        // Members that start from a disk with that note hold an election, so this is a restart of the cache alone.
        if (evidence.anchor.as_ref()).is_some_and(|it| it.term == reading.term)
            && findings[0] == Contents::Same
        {
            return Ok(Contents::Same);
        }
        let can_replay = |it: &&Checkpoint| {
            self.prefix == upstream.settings.prefix
                && it.revision < evidence.end.revision
                && reading.revision - it.revision <= MAX_REPLAY_REVISIONS
        };
        for start in evidence.checkpoints.iter().filter(can_replay) {
            match check_events(upstream, server, *start, evidence.end).await? {
                Contents::Unknown => {}
                finding => return Ok(finding),
            }
        }
        // Any etcd may lack a key that was deleted.
        let mut puts = versions
            .iter()
            .zip(findings)
            .filter(|it| it.0.digest.is_some());
        Ok(match puts.any(|it| it.1 == Contents::Same) {
            true => Contents::Same,
            false => Contents::Unknown,
        })
    }
}

async fn check_version(server: &Server, known: &Version) -> anyhow::Result<Contents> {
    let key = known.key.as_bytes();
    let found = match read(server, key, known.revision).await? {
        Found::Version(found) => found,
        // After a compaction, the key still tells unless it has been written or deleted since.
        Found::Unreadable => match read(server, key, 0).await? {
            Found::Version(Some(newest)) if newest.mod_revision <= known.revision => Some(newest),
            _ => return Ok(Contents::Unknown),
        },
    };
    Ok(match found.as_ref().map(digest_of) == known.digest {
        true => Contents::Same,
        false => Contents::Differs,
    })
}

async fn check_events(
    upstream: &Upstream,
    server: &Server,
    start: Checkpoint,
    end: Checkpoint,
) -> anyhow::Result<Contents> {
    let options = WatchOptions {
        keys: upstream.members.keys.clone(),
        followed: upstream.members.followed(),
        with_previous: false,
        is_etcd: true,
    };
    let is_compacted = async || {
        let any_key = absent_key(&upstream.members.keys);
        let found = read(server, &any_key, start.revision).await?;
        anyhow::Ok(matches!(found, Found::Unreadable))
    };
    if is_compacted().await? {
        return Ok(Contents::Unknown);
    }
    let opening = Watch::open(server.channel().clone(), options, Revision(start.revision));
    let mut watch = timeout(ETCD_PAST_SILENCE, opening).await??;
    let mut sum = start.sum;
    loop {
        match timeout(ETCD_PAST_SILENCE, watch.next_or_progress()).await?? {
            Update::Compacted(_) => return Ok(Contents::Unknown),
            Update::Fragment => {}
            Update::Events { events, through } => {
                let versions = events.iter().map(|it| &it.version);
                let seen = versions.filter(|it| it.mod_revision <= end.revision);
                sum = seen.map(digest_of).fold(sum, u64::wrapping_add);
                if through.0 >= end.revision {
                    break;
                }
            }
        }
    }
    if sum == end.sum {
        return Ok(Contents::Same);
    }
    // A compaction meanwhile may have taken the deletions of its own revision out of the replay.
    Ok(match is_compacted().await? {
        true => Contents::Unknown,
        false => Contents::Differs,
    })
}

/// Reads `key` at a `revision` that the server has reached. Zero is its newest.
async fn read(server: &Server, key: &[u8], revision: i64) -> anyhow::Result<Found> {
    let reading = note::get(server.channel(), key.to_vec().into(), revision);
    match timeout(ETCD_PAST_SILENCE, reading).await? {
        Ok(mut found) => Ok(Found::Version(found.kvs.pop())),
        Err(refusal) if [Code::OutOfRange, Code::PermissionDenied].contains(&refusal.code()) => {
            Ok(Found::Unreadable)
        }
        Err(failure) => Err(failure.into()),
    }
}
