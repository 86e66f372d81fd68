//! Random commands, with restarts from a snapshot among them, must match the model.

use bytes::Bytes;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tidemark_history::{HistoryId, Revision};
use tidemark_kv::query::key_value;
use tidemark_kv::validate;
use tidemark_mvcc::{Command, Machine, Outcome, State};
use tidemark_proto::etcdserverpb as pb;
use tidemark_proto::etcdserverpb::compare::{CompareResult, TargetUnion};
use tidemark_proto::etcdserverpb::request_op::Request;

use crate::model::{Answer, Model};

fn key() -> impl Strategy<Value = Bytes> {
    (b'a'..b'i').prop_map(|letter| vec![letter].into())
}

fn range_end() -> impl Strategy<Value = Bytes> {
    prop_oneof![3 => Just(Bytes::new()), 1 => Just(Bytes::from_static(&[0])), 2 => key()]
}

fn revision() -> impl Strategy<Value = Revision> {
    (0..30_i64).prop_map(Revision)
}

fn simple_operation() -> impl Strategy<Value = Request> {
    let rarely = || prop::bool::weighted(0.1);
    let lease = prop_oneof![2 => Just(0), 1 => 1..4_i64];
    let put = (key(), any::<u8>(), lease, any::<bool>(), rarely(), rarely()).prop_map(
        |(key, value, lease, prev_kv, ignore_value, ignore_lease)| pb::PutRequest {
            key,
            value: if ignore_value {
                Bytes::new()
            } else {
                vec![value].into()
            },
            lease: if ignore_lease { 0 } else { lease },
            prev_kv,
            ignore_value,
            ignore_lease,
        },
    );
    let delete = (key(), range_end(), any::<bool>()).prop_map(|(key, range_end, prev_kv)| {
        pb::DeleteRangeRequest {
            key,
            range_end,
            prev_kv,
        }
    });
    let range = (
        key(),
        range_end(),
        prop_oneof![Just(Revision(0)), revision()],
    )
        .prop_map(|(key, range_end, at)| pb::RangeRequest {
            key,
            range_end,
            revision: at.0,
            ..Default::default()
        });
    prop_oneof![
        5 => put.prop_map(Request::RequestPut),
        1 => delete.prop_map(Request::RequestDeleteRange),
        2 => range.prop_map(Request::RequestRange),
    ]
}

fn txn(operation: BoxedStrategy<Request>) -> impl Strategy<Value = pb::TxnRequest> {
    let compare = (key(), 0..4_i64).prop_map(|(key, version)| pb::Compare {
        key,
        result: CompareResult::Less.into(),
        target_union: Some(TargetUnion::Version(version)),
        ..Default::default()
    });
    let branch = prop::collection::vec(
        operation.prop_map(|request| pb::RequestOp {
            request: Some(request),
        }),
        0..4,
    );
    (prop::collection::vec(compare, 0..3), branch.clone(), branch).prop_map(
        |(compare, success, failure)| pb::TxnRequest {
            compare,
            success,
            failure,
        },
    )
}

fn command() -> impl Strategy<Value = Command> {
    let nested = txn(simple_operation().boxed()).prop_map(Request::RequestTxn);
    let operation = prop_oneof![6 => simple_operation(), 1 => nested];
    let ttl = prop_oneof![9 => -1..5_i64, 1 => Just(i64::MAX)];
    prop_oneof![
        60 => txn(operation.boxed()).prop_map(Command::Txn),
        9 => (1..4_i64, ttl).prop_map(|(id, ttl)| Command::Grant(pb::LeaseGrantRequest { id, ttl })),
        3 => (0..4_i64).prop_map(Command::Renew),
        3 => (0..4_i64).prop_map(Command::Revoke),
        4 => revision().prop_map(Command::Compact),
        4 => revision().prop_map(Command::Trim),
        1 => revision().prop_map(Command::Raise),
    ]
}

fn answer(outcome: Outcome) -> Answer {
    match outcome {
        Outcome::Done(revision) => Answer::Revision(revision.0),
        Outcome::Lease(lease, _) => Answer::Ttl(lease.ttl_seconds),
        Outcome::Txn(txn) => Answer::Txn(txn.into_response().unwrap()),
    }
}

fn assert_same_state(State { view, leases, .. }: &State, model: &Model) {
    assert_eq!(view.revision().0, model.revision());
    assert_eq!(view.compacted.0, model.compacted.max(0));
    for (&revision, keys) in model.states.range(model.compacted..) {
        let snapshot = view.snapshot_at(Revision(revision)).unwrap();
        assert!(
            snapshot
                .records()
                .iter()
                .map(|record| key_value(record))
                .eq(keys.values().cloned())
        );
    }
    let watched_from = view.compacted.max(Revision(1));
    assert!(view.floor < watched_from);
    let events = view
        .events(watched_from - 1, view.revision())
        .map(|event| key_value(&event.record));
    assert!(
        events.eq(model
            .events
            .iter()
            .filter(|event| event.mod_revision >= watched_from.0)
            .cloned())
    );

    assert!(
        leases
            .all()
            .iter()
            .map(|lease| (lease.id, lease.ttl_seconds))
            .eq(model.leases.clone())
    );
    for id in 1..4 {
        let attached = model
            .head()
            .values()
            .filter(|kv| kv.lease == id)
            .map(|kv| &kv.key[..]);
        assert!(leases.keys(id).map(|key| &key[..]).eq(attached));
    }
}

fn started() -> Machine {
    let mut machine = Machine::default();
    machine.set_identity(HistoryId(7));
    machine
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 500, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn answers_history_and_leases_match_the_model(
        steps in prop::collection::vec((command(), prop::bool::weighted(0.1)), 1..100),
    ) {
        let (mut machine, mut never_restarted, mut model) = (started(), started(), Model::new());
        for (command, restart) in steps {
            if matches!(&command, Command::Txn(request) if validate::txn(request, validate::TxnLimit::DEFAULT).is_err()) {
                continue;
            }
            let logged = Command::decode(command.encode()).unwrap();
            prop_assert_eq!(machine.apply(logged, 1).map(answer), model.apply(&command));
            _ = never_restarted.apply(command, 1);
            if restart {
                let chunks = machine.state().chunks();
                machine = started();
                machine.restore(chunks.map(Ok)).unwrap();
            }
            machine.publish();
            assert_same_state(&machine.published().state(), &model);
        }
        prop_assert!(machine.state().chunks().eq(never_restarted.state().chunks()));
    }

    /// A member lays an answer out on another thread, while later commands and other readers go on.
    #[test]
    fn answers_laid_out_late_and_in_any_order_match_the_model(
        steps in prop::collection::vec((command(), revision(), prop::bool::weighted(0.2)), 1..100),
    ) {
        let (mut machine, mut model, mut waiting) = (started(), Model::new(), Vec::new());
        for (command, read_at, publish) in steps {
            if matches!(&command, Command::Txn(request) if validate::txn(request, validate::TxnLimit::DEFAULT).is_err()) {
                continue;
            }
            let expected = model.apply(&command);
            waiting.push((machine.apply(command, 1), expected));
            _ = machine.state().view.snapshot_at(read_at);
            if publish {
                machine.publish();
                for (outcome, expected) in waiting.split_off(waiting.len() / 2) {
                    prop_assert_eq!(outcome.map(answer), expected);
                }
            }
        }
        for (outcome, expected) in waiting {
            prop_assert_eq!(outcome.map(answer), expected);
        }
        assert_same_state(&machine.state(), &model);
    }
}
