//! Tells which history a watch or a read belongs to, while a restored etcd uses revisions for the second time.
//!
//! Only a client that has read the same keys at a revision, on the same connection, is known to have
//! that revision from this history.

use std::collections::HashMap;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_history::{KeyRange, Revision};
use tidemark_kv::Error;
use tonic::Status;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::backend::Backend;
use crate::call::Call;
use crate::front::Front;

/// Beyond this all reads are forgotten, and their clients read again.
const MAX_BYTES: usize = 64 << 20;
/// What a read takes beside its keys.
const READ_BYTES: usize = 256;
/// Stands for the revision of a read that was passed on.
const UNSEEN: Revision = Revision(0);

/// The keys that were read at reissued revisions, by era, connection and revision.
#[derive(Default)]
pub struct ReissuedReads(Mutex<Reads>);

#[derive(Default)]
struct Reads {
    keys: HashMap<(u64, u64, Revision), Vec<KeyRange>>,
    bytes: usize,
}

/// Names the client's own connection, alike on every cache of a chain. Those between the caches say
/// nothing about the client: some are shared, and some carry a single call.
pub fn first_connection<B: Backend>(call: &Call<B>) -> u64 {
    let id = call.peer.connection.id().to_le_bytes();
    (call.route.connection).unwrap_or_else(|| xxh3_64_with_seed(&id, call.front.backend.run_id()))
}

/// Where a read comes from.
#[derive(Clone, Copy)]
pub struct Origin {
    connection: u64,
    /// A cache that follows this one has a history of its own to go by.
    is_cache: bool,
}

impl Origin {
    pub fn of<B: Backend>(call: &Call<B>) -> Self {
        Self {
            connection: first_connection(call),
            is_cache: call.route.from_cache,
        }
    }

    /// Notes that `keys` are being answered as they are at `head`.
    pub fn note<B: Backend>(self, front: &Front<B>, keys: &KeyRange, head: Revision) {
        (front.reissued_reads).note_as(head, &*front.backend, self.connection, keys, head);
    }

    /// The same for keys that upstream answers for, at a revision that the cache does not see.
    pub fn note_passed_on<B: Backend>(self, front: &Front<B>, keys: &KeyRange) {
        let head = front.view().revision();
        (front.reissued_reads).note_as(UNSEEN, &*front.backend, self.connection, keys, head);
    }

    /// Refuses a read of `keys` at a `revision` that may be from a replaced history.
    pub fn check<B: Backend>(
        self,
        front: &Front<B>,
        keys: &KeyRange,
        revision: i64,
    ) -> Result<(), Error> {
        let (backend, revision) = (&*front.backend, Revision(revision));
        if self.is_cache || backend.era() == 1 {
            return Ok(());
        }
        let was_read = |at| (front.reissued_reads).has(backend, self.connection, keys, at);
        let is_doubted = revision < backend.first_revision()
            || (backend.is_reissued(revision) && !was_read(revision) && !was_read(UNSEEN));
        match is_doubted {
            true => Err(Error::Compacted),
            false => Ok(()),
        }
    }

    /// The same for a read that upstream is to answer.
    pub async fn check_passed_on<B: Backend>(
        self,
        front: &Front<B>,
        keys: &KeyRange,
        revision: i64,
    ) -> Result<(), Status> {
        // Calls reach a restored etcd as soon as the cache has noticed, but the new era begins only
        // with the cache's new window.
        if !front.backend.names_history() {
            front.backend.ready_to_watch().await?;
        }
        Ok(self.check(front, keys, revision)?)
    }

    /// Checks a Range that upstream is to answer if it names a revision, and otherwise notes it.
    pub async fn pass_on<B: Backend>(
        self,
        front: &Front<B>,
        keys: &KeyRange,
        revision: i64,
    ) -> Result<(), Status> {
        match revision {
            1.. => self.check_passed_on(front, keys, revision).await?,
            _ => self.note_passed_on(front, keys),
        }
        Ok(())
    }

    /// The same for a Range that is answered from a view at `head`.
    pub fn answer<B: Backend>(
        self,
        front: &Front<B>,
        keys: &KeyRange,
        revision: i64,
        head: Revision,
    ) -> Result<(), Error> {
        match revision {
            1.. => self.check(front, keys, revision)?,
            _ => self.note(front, keys, head),
        }
        Ok(())
    }
}

impl ReissuedReads {
    fn has(&self, backend: &impl Backend, connection: u64, keys: &KeyRange, at: Revision) -> bool {
        let reads = self.0.lock();
        let read = reads.keys.get(&(backend.era(), connection, at));
        read.is_some_and(|read| read.iter().any(|it| it.covers(keys)))
    }

    fn note_as(
        &self,
        revision: Revision,
        backend: &impl Backend,
        connection: u64,
        keys: &KeyRange,
        head: Revision,
    ) {
        let era = backend.era();
        if era == 1 || !(backend.is_reissued(head) || backend.is_reissued(head - 1)) {
            return;
        }
        let mut reads = self.0.lock();
        if reads.bytes > MAX_BYTES {
            *reads = Reads::default();
        }
        reads.bytes += READ_BYTES + keys.start.len() + keys.end.as_ref().map_or(0, Bytes::len);
        // A copy, since the request's bytes share the connection's buffer.
        let keys = KeyRange {
            start: Bytes::copy_from_slice(&keys.start),
            end: keys.end.as_deref().map(Bytes::copy_from_slice),
        };
        reads
            .keys
            .entry((era, connection, revision))
            .or_default()
            .push(keys);
    }

    /// Whether a watch of the changes after `after` may have begun in a replaced history. Clients
    /// watch from the revision after a read, or from the read's own.
    pub fn doubts(
        &self,
        backend: &impl Backend,
        connection: u64,
        keys: &KeyRange,
        after: Revision,
    ) -> bool {
        let was_read = |at| self.has(backend, connection, keys, at);
        backend.is_reissued(after) && ![after, after + 1, UNSEEN].into_iter().any(was_read)
    }
}
