//! What 0.6.0 packed against a base stays readable, and no value's size depends on another's bytes.

use bytes::{BufMut, Bytes};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidemark_history::{Base, HistoryId, KnownBases, Revision, ValueRef, portable};
use tidemark_kv::{Error, block};
use tidemark_mvcc::{Command, Machine, Rebase, State};
use tidemark_proto::etcdserverpb as pb;
use tidemark_proto::etcdserverpb::request_op::Request;

const DIRECTORY: &str = "/registry/pods/";
const OUTLINE: &[u8] = b"an outline";

/// By itself it packs to under a tenth, and against a base with the same text to far less.
fn text(seed: u64) -> Vec<u8> {
    noise(seed)[..100].repeat(20)
}

fn noise(seed: u64) -> Vec<u8> {
    StdRng::seed_from_u64(seed)
        .random_iter()
        .take(2000)
        .collect()
}

/// The portable form that 0.6.0 gave to the first `length` bytes of a base.
fn copy_of_base(base: &[u8], length: u16) -> Vec<u8> {
    let mut held = vec![2];
    held.put_u32_le(OUTLINE.len() as u32);
    held.put_slice(OUTLINE);
    held.put_u64_le(Base::new(base).id());
    held.put_u32_le(length.div_ceil(255).into());
    for start in (0..length).step_by(255) {
        held.put_slice(&[0, (length - start).min(255) as u8]);
        held.put_u16_le(start);
    }
    held
}

fn txn(requests: impl IntoIterator<Item = Request>) -> pb::TxnRequest {
    let operation = |request| pb::RequestOp {
        request: Some(request),
    };
    pb::TxnRequest {
        success: requests.into_iter().map(operation).collect(),
        ..Default::default()
    }
}

fn put(name: &str, value: Vec<u8>) -> Request {
    Request::RequestPut(pb::PutRequest {
        key: format!("{DIRECTORY}{name}").into(),
        value: value.into(),
        ..Default::default()
    })
}

/// Puts each text, packed against a base that is the same text.
fn packed(puts: &[(&str, u64)]) -> Command {
    Command::PackedTxn(txn(puts
        .iter()
        .map(|&(name, seed)| put(name, copy_of_base(&text(seed), 2000)))))
}

fn delete(name: &str) -> Command {
    Command::Txn(txn([Request::RequestDeleteRange(pb::DeleteRangeRequest {
        key: format!("{DIRECTORY}{name}").into(),
        ..Default::default()
    })]))
}

fn rebase(from: Option<u64>, to: u64) -> Command {
    Command::Rebase(Rebase {
        directory: DIRECTORY.into(),
        text: text(to).into(),
        replaces: from.map(|seed| Base::new(&text(seed)).id()),
    })
}

fn apply(machine: &mut Machine, command: Command) -> Result<(), Error> {
    let logged = Command::decode(command.encode()).unwrap();
    machine.apply(logged, 1).map(drop)
}

fn after(commands: impl IntoIterator<Item = Command>) -> Machine {
    let mut machine = Machine::default();
    for command in commands {
        apply(&mut machine, command).unwrap();
    }
    machine
}

fn restored(chunks: impl Iterator<Item = Bytes>) -> Machine {
    let mut machine = Machine::default();
    machine.restore(chunks.map(Ok)).unwrap();
    machine
}

/// Returns its outline.
fn assert_packed(machine: &Machine, name: &str, seed: u64) -> Vec<u8> {
    let key = format!("{DIRECTORY}{name}");
    let value = &machine.head().get(key.as_bytes()).unwrap().value;
    assert_eq!(*value.read(), text(seed));
    assert!(value.held_len() < value.len() / 10);
    ValueRef::Value(value).with_outline(<[u8]>::to_vec)
}

#[test]
fn a_transaction_that_comes_after_its_base_was_retired_changes_nothing() {
    let mut machine = after([rebase(None, 1), packed(&[("a", 1)]), rebase(Some(1), 2)]);
    let before = machine.state().digest(0);
    let late = packed(&[("b", 2), ("c", 1)]);
    assert_eq!(apply(&mut machine, late), Err(Error::RetiredBase));
    assert_eq!(machine.state().digest(0), before);
    assert_packed(&machine, "a", 1);
}

