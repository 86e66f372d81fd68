//! A running machine takes on the snapshot of one that has gone further.

use tidemark_history::{Flow, KeyRange, Revision};
use tidemark_mvcc::{Command, Machine};
use tidemark_proto::etcdserverpb as pb;
use tidemark_proto::etcdserverpb::request_op::Request;

use crate::boundaries::{apply, put, txn};

fn delete(key: &'static str) -> Command {
    Command::Txn(txn(Request::RequestDeleteRange(pb::DeleteRangeRequest {
        key: key.into(),
        ..Default::default()
    })))
}

fn begun_in(timeline: u64) -> Machine {
    let mut machine = Machine::default();
    apply(&mut machine, [Command::BeginTimeline(timeline)]);
    apply(
        &mut machine,
        ["quiet/a", "written/a", "deleted/a"].map(|key| put(key, "", 0)),
    );
    machine.publish();
    machine
}

/// It has been through a restart too.
fn gone_further() -> Machine {
    let mut machine = begun_in(7);
    apply(
        &mut machine,
        [
            put("written/a", "", 0),
            delete("deleted/a"),
            put("brief/a", "", 0),
            delete("brief/a"),
            put("late/a", "", 0),
        ],
    );
    let head = machine.state().view.revision();
    apply(&mut machine, [Command::Compact(head), Command::Trim(head)]);
    let mut restarted = Machine::default();
    restarted.restore(machine.state().chunks().map(Ok)).unwrap();
    restarted
}

/// How many events a watch of `keys` gets, unless it is too old.
fn events_in(keys: &KeyRange, mut behind: Machine, ahead: &Machine) -> Option<usize> {
    let head = behind.state().view.revision();
    let mut cursor = behind
        .published()
        .history()
        .watch_keys(keys, head, |_| true);
    behind.make_room_for_restore();
    behind.restore(ahead.state().chunks().map(Ok)).unwrap();
    behind.publish();
    let mut count = 0;
    let outcome = cursor.read(|_| {
        count += 1;
        Flow::More
    });
    outcome.ok().map(|_| count)
}

#[test]
fn a_watch_goes_on_unless_one_of_its_events_was_compacted() {
    for (name, expected) in [
        ("quiet", Some(0)),
        ("absent", Some(0)),
        ("late", Some(1)),
        ("written", None),
        ("deleted", None),
        ("brief", None),
    ] {
        for [start, end] in [["/a", "/a\0"], ["/", "0"], ["/a", "/c"]] {
            let [start, end] = [start, end].map(|it| format!("{name}{it}"));
            let keys = KeyRange::from_etcd(start.as_bytes(), end.as_bytes());
            assert_eq!(
                events_in(&keys, begun_in(7), &gone_further()),
                expected,
                "{start} to {end}"
            );
        }
    }
}

#[test]
fn a_range_that_is_no_directory_goes_on_after_writes_beside_it() {
    let mut ahead = begun_in(7);
    apply(
        &mut ahead,
        ["busy", "quieu", "quiet-late"].map(|it| put(it, "", 0)),
    );
    let head = ahead.state().view.revision();
    apply(&mut ahead, [Command::Compact(head), Command::Trim(head)]);
    for (prefix, expected) in [("quiet", Some(1)), ("quie", None), ("busy", None)] {
        let keys = KeyRange::prefix(prefix.as_bytes());
        assert_eq!(events_in(&keys, begun_in(7), &ahead), expected, "{prefix}");
    }
}

#[test]
fn no_watch_goes_on_across_a_fork_or_a_raise() {
    let (keys, mut ahead) = (KeyRange::prefix(b"quiet/"), gone_further());
    assert_eq!(events_in(&keys, begun_in(8), &ahead), None);
    apply(&mut ahead, [Command::Raise(Revision(100))]);
    assert_eq!(events_in(&keys, begun_in(7), &ahead), None);
}

#[test]
fn the_old_events_are_freed_before_the_snapshot_is_read() {
    let mut behind = begun_in(7);
    let replaced = std::sync::Arc::downgrade(behind.head().get(b"written/a").unwrap());
    apply(&mut behind, [put("written/a", "", 0)]);
    let chunks = gone_further().state().chunks();
    let chunks = chunks.inspect(|_| assert!(replaced.upgrade().is_none()));
    behind.make_room_for_restore();
    behind.restore(chunks.map(Ok)).unwrap();
}
