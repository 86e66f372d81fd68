//! Cases that the random commands do not reach.

use std::io;

use bytes::Bytes;
use tidemark_history::{HistoryId, Revision};
use tidemark_kv::{Error, block};
use tidemark_mvcc::{Command, Expiry, LeaseStamp, Machine, Outcome};
use tidemark_proto::etcdserverpb as pb;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::response_op::Response;

const LEASE: i64 = 5;
const TERM: u64 = 3;

pub fn txn(request: Request) -> pb::TxnRequest {
    pb::TxnRequest {
        success: vec![pb::RequestOp {
            request: Some(request),
        }],
        ..Default::default()
    }
}

pub fn put(key: impl Into<Bytes>, value: impl Into<Bytes>, lease: i64) -> Command {
    let put = pb::PutRequest {
        key: key.into(),
        value: value.into(),
        lease,
        ..Default::default()
    };
    Command::Txn(txn(Request::RequestPut(put)))
}

fn grant(id: i64) -> Command {
    Command::Grant(pb::LeaseGrantRequest { id, ttl: 10 })
}

pub fn apply(machine: &mut Machine, commands: impl IntoIterator<Item = Command>) {
    for command in commands {
        machine.apply(command, TERM).unwrap();
    }
}

fn keys(machine: &Machine) -> usize {
    machine.state().view.head.records().len()
}

/// Two keys on a lease, and the finding that it has run out.
fn expiring() -> (Machine, Command) {
    let mut machine = Machine::default();
    apply(
        &mut machine,
        [grant(LEASE), put("b", "", LEASE), put("a", "", LEASE)],
    );
    let stamp = machine.state().leases.get(LEASE).unwrap().stamp;
    let leases = vec![LeaseStamp { id: LEASE, stamp }];
    (machine, Command::Expire(Expiry { term: TERM, leases }))
}

#[test]
fn an_expiry_deletes_the_keys_once_in_one_revision() {
    let (mut machine, expire) = expiring();
    apply(&mut machine, [expire.clone(), expire]);
    let state = machine.state();
    assert_eq!((keys(&machine), state.view.revision()), (0, Revision(4)));
    assert_eq!(state.leases.get(LEASE), None);
}

#[test]
fn an_expiry_decided_in_an_earlier_term_is_void() {
    let (mut machine, expire) = expiring();
    assert_eq!(
        machine.apply(expire, TERM + 1).err(),
        Some(Error::LeaderChanged)
    );
    assert_eq!(keys(&machine), 2);
}

#[test]
fn an_expiry_overtaken_by_a_renewal_is_void() {
    let (mut machine, expire) = expiring();
    apply(&mut machine, [Command::Renew(LEASE), expire]);
    assert_eq!(keys(&machine), 2);
}

#[test]
fn an_expiry_spares_a_new_lease_with_the_same_id() {
    let (mut machine, expire) = expiring();
    apply(
        &mut machine,
        [
            Command::Revoke(LEASE),
            grant(LEASE),
            put("c", "", LEASE),
            expire,
        ],
    );
    assert_eq!(keys(&machine), 1);
}

#[test]
fn nothing_is_visible_before_it_is_published() {
    let mut machine = Machine::default();
    let published = machine.published();
    let seen = || {
        (
            published.history().view().identity,
            published.history().view().revision(),
        )
    };
    machine.set_identity(HistoryId(9));
    apply(
        &mut machine,
        [
            put("a", "", 0),
            Command::Raise(Revision(50)),
            put("b", "", 0),
        ],
    );
    assert_eq!(seen(), (HistoryId(0), Revision(1)));
    machine.publish();
    assert_eq!(seen(), (HistoryId(9), Revision(51)));
}

#[test]
fn a_value_does_not_pin_the_buffer_that_it_arrived_in() {
    let (mut machine, logged) = (Machine::default(), put("a", "value", 0).encode());
    apply(&mut machine, [Command::decode(logged.clone()).unwrap()]);
    assert!(logged.is_unique());
}

#[test]
fn any_transaction_that_a_server_can_decode_is_readable_from_the_log() {
    let mut request = pb::TxnRequest::default();
    while <pb::TxnRequest as prost::Message>::decode(&prost::Message::encode_to_vec(&request)[..])
        .is_ok()
    {
        Command::decode(Command::Txn(request.clone()).encode()).unwrap();
        request = txn(Request::RequestTxn(request));
    }
}

#[test]
fn a_command_from_a_newer_version_is_refused() {
    // If kind 15 has become readable, the version of the log's files must rise with it.
    for command in [&[2, 1][..], &[1, 15], &[1, 200], &[1], &[]] {
        assert!(Command::decode(Bytes::from_static(command)).is_err());
    }
}

