//! A fleet behind a balancer, in simulated time. Work is a fluid, and each test runs on several seeds.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tidemark_load::{Advice, Cause, Load, Peers, Pressure, Shedder};

const STEPS_PER_SECOND: usize = 10;
const STEP: Duration = Duration::from_millis(100);
/// How old the peers' reports, and what the balancer knows, are.
const REPORT_STEPS: usize = 7;
const CLIENTS: usize = 6000;
/// A move costs the next cache as much as serving the client for this many seconds.
const HANDSHAKE: f64 = 1.0;
/// Clients time out, so no queue grows beyond this.
const LONGEST_DELAY: f64 = 30.0;
const GOAL: f64 = 0.25;
/// A stopping cache gives notice, and then sends its clients away.
const NOTICE_STEPS: usize = 10;
const HANDOVER_STEPS: usize = 50;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Balancer {
    WeightedRandom,
    WeightedLeastConnections,
    LeastConnectionsAmongReady,
    RandomAmongReady,
    /// A client always comes back to the same cache.
    Sticky,
    /// Each cache has a balancer of its own, which holds its clients while it is not ready.
    OneForEach,
}

const HEEDING: [Balancer; 4] = [
    Balancer::WeightedRandom,
    Balancer::WeightedLeastConnections,
    Balancer::LeastConnectionsAmongReady,
    Balancer::RandomAmongReady,
];

#[derive(Clone, Copy, Debug)]
enum Health {
    Well,
    /// It has this share of its processor.
    Slow(f64),
    /// It has this share of its link.
    Thin(f64),
    /// Its link loses packets, which shows only while it has clients.
    Lossy,
    /// Its feed is late, whether it has clients or not.
    Lagging,
    /// The same, by a fifth of a second.
    SlightlyLate,
    /// Its process stands still for most of the time, which shows whether it has clients or not.
    Stuttering,
    /// It has been told to stop, and does so in this many steps.
    Stopping(usize),
    Dead,
}

struct Cache {
    health: Health,
    shedder: Shedder,
    connections: usize,
    /// Its hard limit on those.
    seats: f64,
    /// In seconds of one client.
    backlog: f64,
    waiting_dials: usize,
    has_other_member: bool,
    past: VecDeque<Advice>,
    /// The clients that have come in this second.
    arrivals: usize,
}

struct Fleet {
    caches: Vec<Cache>,
    balancer: Balancer,
    /// How many clients a healthy cache can carry.
    capacity: f64,
    is_shedding: bool,
    random: SmallRng,
    now: Instant,
    /// The clients that dial in the next step, each with the cache that it left.
    dialing: Vec<usize>,
}

#[derive(Default, Debug)]
struct Outcome {
    moved: usize,
    /// The part of all clients' time in which they were later than the goal.
    late: f64,
    mean_delay: f64,
    /// The most that came to one cache in a second, and the most that one had.
    most_arrivals: usize,
    most_connections: usize,
}

fn fleets(balancers: &[Balancer], caches: usize, utilization: f64) -> Vec<Fleet> {
    let now = Instant::now();
    let fleet = |(balancer, seed)| Fleet {
        caches: Vec::from_iter((0..caches).map(|number| Cache {
            health: Health::Well,
            shedder: Shedder::new(now, number as u64),
            connections: CLIENTS / caches,
            seats: f64::INFINITY,
            backlog: 0.0,
            waiting_dials: 0,
            has_other_member: false,
            past: VecDeque::new(),
            arrivals: 0,
        })),
        balancer,
        capacity: (CLIENTS / caches) as f64 / utilization,
        is_shedding: true,
        random: SmallRng::seed_from_u64(seed),
        now,
        dialing: Vec::new(),
    };
    let seeds = std::env::var("MODEL_SEEDS").map_or(3, |it| it.parse().unwrap());
    let seeded = |balancer: &Balancer| (0..seeds).map(|seed| (*balancer, seed)).collect::<Vec<_>>();
    let mut fleets = Vec::from_iter(balancers.iter().flat_map(seeded).map(fleet));
    fleets.iter_mut().for_each(|fleet| _ = fleet.run(10));
    fleets
}

impl Cache {
    fn heard(&self) -> Option<&Advice> {
        let is_alive = !matches!(self.health, Health::Dead);
        self.past.front().filter(|_| is_alive)
    }

