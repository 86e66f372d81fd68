//! Says which revisions a cache may call too old because etcd has held an election.
//!
//! The simulated etcd has no metrics, like that of k3s, so a cache cannot always tell an election from a
//! restart of all members. It may then doubt the revisions up to the one that it finds, until the note has the new term.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_mirror::restores::{NOTE_KEY, Note};
use tidemark_proto::etcdserverpb::RangeResponse;

use crate::check::Revision;

#[derive(Clone, Default)]
pub struct Elections(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// The term in the note that etcd has sent last.
    noted_term: Option<u64>,
    doubted_below: Revision,
}

impl Elections {
    pub fn saw_range(&self, answer: &RangeResponse) {
        if let Some(stored) = answer.kvs.iter().find(|it| it.key == NOTE_KEY) {
            let note = serde_json::from_slice::<Note>(&stored.value);
            self.0.lock().noted_term = note.ok().map(|it| it.term);
        }
    }

    pub fn saw_status(&self, term: u64, revision: Revision) {
        let mut state = self.0.lock();
        if state.noted_term.is_some_and(|it| it != term) {
            state.doubted_below = state.doubted_below.max(revision);
        }
    }

    pub fn may_put_in_doubt(&self, revision: Revision) -> bool {
        revision < self.0.lock().doubted_below
    }
}
