//! The link against a model of one, the turns and the places by themselves, and crowds on their beat.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::net::Ipv4Addr;
use std::task::Poll;

use futures::FutureExt;
use futures::future::join_all;
use tokio::time::timeout;

use super::*;
use crate::{FlowId, Permit, Priority};

const MILLISECOND: Duration = Duration::from_millis(1);
const PLENTY: Cores = Cores { all: 8, large: 8 };

/// Each connection has an address of its own.
fn witness(connection: u64, is_late: bool) -> Witness {
    let address = Ipv4Addr::from(connection as u32).into();
    Witness {
        connection,
        address,
        is_late,
    }
}

/// Sends all that `link` allows into a link that carries `capacity` bytes a second, and whose
/// acknowledgements take `noise` longer than its queue. Returns each millisecond's queue and bytes carried.
fn saturate(
    link: &mut Link,
    capacity: f64,
    connections: u64,
    noise: impl Fn(u64) -> Duration,
) -> Vec<(Duration, f64)> {
    saturate_with_stalls(link, capacity, connections, noise, |_| false)
}

fn saturate_with_stalls(
    link: &mut Link,
    capacity: f64,
    connections: u64,
    noise: impl Fn(u64) -> Duration,
    is_stalled: impl Fn(u64) -> bool,
) -> Vec<(Duration, f64)> {
    let (mut queued, mut samples) = (0.0, VecDeque::new());
    let mut promptness = VecDeque::new();
    let step = |now: u64| {
        let sent = link.rate() / 1000.0;
        let carried = (capacity / 1000.0 * f64::from(!is_stalled(now))).min(queued + sent);
        queued = queued + sent - carried;
        let (delay, tolerance) = (Duration::from_secs_f64(queued / capacity), link.tolerance());
        let mut running = (now..).filter(|later| !is_stalled(*later));
        let drained = running.nth(delay.as_millis() as usize).unwrap();
        let delay = delay.max(Duration::from_millis(drained - now));
        samples.push_back((
            now + tolerance.as_millis() as u64,
            delay + noise(now) > tolerance,
        ));
        while let Some((_, is_late)) = samples.pop_front_if(|(due, _)| *due <= now) {
            link.hear(witness(now % connections, is_late));
        }
        let first_look = now + link::TOLERANCE.as_millis() as u64;
        promptness.push_back((first_look, delay + noise(now) <= link::TOLERANCE));
        if let Some((_, is_prompt)) = promptness.pop_front_if(|(due, _)| *due <= now) {
            link.note_promptness(witness(now % connections, false).address, is_prompt);
        }
        link.pass(MILLISECOND, sent, true);
        (delay, carried)
    };
    (0..6000).map(step).skip(3000).collect()
}

fn share_used(run: &[(Duration, f64)], capacity: f64) -> f64 {
    run.iter().map(|(_, carried)| carried).sum::<f64>() / (capacity * run.len() as f64 / 1000.0)
}

#[test]
fn a_link_of_any_speed_is_used_well_and_keeps_a_short_queue() {
    let mut link = Link::default();
    for capacity in [100e6, 650e6, 200e6, 12e9] {
        let run = saturate(&mut link, capacity, 1000, |_| Duration::ZERO);
        let longest = run.iter().map(|(delay, _)| *delay).max().unwrap();
        assert!(longest < 25 * MILLISECOND, "{capacity}: {longest:?}");
        let used = share_used(&run, capacity);
        assert!(used > 0.85, "{capacity}: {used}");
    }
}

#[test]
fn lateness_that_the_cache_does_not_cause_does_not_stop_it() {
    let uneven = |_| 20 * MILLISECOND;
    let held_back = |now| 40 * MILLISECOND * u32::from(now % 400 < 40);
    for noise in [&uneven as &dyn Fn(u64) -> Duration, &held_back] {
        let used = share_used(&saturate(&mut Link::default(), 650e6, 1000, noise), 650e6);
        assert!(used > 0.7, "{used}");
    }
    let mut link = Link::default();
    let first = link.rate();
    saturate(&mut link, 650e6, 3, |_| Duration::from_secs(1));
    assert!(link.rate() >= first, "three slow clients are no full link");
}

