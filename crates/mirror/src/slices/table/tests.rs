use std::sync::atomic::AtomicBool;

use tidemark_history::{History, HistoryId, KeyRange};
use tidemark_kube::Catalog;
use tidemark_slices::{Filter, Part};
use tokio::sync::oneshot::Receiver;

use super::*;
use crate::Era;
use crate::slices::Delivered;

const HEAD: i64 = 100;

struct Rig {
    table: Table,
    window: History<Index>,
}

fn key(name: &str) -> Arc<Slice> {
    let keys = KeyRange::key(name.as_bytes());
    Arc::new(Slice { keys, filter: None })
}

fn past(after: i64) -> Want {
    let after = Some(Revision(after));
    let state = false;
    Want {
        state,
        after,
        spares_previous: false,
    }
}

const STATE: Want = Want {
    state: true,
    after: None,
    spares_previous: false,
};

/// `None` while the reader still waits.
fn refusal(reader: &mut Receiver<Outcome>) -> Option<Option<Refusal>> {
    reader.try_recv().ok().map(Result::err)
}

impl Rig {
    fn new(is_edge: bool) -> Self {
        let catalog = Arc::new(Catalog::new("/registry/", "").unwrap());
        let index = Index::of_slices(catalog, Era::FIRST);
        let window = History::without_state(HistoryId(1), Revision(HEAD), index);
        let mut table = Table::new(window.reader(), is_edge);
        table.open(Probed::default());
        Self { table, window }
    }

    fn read(&mut self, slice: &Arc<Slice>, want: Want) -> Receiver<Outcome> {
        let (tell, told) = oneshot::channel();
        self.table.arrive(slice, want, tell);
        told
    }

    fn ask(&mut self) -> Option<Ask> {
        let mut routes = Route::ALL.into_iter();
        routes.find_map(|route| self.table.take_ask(route, Probed::default()))
    }

    /// Answers the next ask with an empty slice.
    fn answer(&mut self) -> Ask {
        let ask = self.ask().expect("somebody waits");
        let delivered = Delivered {
            undeclared: None,
            at: Revision(HEAD),
            state: ask.with_state.then(Vec::new),
            floor: ask.want.after.unwrap_or(Revision(HEAD - 1)),
            resume_point: None,
            past: Vec::new(),
            spares_previous: ask.want.spares_previous,
        };
        let contents = SliceHistory::new(self.window.draft(), delivered, 0, self.table.meter());
        let since = ask.follows.then_some(Revision(HEAD));
        self.table.joined(&ask, contents, since);
        ask
    }

    fn pass_reviews(&mut self, count: Ticks) {
        (0..count * SLICE_REVIEW).for_each(|_| self.table.tick(usize::MAX));
    }
}

#[test]
fn all_readers_of_a_slice_share_one_ask_and_one_copy() {
    let (mut rig, slice) = (Rig::new(false), key("a"));
    let mut readers = [95, 80, 90].map(|after| rig.read(&slice, past(after)));
    assert_eq!(rig.answer().want, past(80));
    let first = readers[0].try_recv().unwrap().unwrap().contents.unwrap();
    let [_, second, third] = readers;
    for mut reader in [second, third, rig.read(&slice, past(85))] {
        let contents = reader.try_recv().unwrap().unwrap().contents.unwrap();
        assert!(Arc::ptr_eq(&contents, &first));
    }
    assert_eq!(rig.ask(), None);
    assert_eq!(refusal(&mut rig.read(&slice, past(79))), None);
    assert_eq!(rig.ask().unwrap().want, past(79));
}

#[test]
fn a_reader_that_departs_leaves_nothing() {
    let (mut rig, slice) = (Rig::new(true), key("a"));
    let ticket = rig.table.arrive(&slice, STATE, oneshot::channel().0);
    rig.table.depart(&slice, ticket.unwrap());
    assert_eq!((rig.table.len(), rig.table.bytes()), (0, 0));

    let ticket = rig.table.arrive(&slice, STATE, oneshot::channel().0);
    let ask = rig.ask().unwrap();
    rig.table.depart(&slice, ticket.unwrap());
    rig.table.put_back(&ask);
    assert_eq!(
        (rig.table.len(), rig.table.bytes(), rig.ask()),
        (0, 0, None)
    );
}