#[test]
fn of_two_members_that_propose_a_base_the_first_wins() {
    let mut machine = after([rebase(None, 1), rebase(None, 2), packed(&[("a", 1)])]);
    assert_eq!(
        apply(&mut machine, packed(&[("b", 2)])),
        Err(Error::RetiredBase)
    );
}

#[test]
fn a_snapshot_has_the_bases_of_its_values_and_of_the_commands_after_it() {
    let original = after([rebase(None, 1), packed(&[("a", 1)]), rebase(Some(1), 2)]);
    let mut machine = restored(original.state().chunks());
    assert_eq!(machine.state().digest(0), original.state().digest(0));
    // As an overrule does.
    machine.set_identity(HistoryId(9));
    apply(&mut machine, Command::Raise(Revision(100))).unwrap();

    assert_eq!(assert_packed(&machine, "a", 1), OUTLINE);
    assert_eq!(
        apply(&mut machine, packed(&[("b", 1)])),
        Err(Error::RetiredBase)
    );
    apply(&mut machine, packed(&[("b", 2)])).unwrap();
    assert_packed(&machine, "b", 2);
}

#[test]
fn an_empty_directory_loses_its_base_and_its_history_stays_readable() {
    let trim = || Command::Trim(Revision(1));
    let mut machine = after([
        rebase(None, 1),
        packed(&[("a", 1)]),
        trim(),
        packed(&[("a", 1)]),
        delete("a"),
        trim(),
    ]);
    assert_eq!(
        apply(&mut machine, packed(&[("a", 1)])),
        Err(Error::RetiredBase)
    );
    let view = restored(machine.state().chunks()).state().view;
    let past = view.snapshot_at(Revision(3)).unwrap();
    assert_eq!(*past.records().get(0).unwrap().value.read(), text(1));
}

#[test]
fn the_values_of_a_plain_transaction_or_snapshot_are_packed_in_memory() {
    let machine = after([Command::Txn(txn([put("a", text(1))]))]);
    assert_packed(&machine, "a", 1);
    let chunks = Vec::from_iter(machine.state().chunks_of_head());
    assert_eq!(chunks[0][0], 1);
    assert_packed(&restored(chunks.into_iter()), "a", 1);
}

#[test]
fn a_backup_holds_nothing_of_a_deleted_value_that_became_a_base() {
    let half = &noise(1)[..1500];
    let keeps_half = Command::PackedTxn(txn([put("b", copy_of_base(&noise(1), 1500))]));
    let machine = after([
        Command::Rebase(Rebase {
            directory: DIRECTORY.into(),
            text: noise(1).into(),
            replaces: None,
        }),
        Command::PackedTxn(txn([put("a", copy_of_base(&noise(1), 2000))])),
        keeps_half,
        delete("a"),
    ]);
    let chunks = Vec::from_iter(machine.state().chunks_of_head());
    let [header, chunk] = &chunks[..] else {
        panic!("one block is enough");
    };
    let ((length, frame), mut all) = (chunk.split_first_chunk().unwrap(), Vec::new());
    block::decompress(frame, u32::from_le_bytes(*length) as usize, &mut all).unwrap();
    all.extend_from_slice(header);
    let holds = |part: &[u8]| all.windows(part.len()).any(|it| it == part);
    assert!(holds(half) && !holds(&noise(1)[1600..1616]));
}

#[test]
fn ids_and_codes_are_read_alike_in_every_version() {
    let base = Base::new(b"abc");
    let held = b"\x02\x01\0\0\0o\xba\x78\x16\xbf\x8f\x01\xcf\xea\x02\0\0\0\x01\x02\x01\0\x81\x02\x05\x80x\xf0";
    let value = portable::read_inherited(held, |id| (id == base.id()).then_some(&base)).unwrap();
    assert_eq!(*value.read(), *b"xbc0fxb");
}

fn held_len(machine: &Machine, name: &str) -> usize {
    let key = format!("{DIRECTORY}{name}");
    machine.head().get(key.as_bytes()).unwrap().value.held_len()
}