#[test]
fn a_host_that_stands_still_half_the_time_still_uses_the_other_half() {
    for period in [40, 100] {
        let mut link = Link::default();
        saturate(&mut link, 500e6, 1000, |_| Duration::ZERO);
        let is_stalled = |now| now % period < period / 2;
        let run = saturate_with_stalls(&mut link, 500e6, 1000, |_| Duration::ZERO, is_stalled);
        let used = share_used(&run, 250e6);
        assert!(used > 0.6, "{period}: {used}");
    }
}

#[test]
fn a_host_that_stands_still_at_random_from_its_start_does_not_stay_at_the_lowest_rate() {
    for seed in 1..6_u64 {
        let (mut random, mut is_stalled) = (seed * 0x9e3_779b_97f4_a7c1, false);
        // Its stalls last 40 ms on average, and so do the times in between.
        let stalls = Vec::from_iter((0..400_000).map(|_| {
            random ^= random << 13;
            random ^= random >> 7;
            random ^= random << 17;
            is_stalled ^= random.is_multiple_of(40);
            is_stalled
        }));
        // It has little to send at first, so the first cut goes all the way down.
        let mut link = Link::default();
        for now in 0..300 {
            link.hear(witness(now, stalls[now as usize] || now < 40));
            link.pass(MILLISECOND, 1000.0, false);
        }
        let is_stalled = |now| stalls[now as usize];
        let run = saturate_with_stalls(&mut link, 200e6, 1000, |_| Duration::ZERO, is_stalled);
        let used = share_used(&run, 100e6);
        assert!(used > 0.5, "seed {seed}: {used}");
    }
}

#[test]
fn steps_without_a_sample_do_not_hide_a_queue_that_stays() {
    let (mut link, mut sent) = (Link::default(), 0.0);
    for now in 0..10_000 {
        // Every write is late, but one step in five has none to judge.
        if now % 50 < 40 {
            link.hear(witness(now, true));
        }
        sent += link.rate() / 1000.0 * f64::from(now >= 2000);
        link.pass(MILLISECOND, link.rate() / 1000.0, true);
    }
    assert!(sent / 8.0 < 12e6, "it sent {sent} bytes in 8 s");
}

#[test]
fn a_full_link_gets_its_short_queue_back_after_a_fault() {
    let mut link = Link::default();
    saturate(&mut link, 650e6, 1000, |_| Duration::from_secs(1));
    assert!(link.tolerance() > 200 * MILLISECOND);
    let run = saturate(&mut link, 650e6, 1000, |_| Duration::ZERO);
    let longest = run.iter().map(|(delay, _)| *delay).max().unwrap();
    assert!(longest < 25 * MILLISECOND, "{longest:?}");
    assert!(share_used(&run, 650e6) > 0.85);
}

#[test]
fn bursts_too_short_to_fill_a_queue_do_not_raise_the_rate() {
    let mut link = Link::default();
    let first = link.rate();
    for now in 0..10_000 {
        let is_burst = now % 200 < 20;
        let sent = if is_burst { link.rate() / 1000.0 } else { 0.0 };
        link.pass(MILLISECOND, sent, is_burst);
    }
    assert!(link.rate() <= first, "{}", link.rate());
}

#[test]
fn a_client_that_is_on_time_while_the_others_stay_late_is_not_paced_with_them() {
    let (mut link, near) = (Link::default(), witness(5000, false));
    for now in 0..30_000 {
        link.hear(witness(now % 300, true));
        if now % 50 == 0 {
            link.hear(near);
        }
        link.pass(MILLISECOND, link.rate() / 1000.0, true);
        assert!(now < 200 || !link.paces(near.address), "at {now} ms");
        assert!(link.paces(witness(now % 300, true).address));
    }
    link.hear(witness(5000, true));
    assert!(link.paces(near.address));
}

#[test]
fn a_timely_client_is_found_even_if_it_is_never_sampled_together_with_the_late_ones() {
    let (mut link, near) = (Link::default(), witness(5000, false));
    for now in 0..10_000 {
        match now % 50 {
            0..20 => link.hear(witness(now % 300, true)),
            35 => link.hear(near),
            _ => {}
        }
        link.pass(MILLISECOND, link.rate() / 1000.0, true);
        assert!(link.paces(witness(now % 300, true).address));
    }
    assert!(!link.paces(near.address), "at {} B/s", link.rate());
}

