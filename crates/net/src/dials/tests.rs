//! The queue against a model of clients, in virtual time.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);
const BALANCER: [u8; 4] = [10, 0, 0, 10];
const GO_HELLO: u16 = 1496;

#[derive(Clone, Copy)]
struct Program {
    dials: u32,
    requests: u32,
    hello_bytes: u16,
    /// It never goes on with a handshake.
    stalls: bool,
}

const fn go(requests: u32) -> Program {
    Program {
        dials: requests,
        requests,
        hello_bytes: GO_HELLO,
        stalls: false,
    }
}

const NODE: &[Program] = &[go(18), go(4)];

#[derive(Clone, Copy)]
struct Call {
    /// Its index among the programs of all addresses.
    caller: usize,
    program: Program,
    origin: Origin,
    dial: Dial,
}

/// The dials of these addresses, numbered as by a balancer that has held them all.
fn calls_of<P: AsRef<[Program]>>(addresses: impl IntoIterator<Item = P>) -> Vec<Call> {
    let (mut calls, mut caller) = (Vec::new(), 0);
    for (address, programs) in (0u32..).zip(addresses) {
        let open = programs.as_ref().iter().map(|it| it.dials).sum();
        let (mut numbers, latest) = (51.., 50 + open);
        for &program in programs.as_ref() {
            let own = numbers.by_ref().take(program.dials as usize);
            calls.extend(own.map(|number| Call {
                caller,
                program,
                origin: Origin {
                    peer: BALANCER.into(),
                    client: Some(address.to_be_bytes().into()),
                },
                dial: Dial {
                    hello_bytes: program.hello_bytes,
                    port: 40_000 + 6 * number as u16,
                    numbering: Some(Numbering {
                        number,
                        latest,
                        open,
                    }),
                },
            }));
            caller += 1;
        }
    }
    calls
}

#[derive(Debug, Default)]
struct Seen {
    handshakes: usize,
    closed: usize,
    /// Dials that were closed while their program had no connection.
    failed: usize,
    /// When each program got its connection, in milliseconds.
    connected: BTreeMap<usize, u32>,
    /// When the last dial was answered or closed.
    end: u32,
}

enum Event {
    Arrive(Call),
    EndTurn,
    Redial(Call),
    Reply(Call, Handshake),
    Requests(FirstRequests, u32),
}

#[derive(Clone, Copy)]
struct World {
    /// How long each of the four turns takes, in milliseconds.
    turn: u32,
    /// How long a client's reply then takes.
    reply: u32,
    handover: Duration,
    /// A request whose dial was closed makes another after a second, which is not numbered.
    redials: bool,
}

const FAST: World = World {
    turn: 1,
    reply: 2,
    handover: Duration::ZERO,
    redials: false,
};

/// It makes 500 handshakes a second.
const SLOW: World = World { turn: 8, ..FAST };

fn play(calls: &[Call]) -> Seen {
    play_in(FAST, calls)
}

