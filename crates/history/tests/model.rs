//! Holds the tree, the window and cursors to simple models, on generated operations.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Waker};

use proptest::prelude::*;
use tidemark_history::*;

const IDENTITY: HistoryId = HistoryId(7);

fn put(key: &str, revision: i64) -> Arc<Record> {
    let tombstone = Record::tombstone(key.as_bytes().into(), Revision(revision));
    Arc::new(Record {
        value: revision.to_string().as_bytes().into(),
        version: 1,
        ..tombstone
    })
}

fn empty_history(identity: HistoryId, revision: i64) -> History {
    History::new(identity, Snapshot::from_sorted(Revision(revision), []), ())
}

fn drain(cursor: &mut Cursor, range: &KeyRange, flow: Flow) -> Result<Vec<Arc<Record>>, TooOld> {
    let mut seen = Vec::new();
    cursor.read(|event| {
        seen.extend(
            range
                .contains(&event.record.key)
                .then(|| event.record.clone()),
        );
        flow
    })?;
    Ok(seen)
}

fn is_ready(cursor: &Cursor) -> bool {
    cursor
        .poll_ready(&mut Context::from_waker(Waker::noop()))
        .is_ready()
}

#[derive(Clone, Debug)]
enum Step {
    Write(BTreeMap<String, bool>),
    Skip,
    Publish,
    Trim(i64),
    Watch(KeyRange, i64),
    Read(usize, bool),
    Rewind(i64),
}

fn step() -> impl Strategy<Value = Step> {
    let key = || "/[ab]/[xy]/?[0-2]?";
    let range = prop_oneof![
        key().prop_map(|key| KeyRange::key(key.as_bytes())),
        "(/([ab]/([xy]/?)?)?)?".prop_map(|prefix| KeyRange::prefix(prefix.as_bytes())),
        (key(), key()).prop_map(|(a, b)| KeyRange::from_etcd(a.as_bytes(), b.as_bytes())),
    ];
    prop_oneof![
        6 => prop::collection::btree_map(key(), any::<bool>(), 1..4).prop_map(Step::Write),
        1 => Just(Step::Skip),
        4 => Just(Step::Publish),
        1 => (0..20i64).prop_map(Step::Trim),
        1 => (range, -3..12i64).prop_map(|(range, back)| Step::Watch(range, back)),
        5 => any::<(usize, bool)>().prop_map(|(which, all)| Step::Read(which, all)),
        1 => (0..20i64).prop_map(Step::Rewind),
    ]
}

proptest! {
    #[test]
    fn a_tree_is_a_vector_whose_clones_never_change(
        loaded in 0..1200u32,
        edits in prop::collection::vec((0..4u8, any::<usize>(), 1..80usize), 0..80),
    ) {
        let mut model: Vec<u32> = (0..loaded).collect();
        let mut tree: Tree<u32> = model.iter().copied().collect();
        let mut kept = Vec::new();
        for (kind, at, repeats) in edits {
            for _ in 0..repeats {
                if kind == 0 || model.is_empty() {
                    let at = at % (model.len() + 1);
                    let item = model.get(at).or(model.last()).copied().unwrap_or(0);
                    model.insert(at, item);
                    tree.insert(at, item);
                } else if kind == 1 {
                    let at = at % model.len();
                    let item = model[at.saturating_sub(1)];
                    prop_assert_eq!(tree.replace(at, item), std::mem::replace(&mut model[at], item));
                } else {
                    let at = if kind == 2 { 0 } else { at % model.len() };
                    prop_assert_eq!(tree.remove(at), model.remove(at));
                }
            }
            kept.push((tree.clone(), model.clone()));
        }
        for (tree, model) in kept {
            prop_assert!(tree.iter().eq(&model));
            let part = model.len() / 3..model.len() / 2;
            prop_assert!(tree.slice(part.clone()).rev().eq(model[part].iter().rev()));
            for bound in (0..=loaded).step_by(7) {
                let position = model.partition_point(|&item| item < bound);
                prop_assert_eq!(tree.search(|&item| item < bound), (position, model.get(position)));
            }
        }
    }

    #[test]
    fn looking_keys_up_together_finds_what_each_alone_does(
        loaded in 0..1500usize,
        edits in prop::collection::vec((0..3000usize, any::<bool>()), 0..3000),
    ) {
        let keys: Vec<_> = (0..3000).map(|number| format!("/k{number:04}")).collect();
        let records = keys.iter().skip(1).step_by(2).take(loaded).map(|key| put(key, 1));
        let mut state = Snapshot::from_sorted(Revision(1), records);
        for (at, is_put) in edits {
            state.set(keys[at].as_bytes(), is_put.then(|| put(&keys[at], 2)));
        }
        let keys = keys.iter().rev().map(|key| key.as_bytes());
        prop_assert!(state.get_each(keys.clone()).eq(keys.map(|key| state.get(key))));
    }

    #[test]
    fn cursors_and_rewinds_agree_with_the_full_log(steps in prop::collection::vec(step(), 0..200)) {
        let mut history = empty_history(IDENTITY, 1);
        let reader = history.reader();
        let mut log: Vec<Arc<Record>> = Vec::new();
        let mut cursors: Vec<(KeyRange, Cursor)> = Vec::new();
        for step in steps {
            let (draft, view) = (history.draft().revision(), reader.view());
            match step {
                Step::Write(keys) => for (key, delete) in keys {
                    let tombstone = Record::tombstone(key.as_bytes().into(), draft + 1);
                    log.push(if delete { Arc::new(tombstone) } else { put(&key, draft.0 + 1) });
                    history.change(log[log.len() - 1].clone());
                },
                Step::Skip => history.advance(draft + 2),
                Step::Publish => history.publish(),
                Step::Trim(back) => history.trim(draft - back),
                Step::Watch(range, back) => {
                    let topic = Topic::of_range(&range);
                    cursors.push((range, reader.watch(IDENTITY, topic, view.revision() - back)));
                }
                Step::Read(_, _) if cursors.is_empty() => {}
                Step::Read(which, all) => {
                    let which = which % cursors.len();
                    let (range, cursor) = &mut cursors[which];
                    let (from, was_ready) = (cursor.position(), is_ready(cursor));
                    let Ok(seen) = drain(cursor, range, if all { Flow::More } else { Flow::Enough }) else {
                        prop_assert!(was_ready && from < view.floor);
                        continue;
                    };
                    let through = cursor.position();
                    let due = log.iter().filter(|record| {
                        range.contains(&record.key) && (from + 1..=through).contains(&record.mod_revision)
                    });
                    prop_assert!(seen.iter().eq(due));
                    prop_assert!(was_ready || seen.is_empty());
                    prop_assert!(!all || (through == from.max(view.revision()) && !is_ready(cursor)));
                }
                Step::Rewind(back) => {
                    let revision = view.revision() - back;
                    let Ok(state) = view.snapshot_at(revision) else {
                        prop_assert!(revision < view.floor);
                        continue;
                    };
                    let past = log.iter().filter(|record| record.mod_revision <= revision);
                    let latest: BTreeMap<_, _> = past.map(|record| (&record.key, record)).collect();
                    let live = || latest.values().copied().filter(|record| !record.is_tombstone());
                    prop_assert!(state.records().iter().eq(live()));
                    prop_assert_eq!(state.bytes(), live().map(|record| record.bytes()).sum::<usize>());
                }
            }
        }
    }
}