#[test]
fn a_clients_turn_does_not_wake_its_streams_of_another_priority() {
    for principal in [0, 11, u64::MAX] {
        let normal = FlowId::new(1, principal);
        let low = normal.or_priority(crate::Priority::LOW);
        assert_ne!(Class::Medium.bit(&normal), Class::Medium.bit(&low));
    }
}

fn turn(class: Class, is_paced: bool) -> Turn {
    Turn {
        class,
        flow: FlowId::SERVER,
        is_paced,
    }
}

#[test]
fn own_answers_go_nearly_first_on_a_full_link_and_no_class_starves() {
    let (paced, moment) = (|class| turn(class, true), std::time::Instant::now());
    let (mut turns, mut sent) = (Turns::default(), [0_usize; 5]);
    // A class that was alone for long owes nothing afterwards.
    turns.ask(paced(Class::Crowd), (), moment);
    for now in 0..1000 + 4950 {
        if now == 1000 {
            sent = [0; 5];
            Class::ALL[..4]
                .iter()
                .for_each(|class| turns.ask(paced(*class), (), moment));
        }
        turns.earn(MILLISECOND, 1e7);
        while let Some((turn, running, ())) = turns.grant(PLENTY, moment) {
            sent[turn.class as usize] += 1;
            turns.ask(turn, (), moment);
            turns.finish(
                turn,
                running,
                Spent {
                    bytes: 10_000,
                    work: Duration::ZERO,
                },
            );
        }
    }
    let mut shares = sent.into_iter().zip([3200, 800, 600, 200, 150]);
    assert!(
        shares.all(|(count, share)| count.abs_diff(share) <= 2),
        "{sent:?}"
    );
}

#[test]
fn large_answers_keep_to_their_cores_and_a_full_link_holds_up_nobody_who_is_off_it() {
    let granted = |cores| {
        let (mut turns, now) = (Turns::default(), std::time::Instant::now());
        for class in Class::ALL.into_iter().cycle().take(100) {
            turns.ask(turn(class, true), (), now);
            if class != Class::Medium {
                turns.ask(turn(class, false), (), now);
            }
        }
        let all = Vec::from_iter(std::iter::from_fn(|| turns.grant(cores, now)));
        assert!(all.iter().all(|(turn, ..)| !turn.is_paced));
        Class::ALL.map(|class| all.iter().filter(|(it, ..)| it.class == class).count())
    };
    assert_eq!(granted(PLENTY), [20, 0, 6, 2, 20]);

    assert_eq!(granted(Cores { large: 1, ..PLENTY }), [20, 0, 1, 0, 20]);
}

#[test]
fn cores_are_shared_by_kind_and_by_the_time_that_turns_take() {
    let (mut turns, now) = (Turns::default(), std::time::Instant::now());
    let scans = (0..1000).map(|principal| FlowId::new(0, principal));
    let low = FlowId::new(2, 0).or_priority(Priority::LOW);
    for flow in scans.chain([FlowId::new(1, 0), low]) {
        turns.ask(
            Turn {
                flow,
                ..turn(Class::Medium, false)
            },
            (),
            now,
        );
    }
    let (mut worked, one) = ([Duration::ZERO; 3], Cores { all: 1, large: 1 });
    while worked[2] < 100 * MILLISECOND {
        let (turn, running, ()) = turns.grant(one, now).unwrap();
        let work = MILLISECOND * [5, 1, 1][turn.flow.kind as usize];
        worked[turn.flow.kind as usize] += work;
        turns.ask(turn, (), now);
        turns.finish(turn, running, Spent { bytes: 0, work });
    }
    assert!(
        worked[..2]
            .iter()
            .all(|it| it.as_millis().abs_diff(1600) < 50),
        "{worked:?}"
    );
}

