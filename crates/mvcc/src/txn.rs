//! Transactions: choose the branches, check them, then run them in one revision.

use std::sync::Arc;

use tidemark_etcd::{Error, query};
use tidemark_history::{KeyRange, Record, Revision, View};
use tidemark_proto::etcdserverpb as pb;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::response_op::Response;

use crate::Machine;

/// The branch that a transaction takes, every compare in it already decided.
struct Plan {
    succeeded: bool,
    steps: Vec<Step>,
}

enum Step {
    Range(pb::RangeRequest),
    Put(pb::PutRequest),
    Delete(pb::DeleteRangeRequest),
    Txn(Plan),
}

/// What a transaction did. Its reads are not carried out yet: only the member that proposed it
/// needs them, and it runs them off the thread that applies writes.
pub struct TxnOutcome {
    succeeded: bool,
    /// Zero in a nested transaction, as in etcd.
    pub(crate) revision: Revision,
    results: Vec<StepResult>,
}

enum StepResult {
    Range(Box<(View, pb::RangeRequest)>),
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

impl Machine {
    pub(crate) fn txn(&mut self, request: pb::TxnRequest) -> Result<TxnOutcome, Error> {
        let plan = self.plan(request)?;
        let outcome = self.run(plan, self.revision() + 1);
        Ok(TxnOutcome {
            revision: self.revision(),
            ..outcome
        })
    }

    /// Nested compares and all checks see the state before the transaction, so nothing can fail
    /// once the first key is written.
    fn plan(&self, request: pb::TxnRequest) -> Result<Plan, Error> {
        let head = &self.history.draft().head;
        let succeeded = request
            .compare
            .iter()
            .all(|compare| query::compare(head, compare));
        let branch = if succeeded {
            request.success
        } else {
            request.failure
        };
        let steps = branch
            .into_iter()
            .filter_map(|operation| operation.request)
            .map(|request| self.plan_step(request))
            .collect::<Result<_, _>>()?;
        Ok(Plan { succeeded, steps })
    }

    fn plan_step(&self, request: Request) -> Result<Step, Error> {
        match request {
            Request::RequestRange(range) => match Revision(range.revision) {
                Revision(0) => Ok(Step::Range(range)),
                revision if revision > self.revision() => Err(Error::FutureRevision),
                revision if revision < self.compacted => Err(Error::Compacted),
                _ => Ok(Step::Range(range)),
            },
            Request::RequestPut(put) => {
                if put.lease != 0 && self.leases.get(put.lease).is_none() {
                    return Err(Error::LeaseNotFound);
                }
                let keeps_something = put.ignore_value || put.ignore_lease;
                if keeps_something && self.history.draft().head.get(&put.key).is_none() {
                    return Err(Error::KeyNotFound);
                }
                Ok(Step::Put(put))
            }
            Request::RequestDeleteRange(delete) => Ok(Step::Delete(delete)),
            Request::RequestTxn(nested) => self.plan(nested).map(Step::Txn),
        }
    }

    fn run(&mut self, plan: Plan, revision: Revision) -> TxnOutcome {
        let results = plan.steps.into_iter().map(|step| match step {
            Step::Range(range) => {
                StepResult::Range(Box::new((self.history.draft().clone(), range)))
            }
            Step::Put(put) => self.put(put, revision),
            Step::Delete(delete) => self.delete_range(&delete, revision),
            Step::Txn(nested) => StepResult::Txn(self.run(nested, revision)),
        });
        TxnOutcome {
            succeeded: plan.succeeded,
            revision: Revision(0),
            results: results.collect(),
        }
    }

    fn put(&mut self, put: pb::PutRequest, revision: Revision) -> StepResult {
        let value = put.value.into();
        let record = match self.history.draft().head.get(&put.key) {
            Some(old) => Record {
                key: old.key.clone(),
                value: if put.ignore_value {
                    old.value.clone()
                } else {
                    value
                },
                lease: if put.ignore_lease {
                    old.lease
                } else {
                    put.lease
                },
                mod_revision: revision,
                version: old.version + 1,
                ..**old
            },
            None => Record {
                key: put.key[..].into(),
                value,
                lease: put.lease,
                create_revision: revision,
                mod_revision: revision,
                version: 1,
                note: (),
            },
        };
        let previous = self.write(record).filter(|_| put.prev_kv);
        StepResult::Put { revision, previous }
    }

    fn delete_range(&mut self, delete: &pb::DeleteRangeRequest, revision: Revision) -> StepResult {
        let keys = KeyRange::from_etcd(&delete.key, &delete.range_end);
        let doomed: Vec<_> = self.history.draft().head.range(&keys).cloned().collect();
        for record in &doomed {
            self.delete(record.key.clone(), revision);
        }
        StepResult::Delete {
            revision: self.revision(),
            deleted: doomed.len(),
            previous: if delete.prev_kv { doomed } else { Vec::new() },
        }
    }
}

impl TxnOutcome {
    /// Whether its response may hold any number of keys, and so take long to build.
    pub fn is_bulky(&self) -> bool {
        self.results.iter().any(|result| match result {
            StepResult::Range(read) => !read.1.range_end.is_empty(),
            StepResult::Put { .. } => false,
            StepResult::Delete { previous, .. } => previous.len() > 1,
            StepResult::Txn(nested) => nested.is_bulky(),
        })
    }

    /// Carries out the reads, and builds etcd's response.
    pub fn into_response(self) -> Result<pb::TxnResponse, Error> {
        let responses = self.results.into_iter().map(StepResult::into_response);
        Ok(pb::TxnResponse {
            header: query::header(self.revision),
            succeeded: self.succeeded,
            responses: responses.collect::<Result<_, _>>()?,
        })
    }
}

impl StepResult {
    fn into_response(self) -> Result<pb::ResponseOp, Error> {
        let response = match self {
            Self::Range(read) => Response::ResponseRange(query::range(&read.0, &read.1)?),
            Self::Put { revision, previous } => Response::ResponsePut(pb::PutResponse {
                header: query::header(revision),
                prev_kv: previous.as_deref().map(query::key_value),
            }),
            Self::Delete {
                revision,
                deleted,
                previous,
            } => Response::ResponseDeleteRange(pb::DeleteRangeResponse {
                header: query::header(revision),
                deleted: deleted as i64,
                prev_kvs: previous
                    .iter()
                    .map(|record| query::key_value(record))
                    .collect(),
            }),
            Self::Txn(nested) => Response::ResponseTxn(nested.into_response()?),
        };
        Ok(pb::ResponseOp {
            response: Some(response),
        })
    }
}
