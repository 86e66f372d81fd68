//! etcd's semantics at their plainest: a full copy of the keys for every revision.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_history::Revision;
use tidemark_kv::Error;
use tidemark_kv::query::header;
use tidemark_mvcc::Command;
use tidemark_proto::etcdserverpb as pb;
use tidemark_proto::etcdserverpb::compare::TargetUnion;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::response_op::Response;
use tidemark_proto::mvccpb::KeyValue;

type Keys = BTreeMap<Bytes, KeyValue>;

#[derive(Debug, PartialEq)]
pub enum Answer {
    Revision(i64),
    Ttl(i64),
    Txn(pb::TxnResponse),
}

#[derive(Clone)]
pub struct Model {
    pub states: BTreeMap<i64, Keys>,
    /// A deletion is a key with only its revision.
    pub events: Vec<KeyValue>,
    pub compacted: i64,
    /// TTLs by id.
    pub leases: BTreeMap<i64, i64>,
}

impl Model {
    pub fn new() -> Self {
        Self {
            states: [(1, Keys::new())].into(),
            events: Vec::new(),
            compacted: -1,
            leases: BTreeMap::new(),
        }
    }

    pub fn revision(&self) -> i64 {
        *self.states.last_key_value().unwrap().0
    }

    pub fn head(&self) -> &Keys {
        &self.states[&self.revision()]
    }

    /// Works on a copy, which an error discards.
    pub fn apply(&mut self, command: &Command) -> Result<Answer, Error> {
        let mut after = self.clone();
        let answer = after.step(self, command)?;
        *self = after;
        Ok(answer)
    }

    fn step(&mut self, before: &Self, command: &Command) -> Result<Answer, Error> {
        match *command {
            Command::Txn(ref request) | Command::VouchedTxn(_, ref request) => {
                let response = self.txn(before, request)?;
                return Ok(Answer::Txn(pb::TxnResponse {
                    header: self.header(),
                    ..response
                }));
            }
            Command::Grant(pb::LeaseGrantRequest { id, ttl }) => {
                return match self.leases.insert(id, ttl.max(2)) {
                    _ if ttl > 9_000_000_000 => Err(Error::LeaseTtlTooLarge),
                    Some(_) => Err(Error::LeaseExists),
                    None => Ok(Answer::Ttl(ttl.max(2))),
                };
            }
            Command::Renew(id) => {
                return Ok(Answer::Ttl(
                    *self.leases.get(&id).ok_or(Error::LeaseNotFound)?,
                ));
            }
            Command::Revoke(id) => {
                self.leases.remove(&id).ok_or(Error::LeaseNotFound)?;
                self.delete(before, |kv| kv.lease == id);
            }
            Command::Compact(Revision(at)) if at <= self.compacted => return Err(Error::Compacted),
            Command::Compact(Revision(at)) if at > self.revision() => {
                return Err(Error::FutureRevision);
            }
            Command::Compact(Revision(at)) => self.compacted = at,
            Command::Raise(Revision(to)) => {
                self.compacted = to.max(self.revision() + 1);
                self.states.insert(self.compacted, before.head().clone());
            }
            Command::Trim(_) | Command::BeginTimeline(_) => {}
            Command::Expire(_)
            | Command::GuardedRevoke(_)
            | Command::ProtectedRevoke(_)
            | Command::ReadOnly(_)
            | Command::PackedTxn(_)
            | Command::FixedBaseTxn(_)
            | Command::Rebase(_) => {
                unreachable!("tested apart")
            }
        }
        Ok(Answer::Revision(self.revision()))
    }

    fn txn(&mut self, before: &Self, request: &pb::TxnRequest) -> Result<pb::TxnResponse, Error> {
        let succeeded = request.compare.iter().all(|compare| {
            let Some(TargetUnion::Version(bound)) = compare.target_union else {
                unreachable!()
            };
            before.head().get(&compare.key).map_or(0, |kv| kv.version) < bound
        });
        let mut responses = Vec::new();
        for operation in if succeeded {
            &request.success
        } else {
            &request.failure
        } {
            let response = match operation.request.as_ref().unwrap() {
                Request::RequestTxn(nested) => Response::ResponseTxn(self.txn(before, nested)?),
                Request::RequestRange(range) => Response::ResponseRange(self.range(before, range)?),
                Request::RequestPut(put) => Response::ResponsePut(self.put(before, put)?),
                Request::RequestDeleteRange(delete) => {
                    let gone =
                        self.delete(before, |kv| within(&kv.key, &delete.key, &delete.range_end));
                    Response::ResponseDeleteRange(pb::DeleteRangeResponse {
                        header: self.header(),
                        deleted: gone.len() as i64,
                        prev_kvs: if delete.prev_kv { gone } else { Vec::new() },
                    })
                }
            };
            responses.push(pb::ResponseOp {
                response: Some(response),
            });
        }
        Ok(pb::TxnResponse {
            header: header(Revision(0)),
            succeeded,
            responses,
        })
    }

    fn range(&self, before: &Self, range: &pb::RangeRequest) -> Result<pb::RangeResponse, Error> {
        let keys = match range.revision {
            0 => self.head(),
            at if at > before.revision() => return Err(Error::FutureRevision),
            at if at < self.compacted => return Err(Error::Compacted),
            at => &self.states[&at],
        };
        let kvs: Vec<_> = keys
            .values()
            .filter(|kv| within(&kv.key, &range.key, &range.range_end))
            .cloned()
            .collect();
        Ok(pb::RangeResponse {
            header: self.header(),
            count: kvs.len() as i64,
            more: false,
            kvs,
        })
    }

    fn put(&mut self, before: &Self, put: &pb::PutRequest) -> Result<pb::PutResponse, Error> {
        if put.lease != 0 && !self.leases.contains_key(&put.lease) {
            return Err(Error::LeaseNotFound);
        }
        let old = self.head().get(&put.key).cloned();
        let kept = || old.as_ref().ok_or(Error::KeyNotFound);
        let revision = before.revision() + 1;
        self.record(KeyValue {
            key: put.key.clone(),
            value: if put.ignore_value {
                kept()?.value.clone()
            } else {
                put.value.clone()
            },
            lease: if put.ignore_lease {
                kept()?.lease
            } else {
                put.lease
            },
            create_revision: old.as_ref().map_or(revision, |old| old.create_revision),
            mod_revision: revision,
            version: old.as_ref().map_or(1, |old| old.version + 1),
        });
        Ok(pb::PutResponse {
            header: self.header(),
            prev_kv: old.filter(|_| put.prev_kv),
        })
    }

    fn delete(&mut self, before: &Self, doomed: impl Fn(&KeyValue) -> bool) -> Vec<KeyValue> {
        let gone: Vec<_> = self
            .head()
            .values()
            .filter(|kv| doomed(kv))
            .cloned()
            .collect();
        for kv in &gone {
            self.record(KeyValue {
                key: kv.key.clone(),
                mod_revision: before.revision() + 1,
                ..Default::default()
            });
        }
        gone
    }

    fn record(&mut self, event: KeyValue) {
        let mut keys = self.head().clone();
        match event.version {
            0 => keys.remove(&event.key),
            _ => keys.insert(event.key.clone(), event.clone()),
        };
        self.states.insert(event.mod_revision, keys);
        self.events.push(event);
    }

    fn header(&self) -> Option<pb::ResponseHeader> {
        header(Revision(self.revision()))
    }
}

fn within(key: &[u8], start: &[u8], end: &[u8]) -> bool {
    match end {
        [] => key == start,
        [0] => key >= start,
        _ => key >= start && key < end,
    }
}
