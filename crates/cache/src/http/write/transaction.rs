//! The two transactions that a write sends to the store, and what their answers say.

use bytes::Bytes;
use tidemark_history::Revision;
use tidemark_proto::etcdserverpb::compare::{CompareResult, CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::response_op::Response;
use tidemark_proto::etcdserverpb::{
    Compare, DeleteRangeRequest, PutRequest, RangeRequest, RequestOp, TxnRequest, TxnResponse,
};

/// What a key holds.
#[derive(Clone)]
pub struct Version {
    pub value: Bytes,
    pub revision: Revision,
    pub lease: i64,
}

/// The keys that a write depends on.
pub struct Keys {
    pub object: Bytes,
    /// The record of collections. It has the schema and the rights, and says whether the prefix has moved.
    pub record: Bytes,
}

/// What the store must hold for a write to go ahead.
pub struct Expected<'a> {
    pub object: Option<&'a Version>,
    /// Whether the revision alone might name another value.
    pub compares_value: bool,
    /// The record may not be newer than this.
    pub record: Revision,
}

/// What a read, or a swap that has failed, has found.
pub struct Found {
    pub object: Option<Version>,
    /// Zero if there is none.
    pub record: Revision,
}

impl Keys {
    pub fn read(&self) -> TxnRequest {
        TxnRequest {
            success: self.ranges(),
            ..TxnRequest::default()
        }
    }

    /// Puts a value with a lease, or deletes the key. If the store is not as `expected`, it reads instead.
    pub fn swap(&self, expected: Expected, new: Option<(Bytes, i64)>) -> TxnRequest {
        let compare =
            |key: &Bytes, target: CompareTarget, result: CompareResult, operand| Compare {
                key: key.clone(),
                target: target.into(),
                result: result.into(),
                target_union: Some(operand),
                ..Compare::default()
            };
        let revision = expected.object.map_or(0, |it| it.revision.0);
        let mut compares = vec![
            compare(
                &self.object,
                CompareTarget::Mod,
                CompareResult::Equal,
                TargetUnion::ModRevision(revision),
            ),
            compare(
                &self.record,
                CompareTarget::Mod,
                CompareResult::Less,
                TargetUnion::ModRevision(expected.record.0 + 1),
            ),
        ];
        compares.extend(
            expected
                .object
                .filter(|_| expected.compares_value)
                .map(|it| {
                    compare(
                        &self.object,
                        CompareTarget::Value,
                        CompareResult::Equal,
                        TargetUnion::Value(it.value.clone()),
                    )
                }),
        );
        let key = self.object.clone();
        let request = Some(match new {
            Some((value, lease)) => Request::RequestPut(PutRequest {
                key,
                value,
                lease,
                ..PutRequest::default()
            }),
            None => Request::RequestDeleteRange(DeleteRangeRequest {
                key,
                ..DeleteRangeRequest::default()
            }),
        });
        TxnRequest {
            compare: compares,
            success: vec![RequestOp { request }],
            failure: self.ranges(),
        }
    }

    /// Gives the object a new revision if it still has `revision`, and changes nothing else.
    pub fn renewal(&self, revision: Revision) -> TxnRequest {
        let is_that_version = Compare {
            key: self.object.clone(),
            target: CompareTarget::Mod.into(),
            result: CompareResult::Equal.into(),
            target_union: Some(TargetUnion::ModRevision(revision.0)),
            ..Compare::default()
        };
        let request = Some(Request::RequestPut(PutRequest {
            key: self.object.clone(),
            ignore_value: true,
            ignore_lease: true,
            ..PutRequest::default()
        }));
        TxnRequest {
            compare: vec![is_that_version],
            success: vec![RequestOp { request }],
            failure: Vec::new(),
        }
    }

    /// A condition that always holds, and makes a request longer by at least `bytes`.
    pub fn padding(&self, bytes: usize) -> Compare {
        Compare {
            key: [&self.object[..], &vec![b'-'; bytes]].concat().into(),
            target: CompareTarget::Mod.into(),
            result: CompareResult::Less.into(),
            target_union: Some(TargetUnion::ModRevision(i64::MAX)),
            ..Compare::default()
        }
    }

    fn ranges(&self) -> Vec<RequestOp> {
        let range = |key: &Bytes, keys_only| RequestOp {
            request: Some(Request::RequestRange(RangeRequest {
                key: key.clone(),
                keys_only,
                ..RangeRequest::default()
            })),
        };
        vec![range(&self.object, false), range(&self.record, true)]
    }
}

impl Found {
    /// `None` if `answer` is not to those two ranges.
    pub fn in_answer(answer: TxnResponse) -> Option<Self> {
        let [object, record] =
            <[_; 2]>::try_from(answer.responses)
                .ok()?
                .map(|it| match it.response? {
                    Response::ResponseRange(mut range) => Some(range.kvs.pop()),
                    _ => None,
                });
        Some(Self {
            object: object?.map(|it| Version {
                value: it.value,
                revision: Revision(it.mod_revision),
                lease: it.lease,
            }),
            record: Revision(record?.map_or(0, |it| it.mod_revision)),
        })
    }
}