    fn work(&mut self, capacity: f64, random: &mut SmallRng) -> Load {
        let speed = match self.health {
            Health::Slow(share) => share,
            Health::Stuttering => 0.1,
            _ => 1.0,
        };
        let processor = capacity * speed;
        let capacity = match self.health {
            Health::Slow(share) | Health::Thin(share) => capacity * share,
            _ => capacity,
        };
        let offered = self.connections as f64 * random.random_range(0.8..1.2);
        let done = capacity.min(offered + self.backlog * STEPS_PER_SECOND as f64);
        self.backlog += (offered - done) / STEPS_PER_SECOND as f64;
        self.backlog = self.backlog.clamp(0.0, LONGEST_DELAY * capacity);
        let waiting = self.backlog / capacity;
        let [feed, queue, link] = match self.health {
            Health::Thin(_) => [0.0, 0.0, waiting],
            Health::Lossy if self.connections > 0 => [0.0, waiting, 10.0],
            Health::Lagging => [5.0, waiting, 0.0],
            Health::SlightlyLate => [0.2, waiting, 0.0],
            Health::Stuttering => [0.0, waiting + 0.7, 0.0],
            _ => [0.0, waiting, 0.0],
        };
        let is_stopping = matches!(self.health, Health::Stopping(_));
        let mut measure =
            |it: f64| Duration::from_secs_f64((it + 0.005) * random.random_range(0.9..1.1));
        Load {
            pressure: Pressure {
                feed_lag: measure(feed),
                queue_delay: measure(queue),
                link_delay: measure(link),
            },
            utilization: done / processor,
            fullness: self.connections as f64 / self.seats,
            speed,
            has_other_member: self.has_other_member,
            waiting_watches: 0,
            weight_requests: 0,
            waiting_dials: self.waiting_dials,
            connections: self.connections,
            is_ready: !is_stopping,
            is_starting_over: false,
            is_stopping,
        }
    }
}

impl Fleet {
    fn dial(&mut self, left: usize) {
        let open = (0..self.caches.len()).filter_map(|number| {
            let cache = &self.caches[number];
            let advice = cache.heard().filter(|it| it.report.is_ready)?;
            let weight = match self.balancer {
                Balancer::WeightedRandom | Balancer::WeightedLeastConnections
                    if advice.report.weight > 0.0 =>
                {
                    advice.weight_for_balancer.max(0.01)
                }
                _ => f64::from(u8::from(advice.wants_clients)),
            };
            (weight > 0.0).then(|| (number, (cache.connections + 1) as f64 / weight, weight))
        });
        let open = Vec::from_iter(open);
        let chosen = match self.balancer {
            Balancer::Sticky => left,
            Balancer::OneForEach if open.iter().any(|it| it.0 == left) => left,
            Balancer::OneForEach => return self.dialing.push(left),
            _ if open.is_empty() => return self.dialing.push(left),
            Balancer::WeightedRandom => {
                open.choose_weighted(&mut self.random, |it| it.2).unwrap().0
            }
            Balancer::RandomAmongReady => open[self.random.random_range(..open.len())].0,
            _ => open.iter().min_by(|a, b| a.1.total_cmp(&b.1)).unwrap().0,
        };
        self.caches[chosen].connections += 1;
        self.caches[chosen].arrivals += 1;
        self.caches[chosen].backlog += HANDSHAKE;
    }

    fn run(&mut self, seconds: usize) -> Outcome {
        let (mut outcome, steps) = (Outcome::default(), seconds * STEPS_PER_SECOND);
        for step in 0..steps {
            self.now += STEP;
            for left in std::mem::take(&mut self.dialing) {
                self.dial(left);
            }
            let part = |clients: usize| clients as f64 / (CLIENTS * steps) as f64;
            outcome.late += part(self.dialing.len());
            let heard = Vec::from_iter(self.caches.iter().map(|it| Some(it.heard()?.report)));
            for (number, cache) in self.caches.iter_mut().enumerate() {
                outcome.most_connections = outcome.most_connections.max(cache.connections);
                outcome.most_arrivals = outcome.most_arrivals.max(cache.arrivals);
                if step % STEPS_PER_SECOND == 0 {
                    cache.arrivals = 0;
                }
                if let Health::Stopping(left @ 1..) = &mut cache.health {
                    let leaving = usize::from(*left <= HANDOVER_STEPS) * cache.connections / *left;
                    self.dialing.extend(vec![number; leaving]);
                    cache.connections -= leaving;
                    *left -= 1;
                }
                if let Health::Dead | Health::Stopping(0) = cache.health {
                    if let Health::Stopping(_) = cache.health {
                        cache.health = Health::Well;
                    }
                    self.dialing
                        .extend(vec![number; std::mem::take(&mut cache.connections)]);
                    (cache.shedder, cache.backlog) =
                        (Shedder::new(self.now, self.random.random()), 0.0);
                    cache.past.clear();
                    continue;
                }
                let load = cache.work(self.capacity, &mut self.random);
                let delay = load.pressure.delay().as_secs_f64();
                outcome.late += part(if delay > GOAL { cache.connections } else { 0 });
                outcome.mean_delay += part(cache.connections) * delay;
                let mut peers = heard.clone();
                peers.remove(number);
                let peers = Peers {
                    as_of: self.now - STEP * REPORT_STEPS as u32,
                    reports: peers
                        .into_iter()
                        .flatten()
                        .filter(|_| self.is_shedding)
                        .collect(),
                };
                let advice = cache.shedder.step(self.now, &load, &peers);
                cache.connections -= advice.connections_to_move;
                outcome.moved += advice.connections_to_move;
                self.dialing
                    .extend(vec![number; advice.connections_to_move]);
                cache.past.push_back(advice);
                if cache.past.len() > REPORT_STEPS {
                    cache.past.pop_front();
                }
            }
        }
        eprintln!(
            "{:?}, {seconds} s: {outcome:?}, {:?}",
            self.balancer,
            self.connections()
        );
        outcome
    }