#[test]
fn an_idle_cursor_outlives_the_window() {
    let mut history = empty_history(IDENTITY, 1);
    let quiet = KeyRange::prefix(b"/quiet/");
    let mut cursor = history
        .reader()
        .watch(IDENTITY, Topic::of_range(&quiet), Revision(1));
    history.change(put("/busy/a", 2));
    history.change(put("/busy/a", 3));
    history.trim(Revision(3));
    history.change(put("/quiet/a", 4));
    history.publish();
    assert_eq!(
        drain(&mut cursor, &quiet, Flow::More),
        Ok(vec![put("/quiet/a", 4)])
    );
}

#[test]
fn a_replacement_keeps_only_the_cursors_that_it_can_continue() {
    let all = KeyRange::default();
    for (identity, floor, continues) in [
        (IDENTITY, 5, true),
        (IDENTITY, 6, false),
        (HistoryId(8), 5, false),
    ] {
        let mut history = empty_history(IDENTITY, 5);
        let mut cursor = history
            .reader()
            .watch(IDENTITY, Topic::of_range(&all), Revision(5));
        let mut other = empty_history(identity, floor);
        other.change(put("/a", 7));
        history.replace(other);
        assert!(is_ready(&cursor));
        let expected = if continues {
            Ok(vec![put("/a", 7)])
        } else {
            Err(TooOld {
                floor: Revision(floor),
            })
        };
        assert_eq!(drain(&mut cursor, &all, Flow::More), expected);
    }
}

#[test]
fn rewinding_crosses_checkpoints_and_a_prepended_past() {
    let key = |revision: i64| format!("/k{}", revision % 100);
    let head = Snapshot::from_sorted(Revision(10), [put("/old", 9)]);
    let mut history: History = History::new(IDENTITY, head, ());
    for revision in 11..20_000 {
        history.change(put(&key(revision), revision));
    }
    history.prepend(Revision(5), [(put("/old", 9), Some(put("/old", 2)))]);
    for revision in [19_998, 12_345, 4_106, 4_107, 200] {
        let state = history.draft().snapshot_at(Revision(revision)).unwrap();
        assert_eq!(
            state.get(key(revision).as_bytes()),
            Some(&put(&key(revision), revision))
        );
        assert_eq!(
            state
                .get(key(revision + 1).as_bytes())
                .unwrap()
                .mod_revision
                .0,
            revision - 99
        );
    }
    let oldest = history.draft().snapshot_at(Revision(5)).unwrap();
    assert!(oldest.records().iter().eq([&put("/old", 2)]));
    history.trim(history.draft().floor_to_fit(10_000));
    assert!((9_000..=10_000).contains(&history.draft().window_bytes));
}

#[test]
fn a_cursor_racing_the_writer_misses_nothing() {
    let mut history = empty_history(IDENTITY, 1);
    let range = KeyRange::key(b"/k0");
    let mut cursor = history
        .reader()
        .watch(IDENTITY, Topic::of_range(&range), Revision(1));
    let writer = std::thread::spawn(move || {
        for revision in 2..=60_000 {
            history.change(put(&format!("/k{}", revision % 3), revision));
            history.publish();
        }
    });
    let mut seen = Vec::new();
    while cursor.position() < Revision(60_000) {
        seen.extend(drain(&mut cursor, &range, Flow::More).unwrap());
    }
    writer.join().unwrap();
    assert!(
        seen.iter()
            .map(|record| record.mod_revision.0)
            .eq((3..=60_000).step_by(3))
    );
}
