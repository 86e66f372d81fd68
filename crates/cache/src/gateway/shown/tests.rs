//! Transcripts of what the store names and kube-apiserver shows, and of what a history makes of it.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tidemark_gateway::{Ending, List, Unfetched, Version};
use tidemark_history::{History, HistoryId, Key, Revision, Value};
use tidemark_kube::Catalog;
use tidemark_mirror::{Event, Index, Record, Snapshot};

use super::admit::Admitter;
use super::comparison::Comparisons;
use super::matcher::{
    BUSY_TICKS, LOOKAHEAD_EVENTS, MAX_GAP_EVENTS, Matcher, OVERDUE_TICKS, STALLED_TICKS, Want,
};

const PREFIX: &str = "/registry/pods/a/";

/// A store whose values must never be served, and a kube-apiserver that shows others for them.
pub(super) struct Cluster {
    pub store: History<Index>,
    pub admitter: Admitter,
    /// The matcher has been told of the store's events up to here.
    named: Revision,
}

impl Cluster {
    /// It stands at revision 10, and holds `x`, which was written at 2.
    pub fn new() -> Self {
        let pods = tidemark_kube::Definition::built_in("", "pods").cloned();
        let catalog = Arc::new(Catalog::of("/registry", pods).unwrap());
        let index = Index::assemble(catalog.clone(), Vec::new());
        let store = History::new(HistoryId(1), Snapshot::from_sorted(Revision(1), []), index);
        let (admitter, named) = (Admitter { catalog }, Revision(0));
        let mut cluster = Self {
            store,
            admitter,
            named,
        };
        cluster.put("x");
        cluster.store.advance(Revision(10));
        cluster
    }

    pub fn head(&self) -> Revision {
        self.store.draft().revision()
    }

    pub fn put(&mut self, name: &str) -> Revision {
        let tombstone = Record::tombstone(key(name), self.head() + 1);
        let value = Value::from(&b"k8s:enc:stored"[..]);
        self.write(Record {
            value,
            version: 1,
            ..tombstone
        })
    }