    fn set(&mut self, caches: Range<usize>, health: Health) {
        (self.caches[caches].iter_mut()).for_each(|cache| cache.health = health);
    }

    fn connections(&self) -> Vec<usize> {
        Vec::from_iter(self.caches.iter().map(|cache| cache.connections))
    }

    #[track_caller]
    fn assert_even_and_at_rest(&mut self) {
        let fair = CLIENTS / self.caches.len();
        let most = self.connections().into_iter().max().unwrap();
        assert!(most <= fair * 9 / 8, "{:?}", self.connections());
        assert_eq!(self.run(600).moved, 0);
    }
}

const SICKNESSES: [(Health, Cause); 5] = [
    (Health::Slow(0.25), Cause::Queue),
    (Health::Slow(0.05), Cause::Queue),
    (Health::Thin(0.1), Cause::Link),
    (Health::Lossy, Cause::Link),
    (Health::Lagging, Cause::Feed),
];

#[test]
fn ten_seconds_into_a_sickness_the_fleets_p99_is_well_and_the_cause_is_named() {
    for (health, cause) in SICKNESSES {
        eprintln!("{health:?}");
        for mut fleet in [3, 24]
            .into_iter()
            .flat_map(|caches| fleets(&HEEDING, caches, 0.4))
        {
            fleet.set(0..1, health);
            fleet.run(10);
            assert_eq!(fleet.caches[0].heard().unwrap().sickness, Some(cause));
            assert!(fleet.run(15).late < 0.01);
            // Its tries for more clients become rare.
            assert!(fleet.run(900).late < 0.01);
            assert!(fleet.run(900).moved < CLIENTS);
        }
    }
}

#[test]
fn a_healed_cache_gets_its_share_back_slowly_however_long_it_was_sick() {
    for (health, _) in SICKNESSES {
        for (sick_for, back_within) in [(15, 240), (2000, 560)] {
            for mut fleet in fleets(&HEEDING, 3, 0.4) {
                fleet.set(0..1, health);
                fleet.run(sick_for);
                fleet.set(0..1, Health::Well);
                assert!(fleet.run(5).moved < CLIENTS / 10);
                let outcome = fleet.run(back_within);
                assert!(outcome.late < 0.001 && outcome.moved < CLIENTS);
                fleet.assert_even_and_at_rest();
                assert_eq!(fleet.caches[0].heard().unwrap().sickness, None);
            }
        }
    }
}

#[test]
fn a_cache_whose_feed_lagged_once_wants_clients_again_within_seconds() {
    for mut fleet in fleets(&HEEDING, 3, 0.4) {
        fleet.set(0..1, Health::Lagging);
        fleet.run(4);
        assert!(!fleet.caches[0].heard().unwrap().wants_clients);
        fleet.set(0..1, Health::Well);
        fleet.run(5);
        assert!(fleet.caches[0].heard().unwrap().wants_clients);
        assert!(fleet.run(120).late < 0.001);
    }
}

#[test]
fn a_sick_cache_gives_its_peers_no_more_clients_than_they_have_seats_for() {
    for mut fleet in fleets(&HEEDING, 3, 0.2) {
        (fleet.caches.iter_mut()).for_each(|it| it.seats = 2700.0);
        fleet.set(0..1, Health::Lagging);
        let outcome = fleet.run(120);
        assert!(
            outcome.moved > 0 && outcome.most_connections <= 2700,
            "{outcome:?}"
        );
    }
}

