//! Clients that call a server in a loop, in simulated time.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use proptest::prelude::*;
use tidemark_load::{FairQueue, FlowId, Limits, Priority, Request, RetryAfter, Running, Ticket};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(10);
const CORES: Limits = Limits {
    seats: 4,
    waiting: 100_000,
    standing_wait: TIMEOUT,
    ..Limits::NONE
};

fn flow(weight: u32, kind: u64, principal: u64) -> FlowId {
    let priority = Priority {
        level: weight as u16,
        weight: weight.try_into().unwrap(),
    };
    FlowId {
        priority,
        kind,
        principal,
    }
}

/// Callers that each keep one request going. A request costs the time for which it holds its seat.
#[derive(Clone, Copy)]
struct Group {
    flow: FlowId,
    callers: u64,
    identity: Identity,
    takes: Duration,
    estimate: Duration,
    pause: Duration,
    begins: Duration,
}

#[derive(Clone, Copy)]
enum Identity {
    Shared,
    OfEachCaller,
    NewForEachRequest,
}

fn group(flow: FlowId, callers: u64, identity: Identity, takes: Duration) -> Group {
    Group {
        flow,
        callers,
        identity,
        takes,
        estimate: takes,
        pause: Duration::ZERO,
        begins: Duration::ZERO,
    }
}

/// One caller that asks ten times a second, from the first second on.
fn light(flow: FlowId, takes: Duration) -> Group {
    Group {
        pause: 100 * MS,
        begins: SECOND,
        ..group(flow, 1, Identity::Shared, takes)
    }
}

#[derive(Clone, Default, Debug)]
struct Outcome {
    served: Duration,
    longest_wait: Duration,
    refused_at_once: Vec<Duration>,
    timed_out: usize,
}

fn play(limits: Limits, groups: &[Group], seconds: u32) -> (Vec<Outcome>, usize) {
    let (origin, mut queue) = (Instant::now(), FairQueue::new(limits));
    let mut outcomes = vec![Outcome::default(); groups.len()];
    // Each caller's next step. One that is running finishes then, and any other asks.
    let mut agenda = BTreeMap::new();
    let mut running = BTreeMap::<(usize, u64), Running>::new();
    // By when they time out.
    let mut waiting = BTreeMap::<(Duration, (usize, u64)), (Ticket, FlowId)>::new();
    let (mut order, mut most_flows) = (0.., 0);
    for (number, group) in groups.iter().enumerate() {
        for caller in 0..group.callers {
            agenda.insert((group.begins, order.next().unwrap()), (number, caller));
        }
    }
    let mut now = Duration::ZERO;
    while now < seconds * SECOND {
        let next_step = agenda.keys().next().map(|(at, _)| *at);
        let deadline = waiting.keys().next().map(|(at, _)| *at);
        now = next_step.into_iter().chain(deadline).min().unwrap();
        let mut again = Vec::new();
        if next_step == Some(now) {
            let ((_, serial), who @ (number, caller)) = agenda.pop_first().unwrap();
            let group = groups[number];
            if let Some(running) = running.remove(&who) {
                queue.finish(running, group.takes.as_micros() as u64);
                outcomes[number].served += group.takes;
                again.push((group.pause, who));
            } else {
                let mut flow = group.flow;
                flow.principal += match group.identity {
                    Identity::Shared => 0,
                    Identity::OfEachCaller => caller,
                    Identity::NewForEachRequest => serial,
                };
                let request = Request {
                    flow,
                    seats: 1,
                    cost: group.estimate.as_micros() as u64,
                };
                match queue.check_room(&flow, origin + now) {
                    Ok(()) => {
                        let ticket = queue.arrive(request, (who, now), origin + now);
                        waiting.insert((now + TIMEOUT, who), (ticket, flow));
                    }
                    Err(RetryAfter(pause)) => {
                        outcomes[number].refused_at_once.push(pause);
                        again.push((pause, who));
                    }
                }
            }
            if serial % 1000 == 0 {
                most_flows = most_flows.max(queue.remembered_flows());
            }
        }
        while let Some(((who, arrived), started)) = queue.start_next(origin + now, |_| true) {
            let outcome = &mut outcomes[who.0];
            outcome.longest_wait = outcome.longest_wait.max(now - arrived);
            waiting.remove(&(arrived + TIMEOUT, who));
            running.insert(who, started);
            again.push((groups[who.0].takes, who));
        }
        while let Some(first) = waiting.first_entry().filter(|it| it.key().0 <= now) {
            let ((_, who), (ticket, flow)) = first.remove_entry();
            again.push((queue.retry_after(&flow).0, who));
            queue.withdraw(ticket);
            outcomes[who.0].timed_out += 1;
        }
        for (after, who) in again {
            agenda.insert((now + after, order.next().unwrap()), who);
        }
    }
    (outcomes, most_flows)
}

