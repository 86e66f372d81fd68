//! A store's state to damage, and what must hold of any state that is accepted.

use bytes::Bytes;
use tidemark_history::Revision;
use tidemark_mvcc::{Command, Machine, Rebase};
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{
    DeleteRangeRequest, LeaseGrantRequest, PutRequest, RequestOp, TxnRequest,
};

fn txn(requests: impl IntoIterator<Item = Request>) -> Command {
    let operation = |request| RequestOp {
        request: Some(request),
    };
    Command::Txn(TxnRequest {
        success: requests.into_iter().map(operation).collect(),
        ..TxnRequest::default()
    })
}

fn put(key: Bytes, lease: i64) -> Request {
    Request::RequestPut(PutRequest {
        key,
        value: "v".into(),
        lease,
        ..PutRequest::default()
    })
}

/// Leases, keys from before the floor, and events of every kind after it.
pub fn sample() -> Machine {
    let grant = |id| Command::Grant(LeaseGrantRequest { id, ttl: 5 });
    let delete = Request::RequestDeleteRange(DeleteRangeRequest {
        key: "b".into(),
        ..DeleteRangeRequest::default()
    });
    let long = Bytes::from("what values share; ".repeat(60));
    let packed = Request::RequestPut(PutRequest {
        key: "/d".into(),
        value: long.clone(),
        ..PutRequest::default()
    });
    let mut machine = Machine::default();
    for command in [
        grant(1),
        grant(2),
        txn([put("a".into(), 1), put("b".into(), 0)]),
        txn([put("c".into(), 2)]),
        Command::Compact(Revision(3)),
        Command::Trim(Revision(2)),
        txn([delete, put("a".into(), 2)]),
        Command::Rebase(Rebase {
            directory: "/".into(),
            text: long.slice(..100),
            replaces: None,
        }),
        txn([put("b".into(), 0), packed]),
    ] {
        machine.apply(command, 1).unwrap();
    }
    machine
}

/// It can be read at its floor, searched, saved and changed.
pub fn check(mut machine: Machine) {
    machine.publish();
    let state = machine.state();
    let view = &state.view;
    for snapshot in [&view.snapshot_at(view.floor).unwrap(), &view.head] {
        for record in snapshot.records().iter() {
            let found = snapshot.get(&record.key).unwrap();
            assert_eq!(found.mod_revision, record.mod_revision);
            assert!(record.mod_revision <= snapshot.revision);
        }
    }
    let chunks: Vec<_> = state.clone().chunks().collect();
    let mut again = Machine::default();
    again.restore(chunks.iter().cloned().map(Ok)).unwrap();
    assert!(again.state().chunks().eq(chunks));

    // A read-only state is sound too, if it takes writes once its alarm is disarmed.
    machine.apply(Command::ReadOnly(false), 1).unwrap();
    for record in view.head.records().iter() {
        let rewrite = txn([put(record.key.to_vec().into(), record.lease)]);
        machine.apply(rewrite, 1).unwrap();
    }
    for lease in state.leases.all().iter() {
        machine.apply(Command::Renew(lease.id), 1).unwrap();
        machine.apply(Command::Revoke(lease.id), 1).unwrap();
    }
    let next = machine.state().view.revision() + 1;
    machine.apply(Command::Raise(next), 1).unwrap();
}