#[test]
fn nobody_moves_while_all_are_equally_sick_or_recover_together() {
    for (health, _) in SICKNESSES {
        for mut fleet in fleets(&HEEDING, 3, 0.4) {
            fleet.set(0..3, health);
            assert_eq!(fleet.run(120).moved, 0);
            fleet.set(0..3, Health::Well);
            assert_eq!(fleet.run(120).moved, 0);
        }
    }
}

#[test]
fn a_slow_cache_leaves_a_returning_fleet_to_the_others_at_once_unless_all_are_slow() {
    for (slow, weight) in [(0..1, 0.0), (0..2, 1.0), (0..3, 1.0)] {
        for mut fleet in fleets(&HEEDING, 3, 0.1) {
            fleet.set(slow.clone(), Health::Slow(0.25));
            assert_eq!(fleet.run(2).moved, 0);
            for connections in [0, 2000] {
                (fleet.caches.iter_mut()).for_each(|it| it.connections = connections);
                // What has begun there stays.
                assert_eq!(fleet.run(1).moved, 0);
            }
            let advice = fleet.caches[0].past.back().unwrap();
            assert_eq!(advice.report.weight, weight);
            assert_eq!(advice.is_outpaced, weight == 0.0);
        }
    }
}

#[test]
fn nobody_moves_for_the_uneven_end_of_a_storm() {
    for mut fleet in fleets(&HEEDING, 3, 0.4) {
        (fleet.caches.iter_mut()).for_each(|it| it.connections = 0);
        fleet.run(60);
        for (cache, connections) in fleet.caches.iter_mut().zip([2600, 2000, 1400]) {
            (cache.connections, cache.health) = (connections, Health::Lagging);
        }
        assert_eq!(fleet.run(5).moved, 0);
        fleet.set(1..3, Health::Well);
        assert_eq!(fleet.run(5).moved, 0);
        fleet.set(0..1, Health::Well);
        assert_eq!(fleet.run(15).moved, 0);
        fleet.run(60);
        fleet.assert_even_and_at_rest();
    }
}

/// Fleets in which a crowd has just come to every cache.
fn stormed_fleets() -> Vec<Fleet> {
    let mut fleets = fleets(&HEEDING, 3, 0.4);
    for fleet in &mut fleets {
        (fleet.caches.iter_mut()).for_each(|it| it.connections = 0);
        fleet.run(60);
        (fleet.caches.iter_mut()).for_each(|it| it.connections = CLIENTS / 3);
    }
    fleets
}

#[test]
fn the_last_to_finish_a_long_storm_keeps_its_clients_unless_it_takes_three_times_as_long() {
    for mut fleet in stormed_fleets() {
        fleet.set(0..3, Health::Lagging);
        assert_eq!(fleet.run(20).moved, 0);
        fleet.set(1..3, Health::Well);
        assert_eq!(fleet.run(3).moved, 0);
        assert!(fleet.caches[0].heard().unwrap().is_overloaded_with_peers);
        assert_eq!(fleet.run(32).moved, 0);
        assert!(!fleet.caches[0].heard().unwrap().is_overloaded_with_peers);
        assert_eq!(fleet.caches[0].heard().unwrap().sickness, None);
        fleet.run(15);
        assert!(fleet.connections()[0] < CLIENTS / 100);
    }
}

#[test]
fn a_crowd_excuses_a_sick_cache_only_for_seconds_if_its_peers_were_quick() {
    for mut fleet in stormed_fleets() {
        fleet.set(0..1, Health::Lossy);
        fleet.run(12);
        assert!(fleet.connections()[0] < CLIENTS / 100);
    }
}

#[test]
fn two_sick_caches_of_three_do_not_excuse_each_other_after_a_crowd() {
    for mut fleet in stormed_fleets() {
        fleet.set(0..2, Health::Lagging);
        assert!(fleet.run(12).moved > CLIENTS / 10);
    }
}

#[test]
fn a_crowd_does_not_excuse_a_cache_that_was_late_before_it() {
    for mut fleet in fleets(&HEEDING, 3, 0.4) {
        fleet.run(30);
        fleet.set(0..1, Health::Lagging);
        fleet.run(1);
        fleet.caches[0].connections += 200;
        assert!(fleet.run(3).moved > 0);
    }
}

