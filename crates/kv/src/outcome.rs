//! What a transaction that may write did, and how that is laid out as its response.

use std::sync::Arc;

use prost::Message;
use tidemark_history::{Record, Revision, View};
use tidemark_proto::etcdserverpb::{
    DeleteRangeResponse, PutResponse, RangeRequest, ResponseHeader, TxnResponse,
};

use crate::Error;
use crate::answer::{Answer, Operation};
use crate::query::{self, Selection};

/// `PutResponse.prev_kv`.
const PREV_KV: u32 = 2;
/// `DeleteRangeResponse.prev_kvs`.
const PREV_KVS: u32 = 3;

/// What a transaction did. Its reads are not carried out yet: only the member that proposed it
/// needs them, and it runs them off the thread that applies writes.
pub struct TxnOutcome {
    /// Whether every compare held.
    pub succeeded: bool,
    /// Zero in a nested transaction, as in etcd.
    pub revision: Revision,
    /// One for each operation in the branch that it took.
    pub results: Vec<StepResult>,
}

/// What one operation did. `previous` is empty unless it asked for `prev_kv`.
#[allow(missing_docs)] // Each is the etcd operation of that name.
pub enum StepResult {
    Range {
        revision: Revision,
        read: Box<(View, RangeRequest)>,
    },
    Put {
        revision: Revision,
        previous: Option<Arc<Record>>,
    },
    Delete {
        revision: Revision,
        deleted: usize,
        previous: Vec<Arc<Record>>,
    },
    Txn(TxnOutcome),
}

impl TxnOutcome {
    /// The response as a client would decode it, with only the revision in its header.
    pub fn into_response(self) -> Result<TxnResponse, Error> {
        let header = query::header(self.revision);
        let encoded = self.into_answer(header)?.to_vec();
        Ok(TxnResponse::decode(&encoded[..]).expect("an answer is well formed"))
    }

    /// Whether its response may take long to lay out: it holds any number of keys, or undoes any
    /// number of events to read the past.
    pub fn is_bulky(&self) -> bool {
        self.results.iter().any(|result| match result {
            StepResult::Range { read, .. } => !read.1.range_end.is_empty() || read.1.revision > 0,
            StepResult::Put { .. } => false,
            StepResult::Delete { previous, .. } => previous.len() > 1,
            StepResult::Txn(nested) => nested.is_bulky(),
        })
    }

    /// A `TxnResponse`.
    pub fn into_answer(mut self, header: Option<ResponseHeader>) -> Result<Answer<()>, Error> {
        self.rewind_once();
        self.lay_out(header)
    }

    /// Makes all the past states that it reads in one pass, which is what [`Cost`](crate::Cost) counts.
    fn rewind_once(&mut self) {
        let reads = self.past_reads();
        // All of them have the view from before the transaction.
        if let [(view, _), _, ..] = &reads[..] {
            let revisions = reads.iter().map(|(_, request)| Revision(request.revision));
            let rewound = view.with_checkpoints_at(revisions).into_owned();
            for (view, _) in reads {
                *view = rewound.clone();
            }
        }
    }

    fn past_reads(&mut self) -> Vec<&mut (View, RangeRequest)> {
        let mut reads = Vec::new();
        for result in &mut self.results {
            match result {
                StepResult::Range { read, .. } if read.1.revision > 0 => reads.push(&mut **read),
                StepResult::Txn(nested) => reads.extend(nested.past_reads()),
                _ => {}
            }
        }
        reads
    }

    fn lay_out(self, header: Option<ResponseHeader>) -> Result<Answer<()>, Error> {
        let mut answer = Answer::of(&TxnResponse {
            header,
            succeeded: self.succeeded,
            responses: Vec::new(),
        });
        for result in self.results {
            let (operation, revision) = match &result {
                StepResult::Range { revision, .. } => (Operation::Range, *revision),
                StepResult::Put { revision, .. } => (Operation::Put, *revision),
                StepResult::Delete { revision, .. } => (Operation::DeleteRange, *revision),
                StepResult::Txn(nested) => (Operation::Txn, nested.revision),
            };
            answer = answer.with_response(operation, result.into_answer(query::header(revision))?);
        }
        Ok(answer)
    }

    /// The response of its one operation, for a call that was not a Txn.
    pub fn into_only_answer(mut self, header: Option<ResponseHeader>) -> Result<Answer<()>, Error> {
        let only = self.results.pop().expect("it ran one operation");
        only.into_answer(header)
    }
}

impl StepResult {
    fn into_answer(self, header: Option<ResponseHeader>) -> Result<Answer<()>, Error> {
        Ok(match self {
            Self::Range { read, .. } => {
                let (view, request) = &*read;
                let selection =
                    Selection::new(query::snapshot_at(view, request.revision)?, request);
                Answer::range(&selection.summary(header), selection)
            }
            Self::Put { previous, .. } => Answer::of(&PutResponse {
                header,
                prev_kv: None,
            })
            .with_records(PREV_KV, Vec::from_iter(previous)),
            Self::Delete {
                deleted, previous, ..
            } => Answer::of(&DeleteRangeResponse {
                header,
                deleted: deleted as i64,
                prev_kvs: Vec::new(),
            })
            .with_records(PREV_KVS, previous),
            Self::Txn(nested) => nested.lay_out(header)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use tidemark_history::{History, HistoryId, Snapshot};

    use super::*;

    #[test]
    fn reading_one_key_is_bulky_only_in_the_past() {
        let history = History::new(HistoryId(1), Snapshot::from_sorted(Revision(9), []), ());
        let reading_at = |revision| {
            let request = RangeRequest {
                key: "a".into(),
                revision,
                ..RangeRequest::default()
            };
            TxnOutcome {
                succeeded: true,
                revision: Revision(10),
                results: vec![StepResult::Range {
                    revision: Revision(10),
                    read: Box::new((history.draft().clone(), request)),
                }],
            }
        };
        assert!(!reading_at(0).is_bulky());
        assert!(reading_at(8).is_bulky());
    }
}