/// Twenty dials arrive in each millisecond.
fn play_in(world: World, calls: &[Call]) -> Seen {
    let (start, mut seen, mut events) = (Instant::now(), Seen::default(), BTreeMap::new());
    let mut queue = Queue::new(start, 4, MOST_PARKED);
    queue.handover_until = start + world.handover;
    for (at, calls) in (0..).zip(calls.chunks(20)) {
        events.insert(at, Vec::from_iter(calls.iter().copied().map(Event::Arrive)));
    }
    let mut arrivals = 0;
    for at in 0.. {
        assert!(at < 10_000, "Go would have given up");
        let now = start + MILLISECOND * at;
        let due = events.remove(&at).unwrap_or_default();
        let mut after = |delay: u32, event| events.entry(at + delay).or_default().push(event);
        for event in due {
            match event {
                Event::Redial(call) if seen.connected.contains_key(&call.caller) => {}
                Event::Arrive(call) | Event::Redial(call) => {
                    arrivals += 1;
                    queue.arrive(now, call.origin, call.dial, call);
                }
                Event::EndTurn => queue.end_turn(now),
                Event::Requests(count, requests) => count.store(requests, Relaxed),
                Event::Reply(call, handshake) if seen.connected.contains_key(&call.caller) => {
                    queue.finish(now, call.origin, handshake, Outcome::Spare);
                }
                Event::Reply(call, handshake) => {
                    let count = FirstRequests::default();
                    seen.connected.insert(call.caller, at);
                    for sent in 1..=call.program.requests {
                        after(1 + sent / 4, Event::Requests(count.clone(), sent));
                    }
                    queue.finish(now, call.origin, handshake, Outcome::Kept(count));
                }
            }
        }
        if at % 10 == 0 {
            queue.tick(now);
        }
        for (call, fate) in queue.fates.drain(..) {
            seen.end = at;
            let Fate::Answered(handshake) = fate else {
                seen.closed += 1;
                seen.failed += usize::from(!seen.connected.contains_key(&call.caller));
                if world.redials {
                    after(1000, Event::Redial(call));
                }
                continue;
            };
            seen.handshakes += 1;
            after(world.turn, Event::EndTurn);
            if !call.program.stalls {
                after(world.turn + world.reply, Event::Reply(call, handshake));
            }
        }
        if events.is_empty() && queue.parked() == 0 {
            break;
        }
    }
    assert_eq!(seen.handshakes + seen.closed, arrivals);
    seen
}

/// Each address's dials in a random order, as when every watch has waited out a backoff of its own.
fn mix_ports(calls: &mut [Call]) {
    let random = &mut SmallRng::seed_from_u64(3);
    for call in calls {
        call.dial.port = random.random_range(40_000..41_000);
    }
}

#[test]
fn a_node_takes_about_two_handshakes_in_whichever_order_its_dials_come() {
    let mut calls = calls_of([[go(18), go(4)], [go(4), go(18)]].repeat(250));
    for most_handshakes in [500 * 5 / 2, 500 * 7 / 2] {
        let seen = play(&calls);
        assert_eq!((seen.failed, seen.connected.len()), (0, 1000));
        assert!(seen.handshakes <= most_handshakes, "{}", seen.handshakes);
        calls.shuffle(&mut SmallRng::seed_from_u64(1));
    }
}

#[test]
fn twice_the_nodes_take_twice_the_time_at_an_overloaded_server_and_none_loses_a_dial() {
    for nodes_per_address in [1, 8] {
        let address = NODE.repeat(nodes_per_address);
        let [half, all] = [800, 1600].map(|nodes| {
            let seen = play_in(SLOW, &calls_of(vec![&address; nodes / nodes_per_address]));
            assert_eq!((seen.failed, seen.connected.len()), (0, 2 * nodes));
            assert!(seen.handshakes <= nodes * 5 / 2, "{}", seen.handshakes);
            seen.end
        });
        assert!(all <= half * 22 / 10, "{half} {all}");
    }
}

#[test]
fn behind_a_full_link_a_node_takes_only_the_handshakes_that_it_needs() {
    let world = World {
        reply: 700,
        redials: true,
        ..FAST
    };
    // The third program has dialled long before the others, or long after.
    for (lone_port, most_missed) in [(39_000, 4), (42_000, 8)] {
        let mut calls = calls_of([[go(10), go(4), go(1)]; 1000]);
        let lone = calls.iter_mut().filter(|it| it.program.dials == 1);
        lone.for_each(|it| it.dial.port = lone_port);
        let seen = play_in(world, &calls);
        assert_eq!(seen.connected.len(), 3000);
        // A lone dial is worth one guess, and a few are not found by it.
        assert!(seen.failed <= most_missed, "{}", seen.failed);
        assert!(seen.handshakes <= 3030, "{}", seen.handshakes);
    }
}