#[track_caller]
fn assert_shares(groups: &[Group], expected: &[f64]) {
    let (outcomes, _) = play(CORES, groups, 20);
    for (outcome, expected) in outcomes.iter().zip(expected) {
        let share = outcome.served.as_secs_f64() / 20.0 / CORES.seats as f64;
        assert!((share - expected).abs() < 0.02, "{share} for {expected}");
    }
}

#[test]
fn a_lone_client_gets_everything() {
    assert_shares(&[group(flow(1, 0, 0), 8, Identity::Shared, MS)], &[1.0]);
}

#[test]
fn thousands_of_nodes_weigh_as_much_as_one_controller() {
    let nodes = group(flow(1, 0, 0), 3000, Identity::OfEachCaller, MS);
    let controller = group(flow(1, 1, 0), 8, Identity::Shared, MS);
    assert_shares(&[nodes, controller], &[0.5, 0.5]);
}

#[test]
fn more_connections_gain_a_principal_nothing() {
    let many = group(flow(1, 0, 0), 500, Identity::Shared, MS);
    let few = group(flow(1, 0, 1), 8, Identity::Shared, MS);
    assert_shares(&[many, few], &[0.5, 0.5]);
}

#[test]
fn priorities_share_by_weight_and_none_starves() {
    let flood = |weight| group(flow(weight, 0, 0), 50, Identity::Shared, MS);
    assert_shares(&[flood(15), flood(4), flood(1)], &[0.75, 0.2, 0.05]);
}

#[test]
fn a_scan_pays_what_it_really_cost_whatever_was_estimated() {
    let reads = group(flow(1, 0, 0), 50, Identity::Shared, MS);
    for estimate in [MS / 10, 20 * MS, 200 * MS] {
        let scans = Group {
            estimate,
            ..group(flow(1, 0, 1), 50, Identity::Shared, 20 * MS)
        };
        assert_shares(&[reads, scans], &[0.5, 0.5]);
    }
}

#[test]
fn costly_requests_are_paid_for_even_if_they_come_one_at_a_time() {
    let reads = group(flow(1, 0, 0), 200, Identity::OfEachCaller, MS);
    let scan = Group {
        estimate: MS,
        ..group(flow(1, 0, 1000), 1, Identity::Shared, 50 * MS)
    };
    assert_shares(&[reads, scan], &[200.0 / 201.0, 1.0 / 201.0]);
}

#[test]
fn a_light_client_waits_for_one_seat_and_not_for_a_flood() {
    let flood = group(flow(1, 0, 0), 3000, Identity::OfEachCaller, 10 * MS);
    let other_kind = light(flow(1, 1, 0), MS);
    let heartbeats = light(flow(100, 0, 0), MS);
    let (outcomes, _) = play(CORES, &[flood, other_kind, heartbeats], 20);
    for outcome in &outcomes[1..] {
        assert!(outcome.longest_wait <= 10 * MS, "{outcome:?}");
    }
}

#[test]
fn a_cheap_request_passes_a_burst_of_costly_ones_of_its_own_kind() {
    let lists = group(flow(1, 0, 0), 1000, Identity::OfEachCaller, 30 * MS);
    let (outcomes, _) = play(CORES, &[lists, light(flow(1, 0, 5000), MS)], 2);
    assert!(outcomes[1].served >= MS, "{:?}", outcomes[1]);
}

