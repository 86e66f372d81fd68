//! Transactions: choose the branches, check them, then run them in one revision.

use std::sync::Arc;

use rayon::prelude::*;
use tidemark_history::{KeyRange, Record, Revision, Value, View, portable};
use tidemark_kv::{Error, StepResult, TxnOutcome, query};
use tidemark_proto::etcdserverpb as pb;
use tidemark_proto::etcdserverpb::request_op::Request;

use crate::{Machine, Outcome, Vouched};

/// The keys of a large delete that one core prepares at a time.
const KEYS_PER_PART: usize = 4096;

/// How a transaction's puts hold their values.
#[derive(Clone, Copy)]
pub(crate) enum ValueForm {
    Plain,
    Portable,
}

/// The branch that a transaction takes, every compare in it already decided.
struct Plan {
    succeeded: bool,
    steps: Vec<Step>,
}

enum Step {
    Range(pb::RangeRequest),
    /// A range that names a revision, with the view from before the transaction. One from inside
    /// it lacks some events of its own revision, so it cannot be rewound.
    PastRange(Box<(View, pb::RangeRequest)>),
    Put(pb::PutRequest, Value),
    Delete(pb::DeleteRangeRequest),
    Txn(Plan),
}

impl Machine {
    pub(crate) fn txn(
        &mut self,
        request: pb::TxnRequest,
        form: ValueForm,
        vouched: &Vouched,
    ) -> Result<Outcome, Error> {
        let plan = self.plan(request, form)?;
        let before = self.revision();
        let outcome = self.run(plan, before + 1, vouched);
        assert!(
            self.revision() <= before + 1,
            "one transaction went from revision {before} to {}",
            self.revision()
        );
        Ok(Outcome::Txn(TxnOutcome {
            revision: self.revision(),
            ..outcome
        }))
    }

    /// Nested compares and all checks see the state before the transaction, so nothing can fail
    /// once the first key is written.
    fn plan(&self, request: pb::TxnRequest, form: ValueForm) -> Result<Plan, Error> {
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
            .map(|request| self.plan_step(request, form))
            .collect::<Result<_, _>>()?;
        Ok(Plan { succeeded, steps })
    }

    fn plan_step(&self, request: Request, form: ValueForm) -> Result<Step, Error> {
        match request {
            Request::RequestRange(range) => match Revision(range.revision) {
                Revision(0) => Ok(Step::Range(range)),
                revision if revision > self.revision() => Err(Error::FutureRevision),
                revision if revision < self.compacted => Err(Error::Compacted),
                Revision(..0) => Ok(Step::Range(range)),
                _ => {
                    let before = self.history.draft().clone();
                    Ok(Step::PastRange(Box::new((before, range))))
                }
            },
            Request::RequestPut(put) => {
                if put.lease != 0 && self.leases.get(put.lease).is_none() {
                    return Err(Error::LeaseNotFound);
                }
                let keeps_something = put.ignore_value || put.ignore_lease;
                if keeps_something && self.history.draft().head.get(&put.key).is_none() {
                    return Err(Error::KeyNotFound);
                }
                let value = match form {
                    ValueForm::Plain => {
                        let value = Value::from(&put.value[..]);
                        value.pack();
                        value
                    }
                    ValueForm::Portable => {
                        portable::read_inherited(&put.value, |id| self.bases.find(id))
                            .ok_or(Error::RetiredBase)?
                    }
                };
                Ok(Step::Put(put, value))
            }
            Request::RequestDeleteRange(delete) => Ok(Step::Delete(delete)),
            Request::RequestTxn(nested) => self.plan(nested, form).map(Step::Txn),
        }
    }

    fn run(&mut self, plan: Plan, revision: Revision, vouched: &Vouched) -> TxnOutcome {
        let results = plan.steps.into_iter().map(|step| match step {
            Step::Range(range) => self.range(Box::new((self.history.draft().clone(), range))),
            Step::PastRange(read) => self.range(read),
            Step::Put(put, value) => self.put(put, value, revision, vouched),
            Step::Delete(delete) => self.delete_range(&delete, revision),
            Step::Txn(nested) => StepResult::Txn(self.run(nested, revision, vouched)),
        });
        TxnOutcome {
            succeeded: plan.succeeded,
            revision: Revision(0),
            results: results.collect(),
        }
    }

    fn range(&self, read: Box<(View, pb::RangeRequest)>) -> StepResult {
        let revision = self.revision();
        StepResult::Range { revision, read }
    }

    fn put(
        &mut self,
        put: pb::PutRequest,
        value: Value,
        revision: Revision,
        vouched: &Vouched,
    ) -> StepResult {
        let is_vouched = vouched.has(&put);
        let mut record = match self.history.draft().head.get(&put.key) {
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
        if is_vouched {
            record.value = record.value.replacing(Some(Arc::default()));
        }
        let previous = self.write(record).filter(|_| put.prev_kv);
        StepResult::Put { revision, previous }
    }

    fn delete_range(&mut self, delete: &pb::DeleteRangeRequest, revision: Revision) -> StepResult {
        let keys = KeyRange::from_etcd(&delete.key, &delete.range_end);
        let before = &self.history.draft().head;
        let positions = before.positions(&keys);
        // Only the versions that are returned, or that leave a lease, are needed one by one.
        let prepare = |start: usize| {
            let part = before
                .records()
                .slice(start..positions.end.min(start + KEYS_PER_PART));
            let tombstones = part
                .clone()
                .map(|old| Arc::new(Record::tombstone(old.key.clone(), revision)));
            let needed = part.filter(|old| delete.prev_kv || old.lease != 0).cloned();
            (Vec::from_iter(tombstones), Vec::from_iter(needed))
        };
        let parts: Vec<_> = match positions.len() <= KEYS_PER_PART {
            true => vec![prepare(positions.start)],
            false => positions
                .clone()
                .into_par_iter()
                .step_by(KEYS_PER_PART)
                .map(prepare)
                .collect(),
        };
        let (mut tombstones, mut needed) = (Vec::with_capacity(positions.len()), Vec::new());
        for part in parts {
            tombstones.extend(part.0);
            needed.extend(part.1);
        }
        self.history.delete_all(&tombstones);
        needed.iter().for_each(|old| self.leases.detach(old));
        StepResult::Delete {
            revision: self.revision(),
            deleted: positions.len(),
            previous: if delete.prev_kv { needed } else { Vec::new() },
        }
    }
}