/// Leases, records and events each span several blocks.
fn large() -> Machine {
    let mut machine = Machine::default();
    apply(&mut machine, (1..=30_000).map(grant));
    apply(
        &mut machine,
        (0..9000).map(|n| put(format!("{}", n % 3000), format!("{n:>500}"), n % 7)),
    );
    apply(
        &mut machine,
        [
            Command::Compact(Revision(4000)),
            Command::Trim(Revision(3500)),
        ],
    );
    machine
}

#[test]
fn a_snapshot_of_many_blocks_restores_everything() {
    let (original, mut restored) = (large().state(), Machine::default());
    restored.restore(original.clone().chunks().map(Ok)).unwrap();
    let restored = restored.state();
    assert!(
        restored
            .leases
            .all()
            .iter()
            .eq(original.leases.all().iter())
    );
    assert!(restored.leases.keys(3).eq(original.leases.keys(3)));
    assert_eq!(
        (restored.view.floor, restored.view.compacted),
        (Revision(3500), Revision(4000))
    );
    for revision in [3500, 6000, 9001].map(Revision) {
        let [restored, original] =
            [&restored, &original].map(|state| state.view.snapshot_at(revision).unwrap());
        assert!(restored.records().iter().eq(original.records().iter()));
    }
}

#[test]
fn a_snapshot_that_is_cut_short_or_overlong_leaves_the_state_alone() {
    let chunks: Vec<_> = large().state().chunks().collect();
    let (mut machine, _) = expiring();
    let (last, all_but_last) = chunks.split_last().unwrap();
    let endings = [
        vec![],
        vec![last.slice(..last.len() - 1)],
        vec![last.clone(), last.clone()],
    ];
    for ending in endings {
        assert!(
            machine
                .restore(all_but_last.iter().cloned().chain(ending).map(Ok))
                .is_err()
        );
    }
    let unverified = chunks
        .into_iter()
        .map(Ok)
        .chain([Err(io::Error::other("checksum"))]);
    assert!(machine.restore(unverified).is_err());
    assert_eq!(keys(&machine), 2);
}

#[test]
fn a_snapshot_whose_contents_contradict_each_other_is_damaged() {
    let mut machine = Machine::default();
    apply(&mut machine, [grant(LEASE)]);
    apply(&mut machine, ["a", "b"].map(|key| put(key, "", LEASE)));
    let chunks: Vec<_> = machine.state().chunks().collect();
    // A chunk begins with its length, and with its number of bases, which is zero.
    let ((head, frame), mut intact) = (chunks[1].split_first_chunk().unwrap(), Vec::new());
    block::decompress(frame, u64::from_le_bytes(*head) as usize, &mut intact).unwrap();

    // The block holds the lease, then the two events.
    type Edit = fn(&mut block::Entry);
    let edits: [(usize, Edit, &str); 5] = [
        (0, |lease| lease.version = -1, "impossible lease"),
        (1, |event| event.lease += 1, "a lease that it lacks"),
        (1, |event| event.version = 2, "never created"),
        (2, |event| event.mod_revision = 1, "out of order"),
        (2, |event| event.mod_revision = 9, "impossible revision"),
    ];
    for (position, edit, complaint) in edits {
        let mut entries: Vec<_> = block::entries(&intact).map(Result::unwrap).collect();
        edit(&mut entries[position]);
        let mut raw = Vec::new();
        entries.iter().for_each(|entry| entry.encode(&mut raw));
        let edited = [&head[..], &block::compress(&raw)].concat().into();
        let chunks = [chunks[0].clone(), edited].into_iter().map(Ok);
        let error = Machine::default().restore(chunks).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
        assert!(error.to_string().contains(complaint), "{error}");
    }
}

/// A transaction's reads are carried out later, on another thread, while other readers go on.
#[test]
fn a_read_of_the_past_between_two_writes_is_exact_and_misleads_no_other_reader() {
    let mut machine = Machine::default();
    apply(&mut machine, [put("a", "old", 0), put("b", "old", 0)]);
    let before = machine.state().view.revision();
    let write = |key: &'static str| {
        Request::RequestPut(pb::PutRequest {
            key: key.into(),
            value: "new".into(),
            ..Default::default()
        })
    };
    let read = Request::RequestRange(pb::RangeRequest {
        key: "b".into(),
        revision: before.0,
        ..Default::default()
    });
    let request = pb::TxnRequest {
        success: [write("a"), read, write("b")]
            .map(|request| txn(request).success)
            .concat(),
        ..Default::default()
    };
    let Ok(Outcome::Txn(outcome)) = machine.apply(Command::Txn(request), TERM) else {
        panic!("the transaction failed");
    };
    apply(&mut machine, [put("c", "", 0)]);
    let view = machine.state().view;
    view.snapshot_at(before + 1).unwrap();

    let response = outcome.into_response().unwrap();
    let Some(Response::ResponseRange(range)) = &response.responses[1].response else {
        panic!("a range is answered by a range");
    };
    let past = view.snapshot_at(before).unwrap();
    let for_others = past.get(b"b").unwrap().value.to_bytes();
    assert_eq!([&range.kvs[0].value, &for_others], ["old", "old"]);
    assert_eq!(range.header.unwrap().revision, before.0 + 1);
}