#[test]
fn ever_new_principals_starve_nobody_and_are_forgotten() {
    let strangers = group(flow(1, 0, 1), 19, Identity::NewForEachRequest, MS);
    let regular = group(flow(1, 0, 0), 8, Identity::Shared, MS);
    let (outcomes, most_flows) = play(CORES, &[strangers, regular], 20);
    assert!(outcomes[1].served > outcomes[0].served / 25, "{outcomes:?}");
    assert!(most_flows < 100, "{most_flows}");
}

#[test]
fn nobody_waits_for_the_end_of_others_slow_requests() {
    let memory = |spare_seats| Limits {
        seats: 512,
        spare_seats,
        ..CORES
    };
    let controller = light(flow(1, 1, 0), 500 * MS);
    let many = group(flow(1, 0, 0), 1600, Identity::OfEachCaller, 8 * SECOND);
    let one_of_its_kind = group(flow(1, 1, 1), 1600, Identity::Shared, 8 * SECOND);
    for slow in [many, one_of_its_kind] {
        let wait =
            |spare_seats| play(memory(spare_seats), &[slow, controller], 30).0[1].longest_wait;
        assert!(wait(0) > 5 * SECOND);
        assert_eq!(wait(64), Duration::ZERO);
    }
}

#[test]
fn a_flood_fills_only_its_own_part_of_the_queue() {
    let small = Limits {
        waiting: 300,
        ..CORES
    };
    let writer = group(flow(1, 0, 0), 5000, Identity::Shared, MS);
    let add_on = group(flow(1, 1, 0), 5000, Identity::OfEachCaller, 10 * MS);
    for (flood, victim) in [(writer, flow(1, 0, 1)), (add_on, flow(1, 0, 0))] {
        let (outcomes, _) = play(small, &[flood, light(victim, MS)], 20);
        assert!(outcomes[0].refused_at_once.len() > 5000);
        assert!(outcomes[1].refused_at_once.is_empty() && outcomes[1].timed_out == 0);
    }
}

#[test]
fn a_restarts_burst_is_served_without_a_refusal() {
    let nodes = Group {
        pause: 100 * SECOND,
        ..group(flow(1, 0, 0), 32_000, Identity::OfEachCaller, MS)
    };
    let (outcomes, _) = play(CORES, &[nodes], 20);
    assert_eq!(outcomes[0].served, 32 * SECOND);
}

#[test]
fn a_lasting_flood_is_refused_at_once_and_comes_back_spread_out() {
    let add_on = group(flow(1, 0, 0), 8000, Identity::OfEachCaller, 100 * MS);
    let (outcomes, _) = play(CORES, &[add_on], 120);
    let outcome = &outcomes[0];
    assert!(outcome.served > 119 * 4 * SECOND, "seats were left idle");
    // Nearly all that timed out are those that came before the flood was known to last.
    assert!(outcome.timed_out < 9000, "{}", outcome.timed_out);
    let refused = &outcome.refused_at_once;
    assert!(refused.len() > 50_000);
    for second in 1..=10 {
        let back = refused.iter().filter(|it| it.as_secs() == second).count();
        assert!(back.abs_diff(refused.len() / 10) < refused.len() / 50);
    }
}

#[test]
fn thousands_of_kinds_leave_seats_for_another_priority() {
    let mut queue = FairQueue::<()>::new(Limits::held_for_long(512));
    let mut start = |flow| {
        queue.try_start(Request {
            flow,
            seats: 1,
            cost: 1,
        })
    };
    let held = (0..8000).filter_map(|kind| start(flow(1, kind, 0))).count();
    assert!((512..576).contains(&held), "{held}");
    assert!((0..8).all(|_| start(flow(2, 0, 0)).is_some()));
}