#[test]
fn one_very_old_reader_costs_the_others_of_its_slice_nothing() {
    let (mut rig, slice) = (Rig::new(true), key("a"));
    let mut readers = [2, 20, 98].map(|after| rig.read(&slice, past(after)));
    let ask = rig.ask().unwrap();
    rig.table.too_old(&ask, Revision(10));
    let ask = rig.ask().unwrap();
    rig.table.too_large(&ask);
    assert_eq!(rig.answer().want, past(98));
    let expected = [
        Some(Refusal::TooOld(Revision(10))),
        Some(Refusal::NeedsCopy),
        None,
    ];
    assert_eq!(readers.each_mut().map(refusal), expected.map(Some));
    let mut again = rig.read(&slice, past(2));
    assert_eq!((refusal(&mut again), rig.ask()), (Some(expected[0]), None));
}

#[test]
fn an_edge_follows_a_slice_while_it_is_watched_and_leaves_it_afterwards() {
    let (mut rig, slice) = (Rig::new(true), key("a"));
    let mut reader = rig.read(&slice, STATE);
    let ask = rig.answer();
    let watcher = reader.try_recv().unwrap().unwrap().membership;
    rig.pass_reviews(3);
    assert_eq!(rig.table.bytes(), entry_bytes(&slice));
    assert_eq!(rig.table.followed(), [(ask.id, slice.clone())]);
    let lease = rig.read(&slice, past(HEAD)).try_recv().unwrap().unwrap();
    assert!(lease.contents.is_none(), "the window has all that it needs");
    drop((lease, watcher));
    rig.pass_reviews(2);
    assert_eq!(
        (rig.table.take_leaves(), rig.table.len()),
        (vec![ask.id], 0)
    );
}

#[test]
fn room_is_made_only_at_the_cost_of_slices_that_nobody_reads() {
    let mut rig = Rig::new(false);
    let [mut held, idle] = ["held", "idle"].map(|name| rig.read(&key(name), STATE));
    (0..2).for_each(|_| drop(rig.answer()));
    let held = held.try_recv().unwrap();
    drop(idle);
    rig.table.tick(rig.table.bytes() - 1);
    assert_eq!(refusal(&mut rig.read(&key("held"), STATE)), Some(None));
    assert_eq!(refusal(&mut rig.read(&key("idle"), STATE)), None);
    rig.table.tick(rig.table.bytes() - 1);
    let full = Some(Some(Refusal::Full));
    assert_eq!(refusal(&mut rig.read(&key("other"), STATE)), full);
    drop(held);
    assert_eq!(refusal(&mut rig.read(&key("other"), STATE)), None);
}

#[test]
fn nothing_from_an_earlier_feed_is_used_or_taken() {
    let mut rig = Rig::new(true);
    let [mut served, mut waiting] = ["a", "b"].map(|name| rig.read(&key(name), STATE));
    rig.answer();
    let (lease, late) = (served.try_recv().unwrap().unwrap(), rig.ask().unwrap());
    rig.table.close();
    assert!(!lease.is_followed());
    assert_eq!(refusal(&mut waiting), Some(Some(Refusal::NotYet)));
    let mut next = rig.read(&key("b"), STATE);
    rig.table.not_cut(&late);
    assert_eq!((refusal(&mut next), rig.ask()), (None, None));
}

#[test]
fn an_edge_fetches_an_owners_state_over_a_lane_once_its_feed_follows_that_owner() {
    let (mut rig, keys) = (Rig::new(true), KeyRange::prefix(b"pods/"));
    let (definition, part) = ("".into(), Part::Owner("n1".into()));
    let filter = Some(Filter { definition, part });
    let mut reader = rig.read(&Arc::new(Slice { keys, filter }), STATE);
    assert!(!rig.table.has_asks(Route::Lane));
    let first = rig.answer();
    assert!(first.follows && !first.with_state && refusal(&mut reader).is_none());
    assert!(!rig.table.has_asks(Route::Feed));
    let second = rig.answer();
    assert!(!second.follows && second.with_state);
    assert_eq!(second.since, Some(Revision(HEAD)));
    assert_eq!(refusal(&mut reader), Some(None));
}

