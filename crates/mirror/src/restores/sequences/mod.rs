//! The judge against every short sequence of an operator's steps and of faults.
//!
//! No cache may serve revisions that it knows to be lost. No alarm may come while etcd keeps its history, and
//! none may outlast an acceptance or a documented restore. `STEPS=6` searches further.

mod model;

use self::model::Step::{self, *};
use self::model::World;

const STEPS: [Step; 16] = [
    CopyDisk,
    PutCopyBack,
    RestoreWithoutBump,
    RestoreAsDocumented,
    Undo,
    Refound,
    RefoundWithOtherId,
    RestartEtcd,
    Compact,
    Accept,
    Pause(0),
    Pause(1),
    Stop(0),
    Stop(1),
    RestartWithoutWitness(0),
    RestartWithoutWitness(1),
];
const DEFAULT_LENGTH: usize = 5;

#[derive(Default)]
struct Search {
    taken: Vec<Step>,
    sequences: usize,
    failures: Vec<(Vec<Step>, &'static str)>,
}

impl Search {
    fn take(&mut self, world: &World, step: Step, left: usize) {
        let mut world = world.clone();
        self.taken.push(step);
        self.sequences += 1;
        match world.take(step) {
            Err(why) => self.failures.push((self.taken.clone(), why)),
            Ok(()) if left > 0 => self.go_on(&world, left),
            // The caches that are away return, so that each sequence is judged by all.
            Ok(()) => {
                if let Some(away) = (0..2).find(|it| !world.allows(Stop(*it))) {
                    self.take(&world, Pause(away), 0);
                }
            }
        }
        self.taken.pop();
    }

    fn go_on(&mut self, world: &World, left: usize) {
        for step in STEPS.into_iter().filter(|it| world.allows(*it)) {
            self.take(world, step, left - 1);
        }
    }
}

fn check_all_after(beginning: &[Step], has_metrics: bool) {
    let mut world = World::new(has_metrics);
    beginning.iter().for_each(|it| world.take(*it).unwrap());
    let length = std::env::var("STEPS").map_or(DEFAULT_LENGTH, |it| it.parse().unwrap());
    let mut search = Search::default();
    search.go_on(&world, length);
    let Search {
        sequences,
        mut failures,
        ..
    } = search;
    failures.sort_by_key(|it| it.0.len());
    let shortest = failures
        .iter()
        .take(20)
        .map(|(steps, why)| format!("\n{steps:?}: {why}"));
    let shortest = String::from_iter(shortest);
    assert!(
        failures.is_empty(),
        "after {beginning:?}, {} of {sequences} fail:{shortest}",
        failures.len()
    );
    println!("{sequences} sequences");
}

#[test]
fn from_a_sound_etcd() {
    check_all_after(&[], true);
}

#[test]
fn from_an_acceptance_that_the_backup_lacks_where_etcd_shows_no_metrics() {
    check_all_after(&[Accept], false);
}

#[test]
fn from_an_acceptance_that_one_cache_has_missed() {
    check_all_after(&[Pause(0), Accept], true);
}

#[test]
fn from_a_rollback_that_one_cache_has_missed() {
    check_all_after(&[Stop(0), PutCopyBack], true);
}

#[test]
fn from_an_alarm_with_both_caches_away() {
    check_all_after(&[RestoreWithoutBump, Pause(0), Stop(1)], true);
}
