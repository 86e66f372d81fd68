use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;

/// An etcd in which some revisions change one or more objects of our kind, and watches of it that lag by any amount.
struct Model {
    revision: i64,
    changes: Vec<Mark>,
    random: SmallRng,
}

impl Model {
    /// The next thing that a watch at `position` gets, and whether that is a change or a bookmark.
    fn next_after(&mut self, position: Mark) -> (Mark, bool) {
        let server_has = self.random.random_range(position.revision..=self.revision);
        let next = self.changes.iter().find(|it| **it > position);
        match next.filter(|it| it.revision <= server_has) {
            // Between two changes of one revision.
            Some(next) if next.revision == position.revision && self.random.random_bool(0.3) => {
                (position.after_bookmark(next.revision), false)
            }
            Some(next) => (position.after_change(next.revision), true),
            None => (position.after_bookmark(server_has), false),
        }
    }

    fn pick(&mut self, count: usize) -> usize {
        self.random.random_range(0..count)
    }
}

fn listed_at(start: i64) -> Barrier {
    let mut barrier = Barrier::new(start);
    barrier.open_watch();
    barrier.clear(barrier.doubt().unwrap(), start);
    barrier
}

#[test]
fn no_read_passes_before_the_cache_has_every_change_from_before_its_arrival() {
    let mut passed = 0;
    for seed in 0..500 {
        let mut model = Model {
            revision: 10,
            changes: Vec::new(),
            random: SmallRng::seed_from_u64(seed),
        };
        let share_of_writes = [0.0, 0.05, 0.5, 1.0][seed as usize % 4];
        let (mut barrier, mut long_watch, mut given) = (listed_at(10), Mark::whole(10), Vec::new());
        let (mut reads, mut short_watches) = (Vec::new(), vec![long_watch]);
        let (mut asked, mut answered) = (Vec::new(), Vec::new());
        for _ in 0..400 {
            match model.pick(9) {
                0 => {
                    model.revision += 1;
                    if model.random.random_bool(share_of_writes) {
                        let mut mark = Mark::whole(0);
                        for _ in 0..=model.pick(3) / 2 {
                            mark = mark.after_change(model.revision);
                            model.changes.push(mark);
                        }
                    }
                }
                1 => reads.push((barrier.arrive(), model.revision)),
                2 => asked.push(barrier.send_probe()),
                3 if !asked.is_empty() => {
                    answered.push((asked.remove(model.pick(asked.len())), model.revision));
                }
                4 if !answered.is_empty() => {
                    let (probe, revision) = answered.remove(model.pick(answered.len()));
                    barrier.take_answer(probe, revision);
                }
                5 if model.pick(4) == 0 => long_watch = barrier.position,
                5 => {
                    let is_change;
                    (long_watch, is_change) = model.next_after(long_watch);
                    given.extend(is_change.then_some(long_watch));
                    barrier.deliver(long_watch);
                }
                6 if model.pick(8) == 0 => short_watches.push(Mark::whole(barrier.last_whole())),
                _ => {
                    let index = model.pick(short_watches.len());
                    let (after, is_change) = (short_watches[index], &mut false);
                    (short_watches[index], *is_change) = model.next_after(after);
                    match is_change {
                        true => barrier.note_change(short_watches[index]),
                        false => barrier.note_quiet(after, short_watches[index]),
                    }
                }
            }
            let is_listed = |it: &&Mark| Some(it.revision) <= barrier.listable();
            let due = model.changes.iter().filter(is_listed);
            assert!(due.eq(given.iter().filter(is_listed)), "seed {seed}");
            assert!(model.changes.starts_with(&given), "seed {seed}");
            for (_, revision) in reads.extract_if(.., |it| barrier.has_passed(it.0)) {
                assert!(barrier.listable() >= Some(revision), "seed {seed}");
                passed += 1;
            }
        }
        assert!(!barrier.has_gone_back(), "seed {seed}");
    }
    assert!(passed > 10_000, "only {passed} reads passed");
}

#[test]
fn a_bookmark_on_another_watch_counts_only_once_the_long_one_has_brought_the_change_before_it() {
    let mut barrier = listed_at(10);
    let (read, probe) = (barrier.arrive(), barrier.send_probe());
    barrier.take_answer(probe, 20);
    let change = Mark::whole(10).after_change(15);
    barrier.note_change(change);
    barrier.note_quiet(change, Mark::whole(20));
    assert!(barrier.is_behind() && !barrier.has_passed(read));
    barrier.deliver(change);
    assert!(!barrier.is_behind() && barrier.has_passed(read));
}