#[test]
fn a_few_new_clients_excuse_no_delay() {
    for mut fleet in fleets(&HEEDING, 3, 0.4) {
        (fleet.caches.iter_mut()).for_each(|it| it.connections = 100);
        // Until they no longer expect the other clients back.
        fleet.run(300);
        fleet.caches[0].connections += 20;
        fleet.set(0..1, Health::Lagging);
        assert!(fleet.run(4).moved > 0);
    }
}

#[test]
fn a_cache_that_still_serves_moves_nobody_to_peers_whose_dials_wait() {
    for mut fleet in fleets(&HEEDING, 3, 0.4) {
        (fleet.caches[1..].iter_mut()).for_each(|it| it.waiting_dials = 1000);
        fleet.run(1);
        fleet.set(0..1, Health::SlightlyLate);
        assert_eq!(fleet.run(60).moved, 0);
        fleet.set(0..1, Health::Lagging);
        fleet.run(10);
        assert!(fleet.connections()[0] < CLIENTS / 100);
    }
}

#[test]
fn a_cache_whose_dials_wait_turns_new_clients_to_peers_with_no_queue() {
    for (queues, is_steering) in [(1, true), (3, false)] {
        for mut fleet in fleets(&HEEDING[..1], 3, 0.4) {
            (fleet.caches[..queues].iter_mut()).for_each(|it| it.waiting_dials = 1000);
            assert_eq!(fleet.run(5).moved, 0);
            let weight = |fleet: &Fleet| fleet.caches[0].heard().unwrap().weight_for_balancer;
            assert_eq!(weight(&fleet) < 0.1, is_steering);
            fleet.caches[0].waiting_dials = 0;
            fleet.run(1);
            assert_eq!(weight(&fleet), 1.0);
        }
    }
}

#[test]
fn a_slight_delay_of_a_few_seconds_moves_nobody() {
    for mut fleet in fleets(&HEEDING, 3, 0.4) {
        fleet.set(0..1, Health::SlightlyLate);
        assert_eq!(fleet.run(3).moved, 0);
        fleet.set(0..1, Health::Well);
        assert_eq!(fleet.run(60).moved, 0);
    }
}

#[test]
fn a_cache_has_its_weight_within_seconds_of_a_trouble_that_showed_without_clients() {
    for (health, times) in [(Health::Lagging, 2), (Health::Stuttering, 1)] {
        for mut fleet in fleets(&HEEDING, 3, 0.4) {
            for _ in 0..times {
                fleet.set(0..1, health);
                fleet.run(20);
                assert_eq!(fleet.caches[0].heard().unwrap().report.weight, 0.0);
                fleet.set(0..1, Health::Well);
                fleet.run(8);
                assert_eq!(fleet.caches[0].heard().unwrap().sickness, None);
                fleet.run(60);
            }
        }
    }
}

#[test]
fn a_cache_in_which_no_sickness_shows_passes_its_checks_within_seconds() {
    for (health, _) in SICKNESSES {
        for mut fleet in fleets(&HEEDING, 3, 0.4) {
            fleet.set(0..1, health);
            fleet.run(15);
            fleet.set(0..1, Health::Well);
            fleet.caches[0].backlog = 0.0;
            fleet.run(5);
            assert!(fleet.caches[0].heard().unwrap().wants_clients);
        }
    }
}

#[test]
fn an_edge_tries_another_member_once_before_it_calls_itself_sick() {
    for (is_members_fault, sickness) in [(true, None), (false, Some(Cause::Feed))] {
        let mut fleet = fleets(&HEEDING[..1], 3, 0.4).remove(0);
        let reports = Vec::from_iter(fleet.caches[1..].iter().map(|it| it.past[0].report));
        let (cache, mut changes) = (&mut fleet.caches[0], Vec::new());
        (cache.health, cache.has_other_member) = (Health::Lagging, true);
        let advices = Vec::from_iter((1..100).map(|step| {
            if is_members_fault && changes.first().is_some_and(|at| step > at + 20) {
                cache.health = Health::Well;
            }
            let load = cache.work(fleet.capacity, &mut fleet.random);
            let (as_of, reports) = (fleet.now + STEP * step, reports.clone());
            let advice = cache.shedder.step(as_of, &load, &Peers { as_of, reports });
            changes.extend(advice.changes_member.then_some(step));
            advice
        }));
        assert_eq!(changes, [15]);
        assert_eq!(advices.iter().find_map(|it| it.sickness), sickness);
    }
}

