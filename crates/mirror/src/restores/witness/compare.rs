//! Asks etcd whether it still has the history that a witness has seen.

use futures::future::try_join_all;
use tidemark_history::Revision;
use tidemark_proto::mvccpb::KeyValue;
use tokio::time::timeout;
use tonic::Code;

use super::Witness;
use super::evidence::{Checkpoint, RENEWAL_REVISIONS, Version, digest_of};
use crate::restores::judge::{Memory, Reading};
use crate::restores::note::{self, NOTE_KEY, StoredNote};
use crate::timing::ETCD_PAST_SILENCE;
use crate::upstream::{Server, Update, Upstream, Watch, WatchOptions, absent_key};

/// etcd holds up its writes while it reads all revisions after the first that is replayed.
const MAX_REPLAY_REVISIONS: i64 = 3 * RENEWAL_REVISIONS;
/// Caches of 0.7.0 drop the root, and each may have written the note once since the last that had it.
const MAX_NOTES_SEARCHED: usize = 32;

#[derive(Clone, Copy, PartialEq)]
enum Finding {
    Same,
    Differs,
    /// etcd has compacted it, or the cache may not read it.
    Unknown,
}

/// The answer to a read of one key at one revision.
enum Found {
    Version(Option<KeyValue>),
    Unreadable,
}

impl Witness {
    /// What the judge has to recall along with `reading`, which found `stored`. It is `None` if the witness
    /// speaks of another etcd, or of a history whose loss has been settled.
    pub async fn compare(
        &self,
        upstream: &Upstream,
        server: &Server,
        (reading, stored): (&Reading, &StoredNote),
    ) -> anyhow::Result<Option<Memory>> {
        // Every etcd that is founded at one address gets the same cluster id. A directory that nobody
        // chose outlives them all, and its witness must not condemn the next.
        let is_chosen = (upstream.settings.witness.as_ref()).is_some_and(|it| it.is_chosen());
        let is_of_this_etcd = (is_chosen && self.memory.mark.cluster_id == reading.mark.cluster_id)
            || self.has_root_of(server, stored.clone()).await?;
        if !is_of_this_etcd || self.memory.is_settled_by(reading) {
            return Ok(None);
        }
        let is_lost = self.memory.is_lost
            || reading.breaks(self.memory.mark)
            || self.is_contradicted(upstream, server, reading).await?;
        if is_lost {
            // A proxy may have led those reads to a stray.
            server.probe().await?;
        }
        Ok(Some(Memory {
            is_lost,
            ..self.memory
        }))
    }

    async fn has_root_of(&self, server: &Server, mut stored: StoredNote) -> anyhow::Result<bool> {
        for _ in 0..MAX_NOTES_SEARCHED {
            if self.root.is_some() && stored.root() == self.root {
                return Ok(true);
            }
            let Some(later) = stored.version.filter(|it| it.version > 1) else {
                break;
            };
            match read(server, &NOTE_KEY, later.mod_revision - 1).await? {
                Found::Version(earlier) => stored = StoredNote::of(earlier),
                Found::Unreadable => break,
            }
        }
        Ok(false)
    }

    async fn is_contradicted(
        &self,
        upstream: &Upstream,
        server: &Server,
        reading: &Reading,
    ) -> anyhow::Result<bool> {
        let evidence = &self.evidence;
        let anchored = (evidence.anchor.as_ref()).map_or(0, |it| it.version.revision);
        if reading.revision < evidence.end.revision.max(anchored) {
            return Ok(true);
        }
        let anchor = evidence.anchor.iter().map(|it| &it.version);
        let versions = anchor.chain(&evidence.latest);
        let findings = try_join_all(versions.map(|it| check_version(server, it))).await?;
        if findings.contains(&Finding::Differs) {
            return Ok(true);
        }
        // Members that start from a disk with that note hold an election, so this is a restart of the cache alone.
        if (evidence.anchor.as_ref()).is_some_and(|it| it.term == reading.term)
            && findings[0] == Finding::Same
        {
            return Ok(false);
        }
        let can_replay = |it: &&Checkpoint| {
            self.prefix == upstream.settings.prefix
                && it.revision < evidence.end.revision
                && reading.revision - it.revision <= MAX_REPLAY_REVISIONS
        };
        for start in evidence.checkpoints.iter().filter(can_replay) {
            match check_events(upstream, server, *start, evidence.end).await? {
                Finding::Unknown => {}
                finding => return Ok(finding == Finding::Differs),
            }
        }
        Ok(false)
    }
}

async fn check_version(server: &Server, known: &Version) -> anyhow::Result<Finding> {
    let key = known.key.as_bytes();
    let found = match read(server, key, known.revision).await? {
        Found::Version(found) => found,
        // After a compaction, the key still tells unless it has been written or deleted since.
        Found::Unreadable => match read(server, key, 0).await? {
            Found::Version(Some(newest)) if newest.mod_revision <= known.revision => Some(newest),
            _ => return Ok(Finding::Unknown),
        },
    };
    Ok(match found.as_ref().map(digest_of) == known.digest {
        true => Finding::Same,
        false => Finding::Differs,
    })
}

async fn check_events(
    upstream: &Upstream,
    server: &Server,
    start: Checkpoint,
    end: Checkpoint,
) -> anyhow::Result<Finding> {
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
        return Ok(Finding::Unknown);
    }
    let opening = Watch::open(server.channel().clone(), options, Revision(start.revision));
    let mut watch = timeout(ETCD_PAST_SILENCE, opening).await??;
    let mut sum = start.sum;
    loop {
        match timeout(ETCD_PAST_SILENCE, watch.next_or_progress()).await?? {
            Update::Compacted(_) => return Ok(Finding::Unknown),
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
        return Ok(Finding::Same);
    }
    // A compaction meanwhile may have taken the deletions of its own revision out of the replay.
    Ok(match is_compacted().await? {
        true => Finding::Unknown,
        false => Finding::Differs,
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