#[test]
fn a_node_gets_its_second_connection_before_the_rest_of_the_fleet_gets_its_first() {
    let seen = play_in(SLOW, &calls_of([NODE; 1000]));
    let gap = |node: usize| seen.connected[&(2 * node)].abs_diff(seen.connected[&(2 * node + 1)]);
    assert!(seen.end > 4000 && (0..1000).all(|node| gap(node) < 500));
}

#[test]
fn a_lone_dial_does_not_wait_for_the_fleet() {
    let mut addresses = vec![NODE; 1000];
    let leader = [go(1)];
    addresses.push(&leader);
    // It comes after 1,100 ms.
    assert!(play_in(SLOW, &calls_of(addresses)).connected[&2000] < 1300);
}

#[test]
fn at_an_idle_server_no_dial_waits_for_slow_neighbours() {
    let slow = Program {
        stalls: true,
        ..go(1)
    };
    let seen = play(&calls_of([[slow, go(1)]; 30]));
    assert!(seen.connected.len() == 30 && seen.end < 100, "{seen:?}");
    // However many are slow, only a storm makes that a sign of overload.
    let late = [[slow, go(1)]; 100];
    let seen = play_in(World { turn: 8, ..FAST }, &calls_of(late));
    assert!(seen.connected.len() == 100 && seen.end < 500, "{seen:?}");
}

#[test]
fn a_second_program_whose_dials_are_mixed_with_the_firsts_is_searched_for_even_in_an_overload() {
    let mut calls = calls_of([NODE; 500]);
    mix_ports(&mut calls);
    let seen = play_in(SLOW, &calls);
    assert_eq!((seen.failed, seen.connected.len()), (0, 1000));
}

#[test]
fn a_dial_that_no_request_explains_is_answered_unless_the_server_is_overloaded() {
    let cancelled = Program {
        dials: 19,
        ..go(18)
    };
    let calls = calls_of([[cancelled, go(4)]; 400]);
    assert_eq!(play(&calls).closed, 0);
    let seen = play_in(SLOW, &calls);
    assert_eq!((seen.failed, seen.connected.len()), (0, 800));
    // The last three seconds' worth are answered.
    assert!(seen.handshakes <= 400 * 3 + 1500, "{}", seen.handshakes);
}

#[test]
fn a_client_of_another_library_is_answered_in_any_overload() {
    let python = Program {
        hello_bytes: 512,
        ..go(1)
    };
    let too_many_requests = Program { dials: 9, ..go(18) };
    let mut calls = calls_of([[too_many_requests, python, go(4)]; 700]);
    mix_ports(&mut calls);
    let seen = play_in(SLOW, &calls);
    assert!((0..700).all(|address| seen.connected.contains_key(&(3 * address + 1))));
}

#[test]
fn a_fleet_gets_through_a_balancer_that_tells_less_before_its_dials_time_out() {
    let changes: [fn(&mut Call); 2] = [
        |call| call.dial.numbering = None,
        |call| (call.dial.numbering, call.origin.client) = (None, None),
    ];
    let redials = true;
    for (change, most_handshakes) in changes.into_iter().zip([3, 7]) {
        // All 13,200 handshakes would take 26 s.
        let mut calls = calls_of([NODE; 600]);
        calls.iter_mut().for_each(change);
        let seen = play_in(World { redials, ..SLOW }, &calls);
        assert_eq!(seen.connected.len(), 1200);
        assert!(
            seen.handshakes <= 600 * most_handshakes,
            "{}",
            seen.handshakes
        );
    }
}

#[test]
fn no_mix_of_programs_loses_a_dial_that_it_waits_for() {
    for seed in 0..20 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut address = |_| {
            let programs = 0..random.random_range(1..12);
            Vec::from_iter(programs.map(|_| go([1, 1, 2, 4, 30][random.random_range(0..5)])))
        };
        let mut calls = calls_of(Vec::from_iter((0..100).map(&mut address)));
        if seed % 2 == 0 {
            calls.shuffle(random);
        }
        let seen = play(&calls);
        assert!(seen.failed == 0 && seen.closed > 0, "seed {seed}");
    }
}