#[test]
fn nothing_passes_once_the_store_has_gone_back() {
    let mut barrier = listed_at(10);
    let (read, probe) = (barrier.arrive(), barrier.send_probe());
    barrier.take_answer(probe, 9);
    assert!(barrier.has_gone_back() && !barrier.has_passed(read));
}

#[test]
fn the_long_watch_is_stranded_once_a_read_has_failed_at_a_position_that_servers_refuse() {
    let mut barrier = listed_at(10);
    let read = barrier.arrive();
    barrier.note_failed_read(read);
    barrier.note_refusal(10);
    assert!(!barrier.take_stranding());
    barrier.note_failed_read(read);
    assert!(barrier.take_stranding() && !barrier.take_stranding());
    barrier.deliver(Mark::whole(11));
    barrier.note_failed_read(read);
    assert!(!barrier.take_stranding());
}

#[test]
fn a_list_clears_only_the_doubts_from_before_it_began() {
    let mut barrier = listed_at(10);
    barrier.enter(1);
    let doubt = barrier.doubt().unwrap();
    barrier.lose_watch();
    barrier.open_watch();
    barrier.clear(doubt, 10);
    assert_eq!(barrier.listable(), None);
    barrier.clear(barrier.doubt().unwrap(), 10);
    barrier.enter(1);
    assert_eq!(barrier.listable(), Some(10));
}

#[test]
fn a_list_that_may_lack_a_part_of_its_revision_vouches_for_no_later_one() {
    let mut barrier = Barrier::new(10);
    let doubt = barrier.open_watch();
    barrier.clear_for_now(doubt, 10);
    assert_eq!((barrier.listable(), barrier.doubt()), (Some(10), None));
    barrier.note_quiet(Mark::whole(10), Mark::whole(11));
    assert_eq!((barrier.listable(), barrier.doubt()), (None, Some(doubt)));
    barrier.clear(doubt, 10);
    assert_eq!(barrier.listable(), Some(11));
}

#[test]
fn a_read_that_has_waited_only_for_a_list_moves_no_watch() {
    let mut barrier = listed_at(10);
    barrier.raise_doubt();
    let read = barrier.arrive();
    for revision in [10, 11] {
        let probe = barrier.send_probe();
        barrier.take_answer(probe, revision);
    }
    barrier.note_change(Mark::whole(10).after_change(11));
    barrier.note_failed_read(read);
    assert!(!barrier.has_passed(read) && !barrier.take_lag());
}

#[test]
fn a_store_that_stands_still_needs_a_bookmark_after_the_same_changes() {
    let (mut barrier, first) = (listed_at(10), Mark::whole(10).after_change(11));
    let (read, probe, second) = (
        barrier.arrive(),
        barrier.send_probe(),
        first.after_change(11),
    );
    barrier.take_answer(probe, 11);
    barrier.deliver(first);
    barrier.note_quiet(second, second);
    barrier.believe_bookmark();
    assert!(barrier.stands_still(read) && !barrier.has_passed(read));
    barrier.deliver(second);
    barrier.believe_bookmark();
    assert!(barrier.has_passed(read));
}

#[test]
fn a_store_that_stands_still_is_listed_if_no_bookmark_comes() {
    let (mut barrier, first) = (listed_at(10), Mark::whole(10).after_change(11));
    let (read, probe) = (barrier.arrive(), barrier.send_probe());
    barrier.take_answer(probe, 11);
    barrier.deliver(first);
    barrier.note_wait(read, STANDSTILL);
    assert_eq!(barrier.doubt(), None, "a bookmark may still come");

    let second = first.after_change(11);
    barrier.note_change(second);
    barrier.note_wait(read, BOOKMARK_OVERDUE);
    assert_eq!(barrier.doubt(), None, "a list is known to differ");

    barrier.deliver(second);
    barrier.note_wait(read, BOOKMARK_OVERDUE);
    let doubt = barrier.doubt().expect("a list is due");
    barrier.note_wait(read, BOOKMARK_OVERDUE * 2);
    assert!(!barrier.has_passed(read));
    barrier.clear(doubt, 11);
    assert!(barrier.has_passed(read));
}

#[test]
fn a_watch_may_have_opened_in_any_revision_up_to_the_first_probe_after_it() {
    let mut barrier = listed_at(10);
    barrier.note_opened_by(10);
    barrier.lose_watch();
    barrier.open_watch();
    assert!(barrier.may_have_opened_in(12), "no probe has ruled it out");
    barrier.note_opened_by(11);
    barrier.note_opened_by(12);
    assert!(barrier.may_have_opened_in(11) && !barrier.may_have_opened_in(12));
}