#[test]
fn peers_count_as_busy_only_if_all_have_lately_said_so() {
    let fleet = fleets(&HEEDING[..1], 3, 0.4).remove(0);
    let idle = fleet.caches[0].past[0].report;
    let (mut unready, mut stormed) = (idle, idle);
    (unready.is_ready, stormed.waiting_watches) = (false, 100);
    let are_busy = |reports: &[_], age| {
        let (as_of, reports) = (fleet.now, reports.to_vec());
        Peers { as_of, reports }.are_all_busy(as_of + Duration::from_secs(age))
    };
    assert!(are_busy(&[unready, stormed], 1));
    assert!(!are_busy(&[unready, stormed], 10));
    assert!(!are_busy(&[unready, idle], 1) && !are_busy(&[], 1));
}

#[test]
fn a_hiccup_moves_nobody() {
    for mut fleet in fleets(&HEEDING, 3, 0.4) {
        for _ in 0..10 {
            fleet.set(0..1, Health::Lagging);
            assert_eq!(fleet.run(1).moved, 0);
            fleet.set(0..1, Health::Well);
            assert_eq!(fleet.run(30).moved, 0);
        }
    }
}

#[test]
fn a_restarted_cache_is_given_its_share() {
    for mut fleet in fleets(&HEEDING, 3, 0.4) {
        fleet.set(0..1, Health::Dead);
        assert_eq!(fleet.run(60).moved, 0);
        fleet.set(0..1, Health::Well);
        assert_eq!(fleet.run(60).late, 0.0);
        fleet.assert_even_and_at_rest();
    }
}

#[test]
fn many_peers_fill_a_restarted_cache_no_faster_than_two_would() {
    for mut fleet in fleets(&HEEDING[..2], 24, 0.4) {
        fleet.set(0..1, Health::Dead);
        fleet.run(60);
        fleet.set(0..1, Health::Well);
        assert!(fleet.run(120).most_arrivals < CLIENTS / 24 / 8);
        assert!(fleet.connections()[0] > CLIENTS / 24 * 85 / 100);
    }
}

#[test]
fn a_quick_rolling_restart_sends_no_cache_a_crowd() {
    for mut fleet in fleets(&HEEDING[..2], 24, 0.4) {
        let share = CLIENTS / 24;
        let outcomes = Vec::from_iter((0..28).map(|nth| {
            if let Some(cache) = fleet.caches.get_mut(nth) {
                cache.health = Health::Stopping(NOTICE_STEPS + HANDOVER_STEPS);
            }
            fleet.run(2)
        }));
        let arrivals = outcomes.iter().map(|it| it.most_arrivals).max().unwrap();
        let fullest = outcomes.iter().map(|it| it.most_connections).max().unwrap();
        // One that draws lots has to favour the emptied caches, or the last would get three shares.
        let (most_arrivals, most_connections) = match fleet.balancer {
            Balancer::WeightedRandom => (share / 2, share * 5 / 2),
            _ => (share / 4, share * 5 / 4),
        };
        assert!(
            arrivals < most_arrivals && fullest < most_connections,
            "{arrivals} {fullest}"
        );
    }
}

#[test]
fn equally_late_caches_send_one_on_trial_only_what_it_asks_for() {
    for mut fleet in [6, 24]
        .into_iter()
        .flat_map(|caches| fleets(&HEEDING[..2], caches, 0.4))
    {
        let (caches, share) = (fleet.caches.len(), CLIENTS / fleet.caches.len());
        fleet.set(0..1, Health::Lagging);
        fleet.run(15);
        fleet.set(0..1, Health::Well);
        fleet.set(1..caches, Health::SlightlyLate);
        let outcome = fleet.run(120);
        assert!(outcome.most_arrivals < share / 8);
        assert!(fleet.connections()[0] > share * 85 / 100);
    }
}

#[test]
fn a_cache_that_is_only_slightly_late_does_not_make_the_others_later() {
    for mut fleet in fleets(&HEEDING, 3, 0.4) {
        fleet.set(0..1, Health::SlightlyLate);
        let outcome = fleet.run(10);
        assert!(outcome.late < 0.01 && outcome.most_arrivals < CLIENTS / 16);
        assert_eq!(fleet.connections()[0], 0);
    }
}

#[test]
fn a_cache_resets_nobody_on_a_link_that_most_of_its_clients_stay_on() {
    for (utilization, resets) in [(0.4, true), (0.75, false)] {
        for mut fleet in fleets(&HEEDING[..2], 3, utilization) {
            fleet.set(0..1, Health::Lossy);
            fleet.run(5);
            let advice = fleet.caches[0].heard().unwrap();
            assert!(advice.report.weight < 1.0);
            assert_eq!(advice.resets_stuck, resets);
        }
    }
}