#[test]
fn a_client_that_dials_once_for_many_requests_explains_no_other_dial() {
    let frugal = Program { dials: 1, ..go(3) };
    assert_eq!(play(&calls_of([[frugal; 3]; 500])).closed, 0);
}

#[test]
fn a_request_that_made_no_dial_does_not_stand_for_a_client_of_another_library() {
    let late_request = Program { dials: 9, ..go(10) };
    let python = Program {
        hello_bytes: 512,
        ..go(1)
    };
    assert_eq!(
        play(&calls_of([[late_request, python, go(9)]; 200])).failed,
        0
    );
}

#[test]
fn a_server_that_keeps_up_closes_only_dials_that_are_numbered_and_all_explained() {
    let changes: [fn(&mut Call); 2] = [
        |call| call.dial.numbering = None,
        |call| (call.dial.numbering, call.origin.client) = (None, None),
    ];
    for (change, share) in changes.into_iter().flat_map(|it| [(it, 1.0), (it, 0.3)]) {
        let (mut calls, mut random) = (calls_of([NODE; 200]), SmallRng::seed_from_u64(2));
        calls.retain(|_| random.random_bool(share));
        assert_eq!(play(&calls).failed, 0);
        calls.iter_mut().for_each(change);
        assert_eq!(play(&calls).closed, 0);
    }
}

#[test]
fn a_server_that_falls_a_little_behind_closes_no_dial_that_is_waited_for_whatever_the_balancer_tells()
 {
    let changes: [fn(&mut Call); 3] = [
        |_| {},
        |call| call.dial.numbering = None,
        |call| (call.dial.numbering, call.origin.client) = (None, None),
    ];
    for (change, share) in changes.into_iter().flat_map(|it| [(it, 1.0), (it, 0.3)]) {
        let (mut calls, mut random) = (calls_of([NODE; 300]), SmallRng::seed_from_u64(2));
        calls.retain(|_| random.random_bool(share));
        calls.iter_mut().for_each(change);
        assert_eq!(play(&calls).failed, 0);
    }
}

#[test]
fn in_an_overload_a_client_that_is_slow_to_reply_does_not_get_all_its_dials_answered() {
    let (start, mut queue) = (Instant::now(), Queue::new(Instant::now(), 4, MOST_PARKED));
    for call in calls_of([NODE]) {
        queue.note_held_back(start);
        queue.arrive(start, call.origin, call.dial, ());
    }
    let mut handshakes = 0;
    for now in (0..6000).map(|at| start + MILLISECOND * at) {
        queue.note_held_back(now);
        queue.tick(now);
        for _ in std::mem::take(&mut queue.fates) {
            handshakes += 1;
            queue.end_turn(now);
        }
    }
    assert_eq!(
        handshakes, 4,
        "two at first, and two once those are overdue"
    );
}

#[test]
fn with_no_balancer_spare_handshakes_come_last() {
    let mut calls = calls_of([NODE; 500]);
    calls.iter_mut().for_each(|it| it.dial.numbering = None);
    let seen = play(&calls);
    let (last_connected, last_handshake) = (seen.connected.values().max(), calls.len() as u32 / 4);
    assert!(
        *last_connected.unwrap() < last_handshake / 3,
        "{last_connected:?}"
    );
}

#[test]
fn a_false_header_neither_closes_nor_delays_the_dials_of_the_address_that_it_names() {
    let honest = calls_of([NODE; 50]);
    // Its requests would explain the node's dials and its own, and its stalled dials would hold them up.
    let stalling = Program {
        stalls: true,
        ..go(2)
    };
    for liar in [Program { dials: 2, ..go(24) }, stalling] {
        let mut calls = calls_of([[liar]; 50]);
        for call in &mut calls {
            (call.caller, call.origin.peer) = (call.caller + 1000, [10, 6, 6, 6].into());
        }
        let seen = play(&[&calls[..], &honest].concat());
        let times = Vec::from_iter(seen.connected.range(..1000).map(|it| *it.1));
        assert!(seen.failed == 0 && times.len() == 100 && times.iter().all(|&it| it < 200));
    }
}

