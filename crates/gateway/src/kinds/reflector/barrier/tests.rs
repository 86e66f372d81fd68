use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;

/// An etcd in which some revisions change our kind, and watches of it that lag by any amount.
struct Model {
    revision: i64,
    changes: Vec<i64>,
    random: SmallRng,
}

impl Model {
    /// The next thing that a watch at `position` gets, and whether that is a change or a bookmark.
    fn next_after(&mut self, position: i64) -> (i64, bool) {
        let server_has = self.random.random_range(position..=self.revision);
        let next = self.changes.iter().find(|it| **it > position);
        (next.filter(|it| **it <= server_has)).map_or((server_has, false), |it| (*it, true))
    }

    fn pick(&mut self, count: usize) -> usize {
        self.random.random_range(0..count)
    }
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
        let (mut barrier, mut long_watch, mut given) = (Barrier::new(10), 10, Vec::new());
        let (mut reads, mut short_watches) = (Vec::new(), vec![10]);
        let (mut asked, mut answered) = (Vec::new(), Vec::new());
        for _ in 0..400 {
            match model.pick(9) {
                0 => {
                    model.revision += 1;
                    if model.random.random_bool(share_of_writes) {
                        model.changes.push(model.revision);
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
                5 if model.pick(4) == 0 => long_watch = barrier.position(),
                5 => {
                    let is_change;
                    (long_watch, is_change) = model.next_after(long_watch);
                    given.extend(is_change.then_some(long_watch));
                    barrier.deliver(long_watch);
                }
                6 if model.pick(8) == 0 => short_watches.push(barrier.position()),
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
            let due = model.changes.iter().filter(|it| **it <= barrier.position());
            assert!(due.eq(&given), "seed {seed}");
            for (_, revision) in reads.extract_if(.., |it| barrier.has_passed(it.0)) {
                assert!(barrier.position() >= revision, "seed {seed}");
                passed += 1;
            }
        }
        assert!(!barrier.has_gone_back(), "seed {seed}");
    }
    assert!(passed > 10_000, "only {passed} reads passed");
}

#[test]
fn a_bookmark_on_another_watch_counts_only_once_the_long_one_has_brought_the_change_before_it() {
    let mut barrier = Barrier::new(10);
    let (read, probe) = (barrier.arrive(), barrier.send_probe());
    barrier.take_answer(probe, 20);
    barrier.note_change(15);
    barrier.note_quiet(15, 20);
    assert!(barrier.is_behind() && !barrier.has_passed(read));
    barrier.deliver(15);
    assert!(!barrier.is_behind() && barrier.has_passed(read));
}

#[test]
fn nothing_passes_once_the_store_has_gone_back() {
    let mut barrier = Barrier::new(10);
    let (read, probe) = (barrier.arrive(), barrier.send_probe());
    barrier.take_answer(probe, 9);
    assert!(barrier.has_gone_back() && !barrier.has_passed(read));
}

#[test]
fn the_long_watch_is_stranded_once_a_read_has_failed_at_a_position_that_servers_refuse() {
    let mut barrier = Barrier::new(10);
    barrier.note_failed_read();
    barrier.note_refusal(10);
    assert!(!barrier.take_stranding());
    barrier.note_failed_read();
    assert!(barrier.take_stranding() && !barrier.take_stranding());
    barrier.deliver(11);
    barrier.note_failed_read();
    assert!(!barrier.take_stranding());
}