/// Admits answers of one client until one has to wait. All these clients are of one kind.
fn admit_all(scheduler: &Arc<Scheduler>, class: Class, client: u64, bytes: usize) -> Vec<Permit> {
    let admit = || {
        scheduler
            .memory(class)
            .try_admit(FlowId::new(0, client), Class::seats_for(bytes))
    };
    std::iter::from_fn(admit).collect()
}

/// Leaves no seat for any further client of that kind.
fn fill(scheduler: &Arc<Scheduler>, class: Class) -> Vec<Permit> {
    let admit = |client| scheduler.memory(class).try_admit(FlowId::new(0, client), 1);
    (1 << 40..).map_while(admit).collect()
}

#[tokio::test]
async fn one_client_cannot_fill_a_class_and_a_full_class_holds_up_no_other() {
    let scheduler = Scheduler::new(1);
    let held = [1, 2, 3].map(|client| admit_all(&scheduler, Class::Bulk, client, 0));
    assert_eq!(held.each_ref().map(Vec::len), [384, 86, 28]);
    assert!(scheduler.memory(Class::Bulk).is_full());
    assert_eq!(admit_all(&scheduler, Class::Shared, 1, 0).len(), 768);
    assert_eq!(admit_all(&scheduler, Class::Small, 1, 0).len(), 3072);
    drop(held);
    assert_eq!(admit_all(&scheduler, Class::Bulk, 3, 0).len(), 384);
}

#[tokio::test]
async fn answers_that_hold_large_pieces_fill_a_class_sooner() {
    let scheduler = Scheduler::new(1);
    assert_eq!(admit_all(&scheduler, Class::Bulk, 1, 2 << 20).len(), 96);
    let mut held = admit_all(&scheduler, Class::Bulk, 1, 0);
    held.iter_mut().take(128).for_each(|it| it.resize(2));
    assert!(scheduler.memory(Class::Bulk).is_full());
}

#[tokio::test]
async fn slow_listers_leave_seats_for_controllers_of_their_own_kind_and_for_other_kinds_lists() {
    let scheduler = Scheduler::new(1);
    let admit = |flow| scheduler.memory(Class::Bulk).try_admit(flow, 1);
    let list = |kind, client| admit(FlowId::new(kind, client).or_priority(Priority::LOW));
    let mut listers = Vec::from_iter((0..1600).filter_map(|client| list(0, client)));
    listers.iter_mut().for_each(|it| it.resize(3));
    let controllers = Vec::from_iter((0..20).filter_map(|client| admit(FlowId::new(0, client))));
    assert_eq!((listers.len(), controllers.len()), (512, 20));
    assert!(list(1, 0).is_some());
}