#[test]
fn a_peer_gets_no_more_turns_by_naming_many_clients() {
    let (mut flood, mut fleet) = (calls_of([[go(1)]; 4000]), calls_of([[go(1); 600]]));
    for call in &mut flood {
        (call.caller, call.origin.peer) = (call.caller + 1000, [10, 6, 6, 6].into());
    }
    for call in &mut fleet {
        (call.dial.numbering, call.origin.client) = (None, None);
    }
    let seen = play(&[flood, fleet].concat());
    // They come after 200 ms, and half of the turns serve them in 300 more.
    assert!(seen.connected.range(..1000).all(|it| *it.1 < 600));
}

#[test]
fn a_program_that_stalls_its_handshakes_holds_up_its_neighbour_for_two_seconds_at_most() {
    let stalling = Program {
        stalls: true,
        ..go(150)
    };
    let seen = play(&calls_of([[stalling, go(1), stalling, stalling]; 2]));
    assert_eq!((seen.closed, seen.connected.len()), (0, 2));
    assert!(seen.connected.values().all(|&it| it < 2500), "{seen:?}");
}

#[test]
fn outside_a_storm_every_dial_is_answered_at_once() {
    let seen = play(&calls_of([NODE; 5]));
    assert!(
        seen.closed == 0 && seen.connected.values().all(|&it| it < 30),
        "{seen:?}"
    );
}

#[test]
fn a_client_whose_dial_was_wrongly_closed_gets_through_on_its_next_try() {
    let unlucky = [[Program { dials: 5, ..go(6) }, go(1), go(30)]; 100];
    let first = calls_of(unlucky);
    let failed = play(&first).failed;
    assert!(failed > 0);
    // Others dial for a second, and then the same happens again.
    let mut others = calls_of([[go(1)]; 2000]).repeat(10);
    others
        .iter_mut()
        .for_each(|it| it.origin.peer = [10, 0, 0, 11].into());
    others
        .iter_mut()
        .for_each(|it| (it.dial.numbering, it.caller) = (None, 5000));
    let mut second = first.clone();
    for call in &mut second {
        let numbering = call.dial.numbering.as_mut().unwrap();
        (numbering.number, numbering.latest) = (numbering.number + 36, numbering.latest + 36);
        call.caller += 1000;
    }
    let seen = play(&[first, others, second].concat());
    let is_connected = |caller| seen.connected.contains_key(&caller);
    assert!((0..300).all(|caller| is_connected(caller) || is_connected(caller + 1000)));
}

#[tokio::test]
async fn no_turn_is_lost_to_those_who_leave() {
    let (dials, Call { origin, dial, .. }) = (Dials::new(1), calls_of([[go(1)]])[0]);
    let [mut first, parked, unaware, mut last] = [(); 4].map(|()| dials.arrive(origin, dial));
    assert!(first.turn().await && last.turn().now_or_never().is_none());
    drop((parked, first, unaware));
    assert_eq!(last.turn().now_or_never(), Some(true));
    drop(last);
    assert!(!dials.is_busy() && !dials.has_parked());
}

#[test]
fn in_a_handover_requests_without_a_dial_cost_no_other_program_its_dials() {
    let drained = Program {
        requests: 22,
        ..go(18)
    };
    let mut calls = calls_of((0..200).map(|_| [drained, go(4)]));
    // The two programs dial at the same time, so their ports do not tell them apart.
    calls.iter_mut().for_each(|it| it.dial.port = 40_000);
    assert!(play(&calls).failed > 0);
    let handover = HANDOVER_TAIL;
    assert_eq!(play_in(World { handover, ..FAST }, &calls).closed, 0);
}