#[test]
fn slices_that_were_read_once_leave_an_edge_room_for_others() {
    let mut rig = Rig::new(true);
    let mut watcher = rig.read(&key("watched"), STATE);
    let watched = rig.answer();
    let _membership = watcher.try_recv().unwrap().unwrap().membership;
    rig.table.tick(50 * ENTRY_BYTES);
    for number in 0..1000 {
        let mut reader = rig.read(&key(&format!("absent-{number}")), STATE);
        assert_eq!(refusal(&mut reader), None, "read {number}");
        rig.answer();
        assert_eq!(refusal(&mut reader), Some(None));
    }
    let left = rig.table.take_leaves();
    assert!(left.len() > 900 && !left.contains(&watched.id));
    assert_eq!(left.len() + rig.table.followed().len(), 1001);
}

#[test]
fn a_slice_that_the_feed_cannot_follow_is_refused_to_those_who_want_its_state() {
    let (mut rig, keys) = (Rig::new(true), KeyRange::prefix(b"pods/"));
    let (definition, part) = ("".into(), Part::Owner("n1".into()));
    let filter = Some(Filter { definition, part });
    let mut reader = rig.read(&Arc::new(Slice { keys, filter }), STATE);
    for _ in 0..2 {
        let ask = rig.ask().unwrap();
        rig.table.too_large(&ask);
    }
    assert_eq!(refusal(&mut reader), Some(Some(Refusal::NeedsCopy)));
    assert_eq!(rig.ask(), None);
}

#[test]
fn a_resume_goes_before_a_state_and_neither_waits_behind_a_wide_slice() {
    let mut rig = Rig::new(false);
    let keys = KeyRange::prefix(b"/registry/pods/a/");
    let namespace = Arc::new(Slice { keys, filter: None });
    let reads = [
        (namespace, STATE),
        (key("listed"), STATE),
        (key("resumed"), past(90)),
    ];
    let _readers = reads.each_ref().map(|(slice, want)| rig.read(slice, *want));
    let mut next = |route| Some(rig.table.take_ask(route, Probed::default())?.slice);
    let taken = [Route::Lane, Route::Lane, Route::Lane, Route::WideLane].map(&mut next);
    let slice = |nth: usize| Some(reads[nth].0.clone());
    assert_eq!(taken, [slice(2), slice(1), None, slice(0)]);
}

#[test]
fn a_few_asks_find_exactly_the_readers_whose_pasts_are_too_large() {
    for is_edge in [false, true] {
        let (mut rig, slice, mut asks) = (Rig::new(is_edge), key("a"), 0);
        let mut readers = Vec::from_iter((1..=64).map(|after| rig.read(&slice, past(after))));
        while let Some(ask) = rig.ask() {
            asks += 1;
            if ask.want.after <= Some(Revision(10)) {
                rig.table.too_large(&ask);
            } else {
                rig.table.put_back(&ask);
                rig.answer();
            }
        }
        for (after, reader) in (1..).zip(&mut readers) {
            let expected = (after <= 10).then_some(Refusal::NeedsCopy);
            assert_eq!(refusal(reader), Some(expected), "after {after}");
        }
        assert!(asks <= 8, "{asks} asks");
    }
}

#[test]
fn a_slice_that_arrives_on_another_thread_takes_no_readers_room() {
    let mut rig = Rig::new(true);
    rig.table.tick(50 * ENTRY_BYTES);
    let (meter, is_done) = (rig.table.meter(), AtomicBool::new(false));
    let refused = std::thread::scope(|scope| {
        // A stream counts a slice's memory before it takes the table's lock.
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                meter.fetch_add(5 * ENTRY_BYTES, Relaxed);
                meter.fetch_sub(5 * ENTRY_BYTES, Relaxed);
            }
        });
        let refused = (0..20_000).find(|number| {
            let mut reader = rig.read(&key(&format!("absent-{number}")), STATE);
            let is_refused = refusal(&mut reader).is_some();
            (!is_refused).then(|| rig.answer()).is_none()
        });
        is_done.store(true, Relaxed);
        refused
    });
    assert_eq!(refused, None);
}
