//! A model of a fleet behind a balancer, in steps of a second.

use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;

const MINUTES: u64 = 25;
/// When the first fault may begin, in seconds. The caches have been steady for a while by then.
const FAULT: u64 = 60;

#[derive(Clone, Copy, Debug)]
enum Balancer {
    Random,
    FewestConnections,
}

struct Node {
    cache: Option<usize>,
    began: Instant,
    share: f32,
    /// When its watches end in any case.
    routine: Instant,
}

#[derive(Debug)]
struct Outcome {
    /// For each minute, how often rebalancing moved the average node.
    moves: Vec<f32>,
    /// At the end of each minute, the fullest cache's nodes as a multiple of a fair share.
    fullest: Vec<f32>,
}

/// Each of the caches is down during its range of seconds.
fn run(
    nodes: usize,
    watches: usize,
    outages: &[Range<u64>],
    balancer: Balancer,
    seed: u64,
) -> Outcome {
    let (mut random, start) = (SmallRng::seed_from_u64(seed), Instant::now());
    let mut caches = Vec::from_iter(outages.iter().map(|_| Surges::default()));
    let mut fleet = Vec::from_iter((0..nodes).map(|_| Node {
        cache: None,
        began: start,
        share: 1.0,
        routine: start,
    }));
    let (mut held, mut connection) = (vec![0; caches.len()], 0);
    let (mut moves, mut fullest) = (vec![0.0; MINUTES as usize], vec![0.0; MINUTES as usize]);
    for second in 0..MINUTES * 60 {
        let (now, minute) = (start + Duration::from_secs(second), second as usize / 60);
        let up = Vec::from_iter((0..caches.len()).filter(|&n| !outages[n].contains(&second)));
        for node in &mut fleet {
            if let Some(cache) = node.cache {
                let round = caches[cache].round(now);
                let is_moved = round.is_some_and(|it| it.is_over_for(node.began, node.share, now));
                if !is_moved && now < node.routine && up.contains(&cache) {
                    continue;
                }
                moves[minute] += f32::from(is_moved) / nodes as f32;
                (held[cache], node.cache) = (held[cache] - 1, None);
            }
            // Clients come back over a few seconds.
            if up.is_empty() || random.random_bool(0.3) {
                continue;
            }
            let cache = match balancer {
                Balancer::Random => up[random.random_range(0..up.len())],
                Balancer::FewestConnections => *up.iter().min_by_key(|&&n| held[n]).unwrap(),
            };
            *node = Node {
                cache: Some(cache),
                began: now,
                share: random.random_range(0.5..1.0),
                routine: now + Duration::from_secs(random.random_range(300..600)),
            };
            (held[cache], connection) = (held[cache] + 1, connection + 1);
            // In the beginning the nodes list.
            if second >= FAULT {
                (0..watches).for_each(|_| caches[cache].note_resume(connection));
            }
        }
        for (n, cache) in caches.iter_mut().enumerate() {
            match up.contains(&n) {
                true => cache.tick(now, held[n] * watches),
                false => *cache = Surges::default(),
            }
        }
        fullest[minute] = (held.iter().max().unwrap() * held.len()) as f32 / nodes as f32;
    }
    Outcome { moves, fullest }
}

/// Checks `holds` for fleets of these sizes, with both balancers and several seeds.
fn check(sizes: &[usize], outages: &[Range<u64>], holds: impl Fn(&Outcome) -> bool) {
    for &nodes in sizes {
        for balancer in [Balancer::Random, Balancer::FewestConnections] {
            for (seed, watches) in [(1, 1), (2, 18), (3, 60)] {
                let outcome = run(nodes, watches, outages, balancer, seed);
                assert!(
                    holds(&outcome),
                    "{nodes} nodes, {balancer:?}, seed {seed}: {outcome:.2?}"
                );
            }
        }
    }
}

fn moves(outcome: &Outcome, minutes: Range<usize>) -> f32 {
    outcome.moves[minutes].iter().sum()
}

const NEVER: Range<u64> = 0..0;
const ONE_OUTAGE: [Range<u64>; 3] = [FAULT..FAULT + 60, NEVER, NEVER];
const ALL_RESTART: [Range<u64>; 3] = [FAULT..FAULT + 2, FAULT..FAULT + 2, FAULT..FAULT + 9];
const ROLLING: [Range<u64>; 3] = [
    FAULT..FAULT + 5,
    FAULT + 30..FAULT + 35,
    FAULT + 60..FAULT + 65,
];

#[test]
fn a_few_nodes_are_never_moved() {
    for outages in [ONE_OUTAGE, ALL_RESTART, ROLLING] {
        check(&[1, 5, 40], &outages, |outcome| {
            moves(outcome, 0..25) == 0.0
        });
    }
}

#[test]
fn a_fleet_of_any_size_comes_to_rest() {
    let gone_for_good = [FAULT..u64::MAX, NEVER, NEVER];
    for outages in [ONE_OUTAGE, ALL_RESTART, ROLLING, gone_for_good] {
        check(&[150, 400, 1500], &outages, |outcome| {
            moves(outcome, 0..14) < 12.0 && moves(outcome, 14..25) == 0.0
        });
    }
}

#[test]
fn a_cache_that_returns_has_its_share_within_two_minutes() {
    check(&[600, 1500], &ONE_OUTAGE, |outcome| {
        outcome.fullest[1] > 1.4 && outcome.fullest[3..].iter().all(|&it| it < 1.25)
    });
}

#[test]
fn a_fleet_that_returns_is_left_to_recover_and_then_evened_out() {
    check(&[600, 1500], &ALL_RESTART, |outcome| {
        moves(outcome, 0..2) == 0.0 && outcome.fullest[4] < 1.25
    });
}

#[test]
fn a_rolling_restart_leaves_no_cache_empty() {
    check(&[600, 1500], &ROLLING, |outcome| outcome.fullest[3] < 1.4);
}

/// One cache, whose watchers have a connection each.
struct OneCache(Surges, Instant);

impl OneCache {
    fn new() -> Self {
        Self(Surges::default(), Instant::now())
    }

    /// Each of `seconds` brings `resumes` and ends with `watchers`. Gives the round's length in seconds.
    fn pass(&mut self, seconds: u64, resumes: u64, watchers: usize) -> Option<u64> {
        for _ in 0..seconds {
            self.1 += Duration::from_secs(1);
            (0..resumes).for_each(|connection| self.0.note_resume(connection));
            self.0.tick(self.1, watchers);
        }
        Some(self.0.round(self.1)?.length.as_secs())
    }
}

#[test]
fn neither_new_clients_nor_routine_reconnects_are_a_surge() {
    let mut cache = OneCache::new();
    assert_eq!(cache.pass(60, 0, 3000), None);
    for second in 0..1000 {
        let resumes = if second < 60 { 0 } else { 400 };
        assert_eq!(cache.pass(1, resumes, 4450 + second % 2 * 100), None);
    }
}

#[test]
fn a_surge_after_a_fleets_return_starts_rounds_that_grow_longer_until_it_has_left() {
    let mut cache = OneCache::new();
    cache.pass(1, 3000, 3000);
    assert_eq!(cache.pass(SURGE_SECONDS as u64, 0, 3000), Some(180));
    assert_eq!(cache.pass(60, 0, 3000), Some(180));
    assert_eq!(cache.pass(1, 1500, 4500), Some(20));
    assert_eq!(cache.pass(200, 120, 4500), Some(100));
    assert_eq!(cache.pass(1, 0, 3100), None);
}
