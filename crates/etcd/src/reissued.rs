//! Tells which history a watch belongs to, while a restored etcd uses revisions for the second time.
//!
//! A client that has made another call on its connection, when the store was no further than the
//! watch's start, has that start from this history. One that resumes from the old history begins
//! with its watch, or has passed the store by until now.

use std::collections::HashMap;

use parking_lot::Mutex;
use tidemark_history::Revision;

use crate::backend::Backend;

const MAX_CONNECTIONS: usize = 1 << 18;

/// For each era and connection, the head at its first call.
#[derive(Default)]
pub struct FirstCalls(Mutex<HashMap<(u64, u64), Revision>>);

impl FirstCalls {
    /// Call for each call that is no watch.
    pub fn note(&self, backend: &impl Backend, connection: u64) {
        let era = backend.era();
        if era == 1 {
            return;
        }
        let head = backend.history().view().revision();
        if backend.is_reissued(head) || backend.is_reissued(head + 1) {
            let mut heads = self.0.lock();
            if heads.len() >= MAX_CONNECTIONS {
                heads.clear();
            }
            heads.entry((era, connection)).or_insert(head);
        }
    }

    /// Whether a watch of the changes after `after` may have begun in a replaced history.
    pub fn doubts(&self, backend: &impl Backend, connection: u64, after: Revision) -> bool {
        backend.is_reissued(after)
            && (self.0.lock().get(&(backend.era(), connection)))
                .is_none_or(|&head| head > after + 1)
    }
}
