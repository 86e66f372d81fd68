//! Tells which history a watch belongs to, while a restored etcd uses revisions for the second time.
//!
//! Only a client that has read the watch's keys at its start, on the same connection, is known to
//! have that revision from this history.

use std::collections::HashMap;

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_history::{KeyRange, Revision};

use crate::backend::Backend;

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

impl ReissuedReads {
    /// Notes that `keys` are being answered as they are at `head`.
    pub fn note(&self, backend: &impl Backend, connection: u64, keys: &KeyRange, head: Revision) {
        self.note_as(head, backend, connection, keys, head);
    }

    /// The same for keys that upstream answers for, at a revision that the cache does not see.
    pub fn note_passed_on(&self, backend: &impl Backend, connection: u64, keys: &KeyRange) {
        let head = backend.history().view().revision();
        self.note_as(UNSEEN, backend, connection, keys, head);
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
        let was_read = |revision| {
            let reads = self.0.lock();
            let read = reads.keys.get(&(backend.era(), connection, revision));
            read.is_some_and(|read| read.iter().any(|it| it.covers(keys)))
        };
        backend.is_reissued(after) && ![after, after + 1, UNSEEN].into_iter().any(was_read)
    }
}