#[test]
fn a_sick_cache_takes_everybody_once_the_others_have_died() {
    for mut fleet in fleets(&HEEDING, 3, 0.4) {
        fleet.set(0..1, Health::Lagging);
        fleet.run(60);
        fleet.set(1..3, Health::Dead);
        assert_eq!(fleet.run(2).moved, 0);
        assert_eq!(fleet.connections(), [CLIENTS, 0, 0]);
    }
}

#[test]
fn clients_follow_when_the_sickness_changes_machines() {
    for mut fleet in fleets(&HEEDING, 2, 0.3) {
        fleet.set(0..1, Health::Lossy);
        fleet.run(1000);
        fleet.set(0..1, Health::Well);
        fleet.set(1..2, Health::Lossy);
        fleet.run(45);
        assert!(fleet.run(300).late < 0.01);
    }
}

#[test]
fn nobody_is_moved_for_a_cache_that_the_clients_could_have_chosen_and_did_not() {
    for mut fleet in fleets(&[Balancer::Sticky], 3, 0.4) {
        fleet.caches.iter_mut().for_each(|it| it.connections = 0);
        fleet.run(10);
        fleet.caches[0].connections = 2000;
        assert_eq!(fleet.run(600).moved, 0);
    }
}

#[test]
fn moves_that_gain_nothing_become_rare() {
    for mut fleet in fleets(&[Balancer::Sticky], 3, 0.4) {
        (fleet.caches[0].connections, fleet.caches[1].connections) = (1000, 3000);
        assert!(fleet.run(3600).moved < CLIENTS);
        fleet.set(0..1, Health::Lossy);
        fleet.run(1200);
        assert!(fleet.run(1200).moved < CLIENTS);
    }
}

/// Of each of several fleets of three, over ten minutes in which one cache has this health.
fn mean_delays(utilization: f64, health: Health, is_shedding: bool) -> Vec<f64> {
    let delay = |mut fleet: Fleet| {
        fleet.is_shedding = is_shedding;
        fleet.set(0..1, health);
        fleet.run(600).mean_delay
    };
    Vec::from_iter(fleets(&HEEDING, 3, utilization).into_iter().map(delay))
}

#[test]
fn a_slow_cache_keeps_what_it_can_carry_if_the_others_need_that() {
    let slow = mean_delays(0.7, Health::Slow(0.5), true);
    assert!(slow.iter().all(|delay| *delay < GOAL), "{slow:?}");
    for (health, is_shedding) in [(Health::Dead, true), (Health::Slow(0.5), false)] {
        assert!(
            mean_delays(0.7, health, is_shedding)
                .iter()
                .all(|it| *it > 5.0)
        );
    }
}

#[test]
fn with_no_room_to_spare_shedding_is_no_worse_than_none() {
    for (utilization, speed) in [(0.8, 0.5), (0.9, 0.25)] {
        let slow = mean_delays(utilization, Health::Slow(speed), true);
        let unaided = mean_delays(utilization, Health::Slow(speed), false);
        let dead = mean_delays(utilization, Health::Dead, true);
        assert!(slow.iter().zip(unaided).all(|(it, other)| *it <= other));
        assert!(slow.iter().zip(dead).all(|(it, other)| *it <= other));
    }
}

/// No report shows how full a link is, so the peers offer room that they do not have.
#[test]
fn where_all_links_are_nearly_full_shedding_is_no_worse_than_none() {
    let outcomes = |is_shedding| {
        fleets(&HEEDING, 3, 0.2).into_iter().map(move |mut fleet| {
            fleet.is_shedding = is_shedding;
            fleet.set(0..3, Health::Thin(0.26));
            fleet.set(0..1, Health::Thin(0.16));
            fleet.run(900).mean_delay
        })
    };
    for (with, without) in outcomes(true).zip(outcomes(false)) {
        assert!(with <= without, "{with} against {without}");
    }
}

#[test]
fn a_sick_cache_takes_back_the_clients_that_can_reach_no_other() {
    for mut fleet in fleets(&[Balancer::OneForEach], 3, 0.4) {
        fleet.set(0..1, Health::Lagging);
        let is_shut_out = |_: &usize| {
            fleet.run(1);
            fleet.dialing.len() > CLIENTS / 100
        };
        let shut_out = Vec::from_iter((0..1800).filter(is_shut_out));
        assert!(shut_out.len() < 1800 / 50, "{shut_out:?}");
    }
}