#[tokio::test]
async fn a_full_queue_refuses_at_once_and_keeps_room_for_another_client() {
    let scheduler = Scheduler::new(1);
    for &class in &Class::ALL[..4] {
        let _held = fill(&scheduler, class);
        let wait = |client| {
            let mut waiting = Box::pin(scheduler.memory(class).admit(FlowId::new(0, client), 1, 0));
            waiting.as_mut().now_or_never().is_none().then_some(waiting)
        };
        let queued = Vec::from_iter(std::iter::from_fn(|| wait(1)));
        assert_eq!(queued.len(), class.rules().waiting);
        let others = Vec::from_iter((2..).map_while(wait));
        assert_eq!(others.len(), class.rules().waiting / 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowd_that_waited_together_is_refused_in_time_and_a_few_at_once() {
    let (scheduler, began) = (Scheduler::new(1), Instant::now());
    let _held = fill(&scheduler, Class::Bulk);
    let refusals = join_all((0..4000).map(async |client| {
        assert!(
            scheduler
                .memory(Class::Bulk)
                .admit(FlowId::new(0, client), 1, 0)
                .await
                .is_err()
        );
        began.elapsed().as_millis() / 100
    }));
    let mut in_each_tenth = BTreeMap::<_, usize>::new();
    for tenth in refusals.await {
        *in_each_tenth.entry(tenth).or_default() += 1;
    }
    let is_fine = |(tenth, count): (&u128, &usize)| (100..=140).contains(tenth) && *count < 120;
    assert!(in_each_tenth.iter().all(is_fine), "{in_each_tenth:?}");
}

fn local_connection() -> Connection {
    Connection::new(Some((Ipv4Addr::LOCALHOST, 1).into()))
}

#[tokio::test(start_paused = true)]
async fn turns_of_connections_that_stall_or_leave_go_to_the_others() {
    let scheduler = Scheduler::new(1);
    let write = |chunks: usize, then_stalls: bool| {
        let (connection, scheduler) = (local_connection(), scheduler.clone());
        tokio::spawn(connection.clone().run(async move {
            let turn = |_: &mut std::task::Context| match connection.take_turn(
                &scheduler,
                Class::Bulk,
                &FlowId::SERVER,
            ) {
                true => Poll::Ready(()),
                false => Poll::Pending,
            };
            for _ in 0..chunks {
                poll_fn(turn).await;
                connection.spend(Class::Bulk, &FlowId::SERVER, 200 << 10, Duration::ZERO);
            }
            if then_stalls {
                std::future::pending().await
            }
            Ok(())
        }))
    };
    let (_stalled, leaving) = (
        [(); 9].map(|()| write(1, true)),
        [(); 9].map(|()| write(1000, false)),
    );
    let readers = [(); 9].map(|()| write(100, false));
    tokio::task::yield_now().await;
    leaving.iter().for_each(|task| task.abort());
    let outcomes = timeout(MILLISECOND, join_all(readers)).await.unwrap();
    assert!(outcomes.into_iter().all(|it| it.unwrap().is_ok()));
}

/// A thousand connections with two watchers each.
struct Fleet {
    scheduler: Arc<Scheduler>,
    wakers: Vec<std::task::Waker>,
    turns: Arc<Mutex<Vec<Instant>>>,
}

impl Fleet {
    /// Returns once its joins no longer count as a storm.
    async fn new(crowds: [usize; 2]) -> Self {
        let fleet = Self::gathering(crowds);
        tokio::time::sleep(Duration::from_secs(1)).await;
        fleet
    }

    fn gathering(crowds: [usize; 2]) -> Self {
        let scheduler = Scheduler::new(1);
        tokio::spawn(scheduler.clone().run());
        let (turns, mut wakers) = (Arc::<Mutex<Vec<Instant>>>::default(), Vec::new());
        // Their ports give them consecutive numbers. Their IDs would not, while other tests run.
        for port in 1..=1000 {
            let address = (Ipv4Addr::LOCALHOST, port).into();
            let peer = crate::Peer::detached_at(crate::Caller::anonymous(), address);
            let (connection, turns) = (peer.connection, turns.clone());
            let crowds = crowds.map(|watchers| Crowd::of(watchers).unwrap());
            wakers.extend(crowds.map(|it| connection.crowd_waker(&scheduler, it, &FlowId::SERVER)));
            tokio::spawn(connection.clone().run(poll_fn(move |_| {
                (turns.lock()).extend(connection.has_crowd_turn().then(Instant::now));
                Poll::Pending
            })));
        }
        Self {
            scheduler,
            wakers,
            turns,
        }
    }

    /// Wakes all watchers, and counts the turns within `time` by how long they took to come.
    async fn event(&self, time: Duration) -> BTreeMap<Duration, usize> {
        let began = Instant::now();
        self.wakers.iter().for_each(std::task::Waker::wake_by_ref);
        tokio::time::sleep(time).await;
        let mut after_each = BTreeMap::new();
        for turn in self.turns.lock().drain(..) {
            *after_each.entry(turn - began).or_default() += 1;
        }
        after_each
    }
}

#[tokio::test(start_paused = true)]
async fn a_quiet_crowd_writes_at_once_and_a_busy_one_is_spread_over_its_period() {
    const PERIOD: Duration = Duration::from_millis(32);
    let fleet = Fleet::new([1024; 2]).await;
    let quiet = fleet.event(4 * PERIOD).await;
    assert_eq!(quiet.get(&Duration::ZERO), Some(&1000));
    let busy = fleet.event(4 * PERIOD).await;
    assert_eq!(
        busy.values().sum::<usize>(),
        1000,
        "a connection's watchers go together"
    );
    assert!(
        busy.iter()
            .all(|(wait, count)| *wait <= PERIOD && *count < 130),
        "{busy:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_crowd_that_is_gathering_writes_at_once_at_first_and_then_less_often() {
    // It is four times as long while the crowd gathers.
    const PERIOD: Duration = Duration::from_millis(51);
    let fleet = Fleet::gathering([1024; 2]);
    fleet.scheduler.set_free_cores(4.0, 4.0);
    let quiet = fleet.event(3 * PERIOD).await;
    assert_eq!(quiet.get(&Duration::ZERO), Some(&1000));
    let longest_wait = async || {
        let mut turns = fleet.event(8 * PERIOD).await;
        assert_eq!(turns.values().sum::<usize>(), 1000);
        turns.pop_last().unwrap().0
    };
    assert!((3 * PERIOD..=4 * PERIOD).contains(&longest_wait().await));
    assert!(longest_wait().await <= PERIOD);
}

#[tokio::test(start_paused = true)]
async fn a_busy_crowd_keeps_to_its_budget_and_stays_spread_while_that_changes() {
    let (fleet, mut turns) = (Fleet::new([2048, 1024]).await, Vec::new());
    for step in 0..400 {
        // The smaller crowd's period varies between 186 and 227 ms.
        let free = 1.9 + f64::from(step / 20 % 3) * 0.1;
        fleet.scheduler.set_free_cores(free, 4.0);
        let of_step = fleet.event(Duration::from_millis(10)).await;
        turns.extend(of_step.into_values().filter(|_| step >= 100));
    }
    let each = turns.iter().sum::<usize>() / 1000;
    assert!((12..=16).contains(&each), "{each} writes in 3 s");
    assert!(turns.iter().all(|count| *count < 400), "{turns:?}");
}

/// Opens 300 watchers of one crowd on one connection from another machine. Each has `events` events
/// of 4 KB to send. Returns how long it took until every one had sent its first.
async fn time_until_all_watchers_are_served(events: usize) -> Duration {
    let scheduler = Scheduler::new(1);
    tokio::spawn(scheduler.clone().run());
    let watch = move |request: http::Request<axum::body::Body>| {
        let peer: &crate::Peer = request.extensions().get().unwrap();
        let (connection, mut left) = (peer.connection.clone(), events);
        let waker = connection.crowd_waker(&scheduler, Crowd::of(1600).unwrap(), &FlowId::SERVER);
        let events = futures::stream::poll_fn(move |_| {
            if connection.has_crowd_turn() && left > 0 {
                left -= 1;
                connection.spend(Class::Crowd, &FlowId::SERVER, 4000, Duration::ZERO);
                return Poll::Ready(Some(Ok::<_, crate::BoxError>(vec![0; 4000])));
            }
            if left > 0 {
                waker.wake_by_ref();
            }
            Poll::Pending
        });
        let response = http::Response::new(axum::body::Body::from_stream(events));
        std::future::ready(Ok::<_, crate::BoxError>(response))
    };
    let peer = crate::Peer {
        connection: Connection::new(Some((Ipv4Addr::new(192, 0, 2, 1), 1).into())),
        ..crate::Peer::detached(crate::Caller::anonymous())
    };
    let (io, server) = tokio::io::duplex(1 << 20);
    tokio::spawn(crate::serve_stream(server, tower::service_fn(watch), peer));
    let mut settings = h2::client::Builder::new();
    settings.initial_window_size(1 << 30);
    settings.initial_connection_window_size(1 << 30);
    let (mut client, conversation) = settings.handshake::<_, &[u8]>(io).await.unwrap();
    tokio::spawn(conversation);
    let began = Instant::now();
    let firsts = (0..300).map(|_| {
        let request = http::Request::get("http://cache/").body(()).unwrap();
        let (response, _) = client.send_request(request, true).unwrap();
        async {
            let mut body = response.await.unwrap().into_body();
            body.data().await.unwrap().unwrap();
            body
        }
    });
    join_all(firsts).await;
    began.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_connections_watchers_all_go_in_one_beat_even_if_that_takes_several_turns() {
    let took = time_until_all_watchers_are_served(1).await;
    assert!(took < 20 * MILLISECOND, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_watcher_with_a_backlog_does_not_keep_the_later_streams_of_its_connection_waiting() {
    // A turn each is 34 MB, and all the backlogs are 600 MB.
    let took = time_until_all_watchers_are_served(500).await;
    assert!(took < 200 * MILLISECOND, "{took:?}");
}

/// How many turns of `class` nine connections are given at once.
fn turns_at_once(scheduler: &Arc<Scheduler>, class: Class) -> usize {
    let connections = [(); 9].map(|()| local_connection());
    connections
        .iter()
        .for_each(|it| _ = it.take_turn(scheduler, class, &FlowId::SERVER));
    let has_turn = |it: &&Connection| it.take_news(&mut VecDeque::new()).granted != 0;
    let count = connections.iter().filter(has_turn).count();
    connections.iter().for_each(|it| it.give_back_turns(true));
    count
}

#[tokio::test]
async fn large_answers_give_way_to_urgent_reads_but_never_stop() {
    let scheduler = Scheduler::new(9);
    let turns =
        || [Class::Medium, Class::Shared, Class::Bulk].map(|it| turns_at_once(&scheduler, it));
    let few = [(); 3].map(|()| scheduler.urgent());
    assert_eq!(turns(), [8, 5, 5]);
    let many = [(); 100].map(|()| scheduler.urgent());
    assert_eq!(turns(), [8, 1, 1]);
    drop((few, many));
    assert_eq!(turns(), [8, 8, 8]);
}

/// A connection with thousands of woken streams seldom gets as far as the one that asked for the turn.
#[tokio::test(start_paused = true)]
async fn turns_that_are_held_and_not_used_starve_nobody() {
    let scheduler = Scheduler::new(1);
    let (flood, reader) = ([(); 8].map(|()| local_connection()), local_connection());
    let ask = |it: &Connection| _ = it.take_turn(&scheduler, Class::Medium, &FlowId::new(1, 1));
    let is_granted = |it: &Connection| it.take_news(&mut VecDeque::new()).granted != 0;
    let (flow, mut turns) = (FlowId::new(2, 2), 0);
    flood.iter().for_each(ask);
    for _ in 0..100 {
        reader.take_turn(&scheduler, Class::Bulk, &flow);
        for connection in flood.iter().filter(|it| is_granted(it)) {
            tokio::time::advance(4 * MILLISECOND).await;
            connection.give_back_turns(false);
            ask(connection);
        }
        if is_granted(&reader) {
            turns += 1;
            reader.spend(Class::Bulk, &flow, 512 << 10, MILLISECOND);
            reader.give_back_turns(false);
        }
    }
    assert!(turns > 90, "{turns} turns");
}

#[tokio::test(start_paused = true)]
async fn a_connection_whose_requests_wait_for_their_first_turn_opens_no_more() {
    let (opened, gate) = (
        Arc::new(AtomicUsize::new(0)),
        tokio_util::sync::CancellationToken::new(),
    );
    let (count, turn) = (opened.clone(), gate.clone());
    let answer = move |request: http::Request<axum::body::Body>| {
        count.fetch_add(1, Relaxed);
        let turn = turn.clone();
        async move {
            let peer: &crate::Peer = request.extensions().get().unwrap();
            let _deferred = peer.connection.defer_request();
            turn.cancelled().await;
            Ok::<_, crate::BoxError>(http::Response::new(axum::body::Body::empty()))
        }
    };
    let (peer, (io, server)) = (
        crate::Peer::detached(crate::Caller::anonymous()),
        tokio::io::duplex(1 << 20),
    );
    tokio::spawn(crate::serve_stream(server, tower::service_fn(answer), peer));
    let (mut client, conversation) = h2::client::handshake(io).await.unwrap();
    tokio::spawn(conversation);
    tokio::time::sleep(MILLISECOND).await;
    let request = || http::Request::get("http://cache/").body(()).unwrap();
    let answers =
        Vec::from_iter((0..2000).map(|_| client.send_request(request(), true).unwrap().0));
    tokio::time::sleep(MILLISECOND).await;
    assert!((64..=256).contains(&opened.load(Relaxed)), "{opened:?}");
    gate.cancel();
    assert!(join_all(answers).await.iter().all(Result::is_ok));
}