    /// Writes a value that the mirror can decode.
    pub fn put_labelled(&mut self, name: &str, label: &str) -> Revision {
        let value = format!(r#"{{"metadata":{{"name":"{name}","labels":{{"app":"{label}"}}}}}}"#);
        self.put_decoded(name, value.as_bytes())
    }

    pub fn put_decoded(&mut self, name: &str, value: &[u8]) -> Revision {
        self.write(Record {
            note: Some(tidemark_kube::decode(self.admitter.collection(), value)),
            value: Value::from(value),
            version: 1,
            ..Record::tombstone(key(name), self.head() + 1)
        })
    }

    pub fn delete(&mut self, name: &str) -> Revision {
        self.write(Record::tombstone(key(name), self.head() + 1))
    }

    fn write(&mut self, record: Record) -> Revision {
        self.store.change(Arc::new(record));
        self.head()
    }

    fn events(&self, after: Revision, through: Revision) -> Vec<Event> {
        self.store.draft().events(after, through).cloned().collect()
    }

    /// A matcher that starts now, with the watch open.
    pub fn follow(&mut self) -> Matcher {
        let index = Index::assemble(self.admitter.catalog.clone(), Vec::new());
        let history = History::without_state(HistoryId(0), Revision(0), index);
        self.named = self.head();
        let mut matcher = Matcher::new(
            history,
            self.admitter.clone(),
            self.store.draft(),
            self.head(),
        );
        matcher.watch_after(Some(self.head()));
        self.name(&mut matcher);
        matcher
    }

    /// The same, once its list has come.
    pub fn follow_with_state(&mut self) -> Matcher {
        let mut matcher = self.follow();
        self.give(&mut matcher, self.list(self.head()));
        assert_eq!(self.step(&mut matcher), Ok(self.head().0));
        matcher
    }

    fn name(&mut self, matcher: &mut Matcher) {
        matcher.name(
            self.events(self.named, self.head()),
            self.store.draft().head.clone(),
        );
        self.named = self.head();
    }

    /// Tells the matcher all that is in the store, and returns the revision that it reaches.
    fn step(&mut self, matcher: &mut Matcher) -> Result<i64, Ending> {
        self.name(matcher);
        matcher.advance()?;
        matcher.publish();
        Ok(matcher.draft().revision().0)
    }

    fn list(&self, revision: Revision) -> List {
        let state = self.store.draft().snapshot_at(revision).unwrap();
        let items = state.records().iter().map(|it| shown(it)).collect();
        List {
            revision: revision.0,
            items,
        }
    }

    fn give(&self, matcher: &mut Matcher, list: List) {
        matcher.take_list(self.admitter.list(list, &self.store.draft().head));
    }

    /// What a watch shows at `revision`.
    pub fn event(&self, revision: Revision) -> Option<Version> {
        let event = self.events(revision - 1, revision).pop()?;
        let version = shown(event.current().or(event.previous.as_ref())?);
        Some(Version {
            revision: revision.0,
            ..version
        })
    }

    fn fetch(&self, want: &Want) -> Result<Version, Unfetched> {
        let state = self.store.draft().snapshot_at(want.at).unwrap();
        state
            .get(&want.key)
            .map(|it| shown(it))
            .ok_or(Unfetched::Absent)
    }

    /// Fetches all that the matcher wants, and returns that as `NAME@REVISION`.
    pub fn fetch_all(&mut self, matcher: &mut Matcher) -> Vec<String> {
        self.step(matcher).unwrap();
        let mut fetched = Vec::new();
        while let Some(want) = matcher.next_want(false).or_else(|| matcher.next_want(true)) {
            fetched.push(format!("{}@{}", name_in(&want.key), want.revision));
            matcher
                .take_fetched(want.clone(), self.fetch(&want))
                .unwrap();
        }
        self.step(matcher).unwrap();
        fetched
    }

    /// The history has exactly the store's events and keys, and only kube-apiserver's bytes.
    pub fn check(&self, matcher: &Matcher) {
        let view = matcher.draft();
        let held = |it: &Arc<Record>| (it.key.clone(), it.mod_revision, it.value.to_bytes());
        let right = |it: &Arc<Record>| {
            let value = if it.is_tombstone() {
                Default::default()
            } else {
                shown(it).object
            };
            (it.key.clone(), it.mod_revision, value)
        };
        let (ours, theirs) = (
            view.events(view.floor, view.revision()),
            self.events(view.floor, view.revision()),
        );
        assert_eq!(ours.len(), theirs.len());
        let mut oldest_state = view.floor;
        for (ours, theirs) in ours.zip(&theirs) {
            let mut expected = Vec::from_iter(theirs.versions().map(right));
            if ours.has_stand_in() {
                // Equal stored values have equal labels, and only those of `put_labelled` are known.
                let [new, old] = [&theirs.record, theirs.previous.as_ref().unwrap()];
                assert!(new.note.is_some() && new.value.to_bytes() == old.value.to_bytes());
                (expected[1], oldest_state) = (expected[0].clone(), ours.revision);
            }
            assert_eq!(Vec::from_iter(ours.versions().map(held)), expected);
        }
        for revision in (view.floor.0..=view.revision().0).map(Revision) {
            if view.has_state {
                let state = self.store.draft().snapshot_at(revision).unwrap();
                let state = Vec::from_iter(state.records().iter().map(right));
                let ours = view.snapshot_at(revision).ok();
                let ours = ours.map(|it| Vec::from_iter(it.records().iter().map(held)));
                assert_eq!(ours, (revision >= oldest_state).then_some(state));
            }
        }
        let quiet = matcher.quiet().from;
        assert!(quiet > view.floor || self.events(quiet, view.floor).is_empty());
    }
}

fn key(name: &str) -> Key {
    format!("{PREFIX}{name}").into_bytes().into()
}

fn name_in(key: &[u8]) -> &str {
    str::from_utf8(&key[PREFIX.len()..]).unwrap()
}

fn shown(stored: &Record) -> Version {
    let (name, revision) = (name_in(&stored.key), stored.mod_revision.0);
    Version {
        namespace: "a".into(),
        name: name.into(),
        revision,
        object: format!(r#"{{"metadata":{{"labels":{{"shown":"{name}.{revision}"}}}}}}"#).into(),
    }
}

#[test]
fn the_history_stops_before_the_first_version_that_has_not_been_shown() {
    let mut cluster = Cluster::new();
    let mut matcher = cluster.follow_with_state();
    let [first, second] = ["x", "y"].map(|name| cluster.put(name));
    cluster.store.advance(Revision(20));
    matcher.take_event(cluster.event(second).unwrap());
    assert_eq!(cluster.step(&mut matcher), Ok(10));
    assert_eq!(matcher.next_want(false), None);
    matcher.take_event(cluster.event(first).unwrap());
    assert_eq!(cluster.step(&mut matcher), Ok(20));
    cluster.check(&matcher);
}

#[test]
fn a_version_that_the_watch_is_late_with_is_fetched() {
    let mut cluster = Cluster::new();
    let mut matcher = cluster.follow_with_state();
    let revision = cluster.put("x");
    for _ in 0..=OVERDUE_TICKS {
        assert_eq!(cluster.fetch_all(&mut matcher), [""; 0]);
        matcher.tick().unwrap();
    }
    assert_eq!(cluster.fetch_all(&mut matcher), ["x@11"]);
    matcher.take_event(cluster.event(revision).unwrap());
    assert_eq!(cluster.step(&mut matcher), Ok(11));
    cluster.check(&matcher);
}

#[test]
fn while_all_watches_are_stalled_a_version_is_fetched_at_the_next_tick() {
    let mut cluster = Cluster::new();
    let mut matcher = cluster.follow_with_state();
    matcher.are_watches_stalled = true;
    cluster.put("x");
    assert_eq!(cluster.fetch_all(&mut matcher), [""; 0]);
    matcher.tick().unwrap();
    assert_eq!(cluster.fetch_all(&mut matcher), ["x@11"]);
    assert_eq!(cluster.step(&mut matcher), Ok(11));
    cluster.check(&matcher);
}

#[test]
fn a_watch_that_is_behind_but_moving_is_waited_for_except_for_what_it_skipped() {
    let mut cluster = Cluster::new();
    let mut matcher = cluster.follow_with_state();
    let revisions = Vec::from_iter((0..3 * OVERDUE_TICKS).map(|_| cluster.put("x")));
    let mut fetched = Vec::new();
    for revision in revisions.into_iter().filter(|it| it.0 != 18) {
        fetched.extend(cluster.fetch_all(&mut matcher));
        matcher.take_event(cluster.event(revision).unwrap());
        matcher.tick().unwrap();
    }
    assert_eq!(fetched, ["x@18"]);
    assert_eq!(cluster.step(&mut matcher), Ok(cluster.head().0));
    cluster.check(&matcher);
}

#[test]
fn a_resume_waits_for_no_list_and_costs_one_fetch_for_each_key() {
    let mut cluster = Cluster::new();
    cluster.put("gone");
    let mut matcher = cluster.follow();
    for revision in [
        cluster.put("x"),
        cluster.put("x"),
        cluster.put("new"),
        cluster.delete("gone"),
    ] {
        matcher.take_event(cluster.event(revision).unwrap());
    }
    assert_eq!(cluster.fetch_all(&mut matcher), [""; 0]);
    matcher.want_window();
    assert_eq!(cluster.fetch_all(&mut matcher), ["x@2"]);
    assert_eq!(
        (matcher.draft().revision(), matcher.draft().has_state),
        (cluster.head(), false)
    );
    cluster.check(&matcher);
}

#[test]
fn a_replaced_version_is_fetched_only_if_a_selector_could_tell_it_from_the_new_one() {
    let mut cluster = Cluster::new();
    let [.., before] = ["same", "moved"].map(|name| cluster.put_labelled(name, "old"));
    let mut matcher = cluster.follow();
    matcher.want_window();
    for (name, label) in [("same", "old"), ("moved", "new")] {
        let revision = cluster.put_labelled(name, label);
        matcher.take_event(cluster.event(revision).unwrap());
    }
    assert_eq!(cluster.fetch_all(&mut matcher), ["moved@12"]);
    cluster.give(&mut matcher, cluster.list(cluster.head()));
    assert_eq!(cluster.step(&mut matcher), Ok(14));
    assert!(matcher.draft().snapshot_at(before).is_err());
    cluster.check(&matcher);
}

#[test]
fn a_replaced_pod_is_fetched_if_kube_apiserver_fills_a_selectable_field_from_another() {
    let in_json = |text: &str| text.as_bytes().to_vec();
    let envelope = b"k8s\0\x0a\x09\x0a\x02v1\x12\x03Pod\x12";
    let in_protobuf = |pod: &[u8]| [envelope, &[pod.len() as u8][..], pod].concat();
    let deep = "[".repeat(200) + &"]".repeat(200);
    for (value, is_fetched) in [
        (
            in_json(&format!(
                r#"{{"spec":{{"serviceAccount":"a"}},"other":{deep}}}"#
            )),
            true,
        ),
        (in_json(r#"{"spec":{"serviceAccount":"a"}}"#), true),
        (in_json(r#"{"status":{"podIPs":[{"ip":"a"}]}}"#), true),
        (
            in_json(r#"{"status":{"podIP":"a","podIPs":[{"ip":"a"}]}}"#),
            false,
        ),
        (in_protobuf(b"\x12\x05\x42\x00\x4a\x01a"), true),
        (in_protobuf(b"\x1a\x05\x62\x03\x0a\x01a"), true),
        (in_protobuf(b"\x12\x06\x42\x01a\x4a\x01a"), false),
        (in_protobuf(b"\x12\x04\x42\x00\x4a\x00"), false),
    ] {
        let mut cluster = Cluster::new();
        cluster.put_decoded("p", &value);
        let mut matcher = cluster.follow();
        matcher.want_window();
        let revision = cluster.put_decoded("p", &value);
        matcher.take_event(cluster.event(revision).unwrap());
        let fetched = cluster.fetch_all(&mut matcher);
        assert_eq!(fetched == ["p@11"], is_fetched, "{}", value.escape_ascii());
    }
}

#[test]
fn the_past_is_fetched_newest_first_and_ends_where_the_store_has_compacted() {
    let mut cluster = Cluster::new();
    let [.., last] = ["x", "x", "y"].map(|name| cluster.put(name));
    let mut matcher = cluster.follow();
    matcher.name_past(Revision(10), cluster.events(Revision(10), last));
    let wants = Vec::from_iter(std::iter::from_fn(|| matcher.next_want(true)));
    assert_eq!(
        Vec::from_iter(wants.iter().map(|it| it.revision.0)),
        [13, 12, 11, 2]
    );
    for want in wants {
        let fetched = if want.at.0 < 11 {
            Err(Unfetched::Compacted)
        } else {
            cluster.fetch(&want)
        };
        matcher.take_fetched(want, fetched).unwrap();
    }
    cluster.step(&mut matcher).unwrap();
    assert_eq!(
        (matcher.draft().floor, matcher.lowest()),
        (Revision(11), Revision(11))
    );
    cluster.check(&matcher);
}

#[test]
fn a_list_that_names_other_keys_or_revisions_than_the_store_is_never_served() {
    let changes: [fn(&mut Vec<Version>); 3] = [
        |items| items.clear(),
        |items| items[0].revision += 1,
        |items| {
            items.push(Version {
                name: "z".into(),
                ..items[0].clone()
            })
        },
    ];
    for change in changes {
        let mut cluster = Cluster::new();
        let (mut matcher, mut list) = (cluster.follow(), cluster.list(cluster.head()));
        change(&mut list.items);
        cluster.give(&mut matcher, list);
        assert_eq!(cluster.step(&mut matcher), Err(Ending::Elsewhere));
        assert!(!matcher.draft().has_state);
    }
}

#[test]
fn a_list_that_has_only_a_part_of_its_revision_is_completed() {
    let mut cluster = Cluster::new();
    let mut matcher = cluster.follow();
    let revision = cluster.put("a");
    let mut list = cluster.list(revision);
    cluster.write(Record {
        value: Value::from(&b"k8s:enc:stored"[..]),
        version: 1,
        ..Record::tombstone(key("b"), revision)
    });
    for record in cluster.store.draft().head.records().iter().take(2) {
        matcher.take_event(shown(record));
    }
    list.revision = revision.0;
    cluster.give(&mut matcher, list);
    assert_eq!(cluster.step(&mut matcher), Ok(revision.0));
    assert_eq!(matcher.draft().head.records().iter().count(), 3);
}

#[test]
fn an_event_that_the_store_does_not_have_shows_the_kind_to_lie_elsewhere() {
    let mut cluster = Cluster::new();
    let mut matcher = cluster.follow_with_state();
    matcher.take_event(Version {
        revision: 12,
        ..cluster.event(Revision(2)).unwrap()
    });
    assert_eq!(cluster.step(&mut matcher), Ok(10));
    cluster.store.advance(Revision(12));
    assert_eq!(cluster.step(&mut matcher), Err(Ending::Elsewhere));
}

#[test]
fn another_process_keeps_the_window_unless_it_shows_a_version_otherwise() {
    for (is_alike, expected) in [(true, Ok(11)), (false, Err(Ending::Redefined))] {
        let mut cluster = Cluster::new();
        let mut matcher = cluster.follow_with_state();
        let revision = cluster.put("y");
        matcher.await_list(revision);
        assert_eq!(cluster.fetch_all(&mut matcher), ["y@11"]);
        assert!(!matcher.is_listed());
        let mut list = cluster.list(revision);
        if !is_alike {
            list.items[0].object = "{}".into();
        }
        cluster.give(&mut matcher, list);
        assert_eq!(cluster.step(&mut matcher), expected);
        assert!(matcher.is_listed() || !is_alike);
        assert_eq!(matcher.draft().floor, Revision(10));
        cluster.check(&matcher);
    }
}

#[test]
fn what_waits_for_either_source_is_bounded_in_bytes() {
    const MIB: usize = 1 << 20;
    let object = bytes::Bytes::from(vec![b' '; MIB]);
    for is_store_away in [true, false] {
        let mut cluster = Cluster::new();
        let mut matcher = cluster.follow_with_state();
        let overflow = (1..100).find(|count| {
            match is_store_away {
                true => matcher.take_event(Version {
                    revision: 10 + count,
                    object: object.clone(),
                    ..cluster.event(Revision(2)).unwrap()
                }),
                false => _ = cluster.put_decoded("x", &object),
            }
            cluster.step(&mut matcher).unwrap();
            matcher.check_backlog(MIB) == Err(Ending::Broken)
        });
        assert_eq!(overflow, Some(64));
    }
}

#[test]
fn a_change_is_not_awaited_for_ever_while_no_kube_apiserver_lists_the_kind() {
    for (outcome, patience) in [
        (Unfetched::Refused, STALLED_TICKS),
        (Unfetched::Failed, BUSY_TICKS),
    ] {
        let mut cluster = Cluster::new();
        let mut matcher = cluster.follow_with_state();
        matcher.lose_supply();
        cluster.put("unshown");
        cluster.step(&mut matcher).unwrap();
        let want = matcher.next_want(false).unwrap();
        matcher.take_fetched(want, Err(outcome)).unwrap();
        assert!((0..patience).all(|_| matcher.tick().is_ok()));
        assert_eq!(matcher.tick(), Err(Ending::Broken));
    }
}

#[test]
fn only_a_working_kube_apiserver_that_cannot_show_an_event_breaks_the_history() {
    let mut cluster = Cluster::new();
    let mut matcher = cluster.follow_with_state();
    cluster.put("damaged");
    matcher.lose_supply();
    cluster.step(&mut matcher).unwrap();
    assert!((0..10 * STALLED_TICKS).all(|_| matcher.tick().is_ok()));
    cluster.give(&mut matcher, cluster.list(cluster.head()));
    let want = matcher.next_want(false).unwrap();
    matcher.take_fetched(want, Err(Unfetched::Refused)).unwrap();
    assert_eq!(
        (0..=STALLED_TICKS).try_for_each(|_| matcher.tick()),
        Err(Ending::Broken)
    );
}

#[test]
fn the_past_ends_at_a_version_that_a_working_kube_apiserver_cannot_show() {
    let mut cluster = Cluster::new();
    let [_, last] = ["x", "x"].map(|name| cluster.put(name));
    let mut matcher = cluster.follow_with_state();
    matcher.name_past(Revision(10), cluster.events(Revision(10), last));
    for _ in 0..=STALLED_TICKS {
        let want = matcher.next_want(true).unwrap();
        matcher.take_fetched(want, Err(Unfetched::Failed)).unwrap();
        cluster.step(&mut matcher).unwrap();
        matcher.tick().unwrap();
    }
    assert_eq!((matcher.lowest(), matcher.next_want(true)), (last, None));
}

#[test]
fn a_busy_kube_apiserver_gets_much_longer_to_show_an_event() {
    let mut cluster = Cluster::new();
    let mut matcher = cluster.follow_with_state();
    cluster.put("late");
    cluster.step(&mut matcher).unwrap();
    for _ in 0..BUSY_TICKS {
        if let Some(want) = matcher.next_want(false) {
            matcher.take_fetched(want, Err(Unfetched::Failed)).unwrap();
        }
        matcher.tick().unwrap();
    }
    assert_eq!(matcher.tick(), Err(Ending::Broken));
}

#[test]
fn a_record_is_shared_with_the_mirror_only_if_it_is_served_as_it_was_shown() {
    let admitter = Cluster::new().admitter;
    // Metadata with a name, a namespace and a revision, and a spec with a node's name.
    let pod = |revision: &[u8], node: u8| {
        let head = [
            0x0a,
            8 + revision.len() as u8,
            0x0a,
            1,
            b'x',
            0x1a,
            1,
            b'a',
            0x32,
            revision.len() as u8,
        ];
        [&head, revision, &[0x12, 3, 0x52, 1, node]].concat()
    };
    let value = admitter
        .collection()
        .as_stored(&pod(b"", b'n'))
        .into_owned();
    let stored = Arc::new(Record {
        note: Some(tidemark_kube::decode(admitter.collection(), &value)),
        value: Value::from(&value[..]),
        version: 1,
        ..Record::tombstone(key("x"), Revision(7))
    });
    assert!(Arc::ptr_eq(
        &stored,
        &admitter.record(&stored, &pod(b"7", b'n'))
    ));
    assert!(!Arc::ptr_eq(
        &stored,
        &admitter.record(&stored, &pod(b"7", b'm'))
    ));
}

#[test]
fn whatever_comes_in_whatever_order_the_history_is_exact_and_catches_up() {
    for seed in 0..500 {
        let (mut random, mut cluster) = (SmallRng::seed_from_u64(seed), Cluster::new());
        let write = |cluster: &mut Cluster, random: &mut SmallRng| {
            let name = *["x", "y", "z"].choose(random).unwrap();
            match random.random_range(0..6) {
                0 => cluster.store.advance(cluster.head() + 1),
                1 if cluster.store.draft().head.get(&key(name)).is_some() => {
                    _ = cluster.delete(name)
                }
                2 => _ = cluster.put(name),
                _ => _ = cluster.put_labelled(name, ["a", "a", "b"].choose(random).unwrap()),
            }
        };
        (0..10).for_each(|_| write(&mut cluster, &mut random));
        let mut matcher = cluster.follow();
        // Where the watch stands, the list that is on its way, and the fetches that are.
        let (mut watched, mut list, mut wants) =
            (Some(cluster.head()), Some(cluster.head()), Vec::new());
        for _ in 0..150 {
            match random.random_range(0..24) {
                0..4 => write(&mut cluster, &mut random),
                4..7 => cluster.name(&mut matcher),
                7..10 if let Some(at) = watched.as_mut().filter(|at| **at < cluster.head()) => {
                    *at = *at + 1;
                    cluster
                        .event(*at)
                        .into_iter()
                        .for_each(|it| matcher.take_event(it));
                }
                10..14 => wants.extend(matcher.next_want(random.random())),
                14..18 if !wants.is_empty() => {
                    let want = wants.swap_remove(random.random_range(0..wants.len()));
                    let fetched = if random.random_ratio(1, 5) {
                        Err(Unfetched::Failed)
                    } else {
                        cluster.fetch(&want)
                    };
                    matcher.take_fetched(want, fetched).unwrap();
                }
                18 if let Some(from) = list.take() => {
                    let revision = Revision(random.random_range(from.0..=cluster.head().0));
                    cluster.give(&mut matcher, cluster.list(revision));
                }
                19 if random.random_ratio(1, 3) => {
                    (watched, list) = (
                        random.random_bool(0.7).then(|| cluster.head()),
                        Some(cluster.head()),
                    );
                    matcher.await_list(cluster.head());
                    matcher.watch_after(watched);
                }
                20 => matcher.want_window(),
                21 if matcher.lowest() < matcher.past_floor() => {
                    let floor = (matcher.past_floor() - 3)
                        .max(matcher.lowest())
                        .max(Revision(1));
                    matcher.name_past(floor, cluster.events(floor, matcher.past_floor()));
                }
                22 if random.random_ratio(1, 4) => {
                    matcher.trim(matcher.draft().floor + 2, &Default::default())
                }
                23 => matcher.tick().unwrap(),
                _ => {}
            }
            matcher
                .advance()
                .unwrap_or_else(|why| panic!("{why:?} with seed {seed}"));
            matcher.publish();
            cluster.check(&matcher);
        }
        for want in wants {
            matcher
                .take_fetched(want.clone(), cluster.fetch(&want))
                .unwrap();
        }
        list.into_iter()
            .for_each(|from| cluster.give(&mut matcher, cluster.list(from)));
        for _ in 0..=OVERDUE_TICKS + 2 {
            cluster.fetch_all(&mut matcher);
            matcher.tick().unwrap();
        }
        let view = matcher.draft();
        assert_eq!(
            (view.floor, view.revision()),
            (matcher.past_floor(), cluster.head()),
            "seed {seed}"
        );
        assert!(matcher.is_listed(), "seed {seed}");
        cluster.check(&matcher);
    }
}

#[tokio::test]
async fn the_trim_by_size_spares_recent_events_until_an_idle_watcher_has_had_its_turn() {
    let mut cluster = Cluster::new();
    let index = Index::assemble(cluster.admitter.catalog.clone(), Vec::new());
    let history = History::without_state(HistoryId(0), Revision(0), index);
    let (reader, start) = (history.reader(), cluster.head());
    cluster.named = start;
    let admitter = cluster.admitter.clone();
    let mut matcher = Matcher::new(history, admitter, cluster.store.draft(), start);
    let pods =
        tidemark_history::Topic::of_range(&tidemark_history::KeyRange::prefix(PREFIX.as_bytes()));
    let mut cursor = reader.watch_in_group(None, pods, start, |_| true);
    cursor
        .read_through(start, |_| tidemark_history::Flow::More)
        .unwrap();
    assert!(futures::poll!(std::pin::pin!(cursor.ready())).is_pending());

    let written = cluster.put("a");
    matcher.take_event(cluster.event(written).unwrap());
    assert_eq!(cluster.step(&mut matcher), Ok(written.0));
    assert_eq!(
        tidemark_mirror::floor_by_size(matcher.history(), 0, start),
        start
    );
    assert_eq!(
        tidemark_mirror::floor_by_size(matcher.history(), 0, written),
        written
    );
    drop(cursor);
    assert_eq!(
        tidemark_mirror::floor_by_size(matcher.history(), 0, start),
        written
    );
}

#[test]
fn a_long_backlog_is_searched_only_at_its_front_and_still_worked_off() {
    let mut cluster = Cluster::new();
    let mut matcher = cluster.follow_with_state();
    matcher.watch_after(None);
    (0..LOOKAHEAD_EVENTS + 100).for_each(|nth| _ = cluster.put(&format!("p{nth}")));
    let rounds = [(); 2].map(|()| cluster.fetch_all(&mut matcher).len());
    assert_eq!(rounds, [LOOKAHEAD_EVENTS, 100]);
    assert_eq!(matcher.draft().revision(), cluster.head());
}

#[test]
fn a_backlog_is_searched_again_only_once_its_front_lacks_a_fetch() {
    let mut cluster = Cluster::new();
    let mut matcher = cluster.follow_with_state();
    matcher.watch_after(None);
    _ = ["slow", "failed"].map(|name| cluster.put(name));
    cluster.step(&mut matcher).unwrap();
    let [slow, failed] = [(); 2].map(|()| matcher.next_want(false).unwrap());
    assert_eq!(matcher.next_want(false), None);
    (matcher.take_fetched(failed, Err(Unfetched::Failed))).unwrap();
    matcher.tick().unwrap();
    assert_eq!(matcher.next_want(false), None);
    (matcher.take_fetched(slow.clone(), cluster.fetch(&slow))).unwrap();
    assert_eq!(cluster.step(&mut matcher), Ok(11));
    matcher.tick().unwrap();
    assert_eq!(cluster.fetch_all(&mut matcher), ["failed@12"]);
    cluster.check(&matcher);
}

#[test]
fn a_gap_between_two_watches_is_fetched_only_if_that_beats_starting_over() {
    let mut cluster = Cluster::new();
    let mut matcher = cluster.follow_with_state();
    (0..=MAX_GAP_EVENTS).for_each(|_| _ = cluster.put("x"));
    cluster.step(&mut matcher).unwrap();
    assert_eq!(matcher.check_gap(), Ok(()));
    matcher.watch_after(Some(cluster.head()));
    assert_eq!(matcher.check_gap(), Err(Ending::Broken));
    matcher.take_event(cluster.event(cluster.head()).unwrap());
    assert_eq!(matcher.check_gap(), Ok(()));
}

#[test]
fn the_note_of_a_comparison_names_no_secret_and_then_vouches_for_none() {
    for (resource, is_named) in [("pods", true), ("secrets", false)] {
        let mut cluster = Cluster::new();
        let mut matcher = cluster.follow_with_state();
        let written = cluster.put("encrypted");
        matcher.take_event(cluster.event(written).unwrap());
        cluster.step(&mut matcher).unwrap();

        let note_key = format!("/registry/tidemark%compared-{resource}");
        let mut comparisons = Comparisons::new(note_key.clone(), "v1", HistoryId(1), Revision(0));
        let reader = comparisons.begin();
        let mut ticks = (0..3).map(|_| comparisons.next_note(&matcher, cluster.store.draft()));
        let (put, _) = ticks.find_map(|due| due).unwrap();
        let text = String::from_utf8_lossy(&put.value);
        assert_eq!(text.contains("encrypted"), is_named, "{text}");
        cluster.write(Record {
            value: Value::from(&put.value[..]),
            version: 1,
            ..Record::tombstone(note_key.into_bytes().into(), cluster.head() + 1)
        });
        assert_eq!(reader.read(&cluster.store.draft().head).is_some(), is_named);
    }
}