#[test]
fn a_right_guess_at_another_value_takes_as_much_room_as_a_wrong_one() {
    let sizes_beside = |seed| {
        let write = |name, seed| Command::Txn(txn([put(name, text(seed))]));
        let machine = after([write("a", seed), write("guess", 1)]);
        let from_backup = restored(machine.state().chunks_of_head());
        [machine, from_backup].map(|it| held_len(&it, "guess"))
    };
    assert_eq!(sizes_beside(1), sizes_beside(2));
}

#[test]
fn a_base_of_an_earlier_release_shapes_neither_old_values_nor_new_ones() {
    let write = || Command::Txn(txn([put("new", text(1))]));
    let alone = held_len(&after([rebase(None, 2), write()]), "new");
    let upgraded = after([rebase(None, 1), packed(&[("old", 1)]), write()]);
    assert_eq!(
        ["old", "new"].map(|it| held_len(&upgraded, it)),
        [OUTLINE.len() + alone, alone]
    );
}

#[test]
fn an_erased_base_is_in_no_snapshot_and_its_values_stay() {
    let mut machine = after([rebase(None, 1), packed(&[("a", 1)])]);
    let has_base = |machine: &Machine| {
        let (header, text) = (machine.state().chunks().next().unwrap(), text(1));
        header.windows(16).any(|it| it == &text[..16])
    };
    assert!(has_base(&machine));
    let erasure = machine.state().bases.next_erasure().unwrap();
    apply(&mut machine, Command::Rebase(erasure)).unwrap();
    assert!(!has_base(&machine) && machine.state().bases.next_erasure().is_none());
    assert_packed(&restored(machine.state().chunks()), "a", 1);
}

#[test]
fn the_history_of_an_earlier_release_stays_small_and_takes_its_base_with_it() {
    let rebase = |text: Vec<u8>, replaces| {
        Command::Rebase(Rebase {
            directory: DIRECTORY.into(),
            text: text.into(),
            replaces,
        })
    };
    let rewrite = Command::PackedTxn(txn([put("a", copy_of_base(&noise(1), 1500))]));
    let mut commands = vec![rebase(noise(1), None)];
    commands.extend(vec![rewrite; 100]);
    commands.push(rebase(Vec::new(), Some(Base::new(&noise(1)).id())));
    let mut machine = restored(after(commands).state().chunks());
    let blocks = machine.state().chunks().skip(1);
    assert!(blocks.map(|it| State::unpacked_bytes(&it)).sum::<usize>() < 100 * 200);
    let past = machine.state().view.snapshot_at(Revision(50)).unwrap();
    let (value, mut sent) = (&past.records().get(0).unwrap().value, Vec::new());
    portable::write(value, KnownBases::ALL, &mut sent);
    assert_eq!(
        sent,
        portable::make(&noise(1)[..1500], OUTLINE, KnownBases::ALL)
    );

    apply(&mut machine, Command::Txn(txn([put("b", Vec::new())]))).unwrap();
    apply(&mut machine, Command::Compact(Revision(102))).unwrap();
    apply(&mut machine, Command::Trim(Revision(102))).unwrap();
    let (all, base) = (Vec::from_iter(machine.state().chunks()).concat(), noise(1));
    assert!(!all.windows(16).any(|it| it == &base[1600..1616]));
}

#[test]
fn a_snapshot_names_a_fixed_base_only_for_a_reader_that_knows_it() {
    let write = |seed| {
        let value = portable::make(&text(seed), OUTLINE, KnownBases::ALL);
        Command::FixedBaseTxn(txn([put("a", value)]))
    };
    let machine = after([write(1), write(2)]);
    for known in [KnownBases::NONE, KnownBases::ALL] {
        let copy = restored(machine.state().chunks_for(known));
        assert_eq!(assert_packed(&copy, "a", 2), OUTLINE);
        let view = copy.state().view;
        for event in view.events(view.floor, view.revision()) {
            let has_no_base = event.record.value.awaits_packing();
            assert_eq!(has_no_base, known == KnownBases::NONE);
        }
    }
}