#[test]
fn a_cache_that_hears_nothing_new_of_its_peers_takes_its_trouble_for_everybodys() {
    for fleet in fleets(&HEEDING[..1], 3, 0.4) {
        let Fleet {
            mut caches,
            mut random,
            now,
            capacity,
            ..
        } = fleet;
        let reports = Vec::from_iter(caches[1..].iter().map(|it| it.past[0].report));
        let (peers, cache) = (
            Peers {
                as_of: now,
                reports,
            },
            &mut caches[0],
        );
        cache.health = Health::Lagging;
        for step in 1..300 {
            let load = cache.work(capacity, &mut random);
            let advice = cache.shedder.step(now + STEP * step, &load, &peers);
            assert_eq!((advice.report.weight, advice.sickness), (1.0, None));
        }
    }
}

/// The steps until caches that serve so many a step have got through 8,000 waiting watches each, and
/// how many of those were moved.
fn relist(speeds: &[usize], dials: &[usize]) -> (u32, usize) {
    let (start, mut moved) = (Instant::now(), 0);
    let mut shedders = Vec::from_iter((0..speeds.len()).map(|id| Shedder::new(start, id as u64)));
    let (mut waiting, mut past) = (vec![8000; speeds.len()], Vec::<Vec<Advice>>::new());
    let mut random = SmallRng::seed_from_u64(1);
    while waiting.iter().any(|it| *it > 0) {
        let now = start + STEP * past.len() as u32;
        let heard = (past.len().checked_sub(REPORT_STEPS)).map_or(&[][..], |then| &past[then]);
        let mut advices = Vec::new();
        for (own, shedder) in shedders.iter_mut().enumerate() {
            waiting[own] -= speeds[own].min(waiting[own]);
            let load = Load {
                pressure: Pressure::default(),
                utilization: 0.8,
                speed: 1.0,
                has_other_member: false,
                connections: CLIENTS,
                waiting_watches: waiting[own],
                weight_requests: 0,
                waiting_dials: dials[own],
                is_ready: true,
                is_starting_over: false,
                fullness: 0.0,
                is_stopping: false,
            };
            let reports = heard
                .iter()
                .map(|it| it.report)
                .filter(|it| it.id != own as u64);
            let (as_of, reports) = (now, reports.collect());
            let advice = shedder.step(now, &load, &Peers { as_of, reports });
            for _ in 0..advice.waiting_to_move {
                let next = heard.choose_weighted(&mut random, |it| it.weight_for_balancer);
                waiting[next.unwrap().report.id as usize] += 1;
                waiting[own] -= 1;
            }
            moved += advice.waiting_to_move;
            advices.push(advice);
        }
        past.push(advices);
    }
    (past.len() as u32, moved)
}

#[test]
fn nobody_is_moved_to_a_cache_with_a_storm_of_dials_nor_away_because_of_one() {
    assert_eq!(relist(&[10, 20], &[0, 5000]), (800, 0));
    assert_eq!(relist(&[20, 20], &[0, 5000]), (400, 0));
}

#[test]
fn caches_of_unequal_speed_finish_a_relist_together() {
    assert_eq!(relist(&[20; 6], &[0; 6]), (400, 0));
    // Together they need 400 steps, and the slowest alone 1,600.
    let (steps, moved) = relist(&[5, 15, 20, 20, 30, 30], &[5; 6]);
    assert!(
        steps < 500 && moved < 16_000,
        "{steps} steps, {moved} moved"
    );
}

#[test]
fn a_cache_on_a_bad_link_moves_nobody_until_its_balancer_has_asked_a_few_times() {
    let steps_from_cut_to_move = |steps_between_requests: u32| {
        let mut fleet = fleets(&HEEDING[..1], 3, 0.4).remove(0);
        let reports = Vec::from_iter(fleet.caches[1..].iter().map(|it| it.past[0].report));
        let cache = &mut fleet.caches[0];
        let advices = (1..300).map(|step| {
            let mut load = cache.work(fleet.capacity, &mut fleet.random);
            load.pressure.link_delay = Duration::from_secs(1);
            load.weight_requests = u64::from(1 + step / steps_between_requests);
            let (as_of, reports) = (fleet.now + STEP * step, reports.clone());
            cache.shedder.step(as_of, &load, &Peers { as_of, reports })
        });
        let after_cut = advices.skip_while(|it| it.report.weight == 1.0);
        after_cut
            .take_while(|it| it.connections_to_move == 0)
            .count()
    };
    assert!(steps_from_cut_to_move(1) <= 7);
    assert!((12..=18).contains(&steps_from_cut_to_move(6)));
    assert!((23..=25).contains(&steps_from_cut_to_move(1000)));
}