#[test]
fn a_level_that_was_held_back_does_not_make_up_for_it() {
    let (mut queue, now) = (FairQueue::new(CORES), Instant::now());
    let request = |level: u16| Request {
        flow: flow(level.into(), 0, 0),
        seats: 1,
        cost: 1000,
    };
    [1, 3]
        .into_iter()
        .for_each(|level| _ = queue.arrive(request(level), level, now));
    let mut turns_of_the_lighter = |is_alone: bool| {
        let turns = (0..1000).filter(|_| {
            let (level, running) = queue
                .start_next(now, |level| level == 1 || !is_alone)
                .unwrap();
            queue.arrive(request(level), level, now);
            queue.finish(running, 1000);
            level == 1
        });
        turns.count()
    };
    assert_eq!(turns_of_the_lighter(true), 1000);
    assert!(turns_of_the_lighter(false).abs_diff(250) <= 2);
}

#[derive(Clone, Debug)]
enum Step {
    Arrive(Request),
    Withdraw(prop::sample::Index),
    Shrink(prop::sample::Index),
    Finish(prop::sample::Index, u64),
}

fn step() -> impl Strategy<Value = Step> {
    let flows = (1..3u32, 0..3u64, 0..4u64).prop_map(|(a, b, c)| flow(a, b, c));
    let (cost, index) = (
        || prop_oneof![0..1000u64, Just(u64::MAX)],
        any::<prop::sample::Index>,
    );
    prop_oneof![
        4 => (flows, 0..4usize, cost()).prop_map(|(flow, seats, cost)| Step::Arrive(Request { flow, seats, cost })),
        1 => index().prop_map(Step::Withdraw),
        1 => index().prop_map(Step::Shrink),
        2 => (index(), cost()).prop_map(|(a, b)| Step::Finish(a, b)),
    ]
}

proptest! {
    #[test]
    fn limits_hold_no_seat_idles_and_nothing_is_left_behind(steps in prop::collection::vec(step(), 0..300)) {
        let limits = Limits { seats: 5, spare_seats: 4, waiting: 20, ..Limits::NONE };
        let (mut queue, now) = (FairQueue::new(limits), Instant::now());
        let (mut waiting, mut running) = (Vec::new(), Vec::new());
        for (number, step) in steps.into_iter().enumerate() {
            match step {
                Step::Arrive(request) => match queue.try_start(request) {
                    Some(started) => running.push(started),
                    None if queue.check_room(&request.flow, now).is_err() => {}
                    None => waiting.push((number, queue.arrive(request, number, now))),
                },
                Step::Withdraw(_) if waiting.is_empty() => {}
                Step::Withdraw(which) => queue.withdraw(waiting.remove(which.index(waiting.len())).1),
                _ if running.is_empty() => {}
                Step::Shrink(which) => queue.resize(which.get_mut(&mut running), 1),
                Step::Finish(which, cost) => queue.finish(running.remove(which.index(running.len())), cost),
            }
            while let Some((number, started)) = queue.start_next(now, |_| true) {
                waiting.remove(waiting.iter().position(|it| it.0 == number).expect("it starts once"));
                running.push(started);
            }
            let taken: usize = running.iter().map(|it| it.request().seats).sum();
            // The last request of each sort may take two seats more than were left.
            prop_assert!(taken <= (5 + 2) + (4 + 2));
            prop_assert!(taken >= 5 || waiting.is_empty());
            prop_assert!(waiting.len() <= 20 && waiting.len() == queue.waiting());
        }
        waiting.into_iter().for_each(|(_, ticket)| queue.withdraw(ticket));
        running.into_iter().for_each(|it| queue.finish(it, 0));
        prop_assert_eq!(queue.remembered_flows(), 0);
    }
}

#[test]
fn the_typical_wait_is_a_fleets_and_never_that_of_a_flood() {
    let (second, began) = (Duration::from_secs(1), Instant::now());
    let typical_wait = |principals: u64, priority| {
        let mut queue = FairQueue::new(Limits::NONE);
        for nth in 0..1000 {
            let flow = FlowId {
                priority,
                ..FlowId::new(1, nth % principals)
            };
            queue.arrive(
                Request {
                    flow,
                    seats: 1,
                    cost: 1,
                },
                (),
                began,
            );
        }
        queue.typical_wait(began + second)
    };
    assert_eq!(typical_wait(1000, Priority::NORMAL), second);
    assert_eq!(typical_wait(1, Priority::NORMAL), Duration::ZERO);
    assert_eq!(typical_wait(1000, Priority::LOW), Duration::ZERO);
}