#[test]
fn a_read_only_state_refuses_every_write_also_after_a_snapshot() {
    let (mut first, expiry) = expiring();
    let logged = Command::decode(Command::ReadOnly(true).encode()).unwrap();
    let writable_digest = first.state().digest(0);
    apply(&mut first, [logged]);
    assert_ne!(first.state().digest(0), writable_digest);
    let mut machine = Machine::default();
    machine.restore(first.state().chunks().map(Ok)).unwrap();
    for write in [
        put("c", "", 0),
        grant(6),
        Command::Revoke(LEASE),
        expiry.clone(),
    ] {
        assert_eq!(machine.apply(write, TERM).err(), Some(Error::ReadOnly));
    }
    let logged = Command::decode(Command::ReadOnly(false).encode()).unwrap();
    apply(&mut machine, [logged, expiry]);
    assert_eq!(keys(&machine), 0);
}

#[test]
fn only_a_put_that_is_vouched_for_gets_a_note() {
    let write = |key: &'static str, value: &'static str| pb::PutRequest {
        key: key.into(),
        value: value.into(),
        ..Default::default()
    };
    let puts = vec![write("a", "1"), write("b", "other")];
    let mut request = txn(Request::RequestPut(write("a", "1")));
    request
        .success
        .extend(txn(Request::RequestPut(write("b", "1"))).success);
    let logged = Command::VouchedTxn(tidemark_mvcc::Vouched::new(puts), request.clone()).encode();
    assert_eq!(logged[..2], Command::Txn(request.clone()).encode()[..2]);
    assert_eq!(prost::Message::decode(&logged[2..]), Ok(request.clone()));

    let (mut machine, mut old) = (Machine::default(), Machine::default());
    apply(&mut machine, [Command::decode(logged).unwrap()]);
    apply(&mut old, [Command::Txn(request)]);
    let note = |key: &[u8]| {
        machine
            .head()
            .get(key)
            .unwrap()
            .value
            .replaced()
            .map(|it| it.len())
    };
    assert_eq!([note(b"a"), note(b"b")], [Some(0), None]);
    assert_eq!(machine.state().digest(0), old.state().digest(0));
}

fn listed(machine: &Machine) -> Vec<(u64, i64, i64)> {
    let timelines = machine.state().timelines;
    Vec::from_iter(timelines.iter().map(|it| (it.id, it.first, it.last)))
}

#[test]
fn a_timeline_goes_on_after_a_snapshot_but_not_in_another_term() {
    let (mut machine, mut restored) = (Machine::default(), Machine::default());
    apply(&mut machine, [Command::BeginTimeline(7), put("a", "", 0)]);
    restored.restore(machine.state().chunks().map(Ok)).unwrap();
    apply(&mut restored, [put("b", "", 0)]);
    assert_eq!(listed(&restored), [(7, 1, 3)]);

    restored.apply(put("c", "", 0), TERM + 1).unwrap();
    assert_eq!(listed(&restored), [(7, 1, 3)]);
    machine.restore(restored.state().chunks().map(Ok)).unwrap();
    apply(&mut machine, [put("d", "", 0), Command::BeginTimeline(8)]);
    assert_eq!(listed(&machine), [(7, 1, 3), (8, 5, 5)]);
}

#[test]
fn a_state_without_timelines_ends_those_of_the_state_that_it_replaces() {
    let mut machine = Machine::default();
    apply(&mut machine, [Command::BeginTimeline(7), put("a", "", 0)]);
    let backup = machine.state().chunks_of_head();
    machine.restore(backup.map(Ok)).unwrap();
    apply(&mut machine, [put("b", "", 0)]);
    assert_eq!(listed(&machine), []);
}

#[test]
fn the_start_of_a_timeline_is_logged_as_a_trim_to_revision_zero() {
    let (begin, trim) = (Command::BeginTimeline(7), Command::Trim(Revision(0)));
    assert_eq!(Command::decode(begin.encode()).unwrap(), begin);
    assert_eq!(begin.encode()[..2], trim.encode()[..2]);
    assert_eq!(
        <i64 as prost::Message>::decode(begin.encode().slice(2..)),
        Ok(0)
    );
}
