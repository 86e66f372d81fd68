//! The link against a model of one, the turns and the places by themselves, and crowds on their beat.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::net::Ipv4Addr;
use std::task::Poll;

use futures::FutureExt;
use futures::future::join_all;

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);
const PLENTY: Cores = Cores {
    all: 8,
    large: 8,
    bulk: 8,
};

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
    let (mut queued, mut samples) = (0.0, VecDeque::new());
    let mut promptness = VecDeque::new();
    let step = |now: u64| {
        let sent = link.rate() / 1000.0;
        let carried = (capacity / 1000.0).min(queued + sent);
        queued = queued + sent - carried;
        let (delay, tolerance) = (Duration::from_secs_f64(queued / capacity), link.tolerance());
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
fn own_answers_go_nearly_first_on_a_full_link_and_no_class_starves() {
    let paced = |class| Turn {
        class,
        is_paced: true,
    };
    let (mut turns, mut sent) = (Turns::default(), [0_usize; 5]);
    // A class that was alone for long owes nothing afterwards.
    turns.ask(paced(Class::Crowd), ());
    for now in 0..1000 + 5750 {
        if now == 1000 {
            sent = [0; 5];
            Class::ALL[..4]
                .iter()
                .for_each(|class| turns.ask(paced(*class), ()));
        }
        turns.earn(MILLISECOND, 1e7);
        while let Some((turn, ())) = turns.grant(PLENTY) {
            sent[turn.class as usize] += 1;
            turns.ask(turn, ());
            turns.finish(turn, 10_000);
        }
    }
    let mut shares = sent.into_iter().zip([3200, 1600, 600, 200, 150]);
    assert!(
        shares.all(|(count, share)| count.abs_diff(share) <= 2),
        "{sent:?}"
    );
}

#[test]
fn large_answers_keep_to_their_cores_and_a_full_link_holds_up_nobody_who_is_off_it() {
    let granted = |cores| {
        let mut turns = Turns::default();
        for class in Class::ALL.into_iter().cycle().take(100) {
            turns.ask(
                Turn {
                    class,
                    is_paced: true,
                },
                (),
            );
            if class != Class::Medium {
                turns.ask(
                    Turn {
                        class,
                        is_paced: false,
                    },
                    (),
                );
            }
        }
        let all = Vec::from_iter(std::iter::from_fn(|| turns.grant(cores)));
        assert!(all.iter().all(|(turn, ())| !turn.is_paced));
        Class::ALL.map(|class| all.iter().filter(|(it, ())| it.class == class).count())
    };
    assert_eq!(granted(PLENTY), [20, 0, 6, 2, 20]);
    assert_eq!(granted(Cores { bulk: 1, ..PLENTY }), [20, 0, 7, 1, 20]);
    assert_eq!(granted(Cores { large: 1, ..PLENTY }), [20, 0, 1, 0, 20]);
}

/// Admits answers of one client until one has to wait.
fn admit_all(scheduler: &Arc<Scheduler>, class: Class, client: u64, bytes: usize) -> Vec<Permit> {
    let admit = || tokio::task::unconstrained(scheduler.admit(class, client, bytes));
    std::iter::from_fn(|| admit().now_or_never()?.ok()).collect()
}

#[tokio::test]
async fn one_client_cannot_fill_a_class_and_a_full_class_holds_up_no_other() {
    let scheduler = Scheduler::new(1);
    let held = [1, 2, 3].map(|client| admit_all(&scheduler, Class::Bulk, client, 0));
    assert_eq!(held.each_ref().map(Vec::len), [384, 128, 0]);
    assert!(scheduler.is_full(Class::Bulk));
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
    held.iter_mut().take(128).for_each(|it| it.hold(1 << 20));
    assert!(scheduler.is_full(Class::Bulk));
}

#[test]
fn a_full_queue_refuses_at_once_and_keeps_room_for_another_client() {
    for class in &Class::ALL[..4] {
        let mut places = Places::new(class.rules());
        let queued = std::iter::from_fn(|| places.arrive(1, 1, ())).count();
        assert_eq!(queued, class.rules().waiting);
        assert!(places.is_flooded());
        assert_eq!(std::iter::from_fn(|| places.arrive(2, 1, ())).count(), 32);
        let others = (3..).map_while(|client| places.arrive(client, 1, ()));
        assert_eq!(32 + others.count(), class.rules().waiting);
    }
}

#[test]
fn waiting_clients_take_turns() {
    let mut places = Places::new(Class::Bulk.rules());
    let tickets = [1, 1, 1, 2, 3, 2].map(|client| places.arrive(client, 1, client).unwrap());
    places.leave(&tickets[4]);
    let order = Vec::from_iter(std::iter::from_fn(|| places.start_next()));
    assert_eq!(order, [1, 2, 1, 2, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_crowd_that_waited_together_is_refused_in_time_and_a_few_at_once() {
    let (scheduler, began) = (Scheduler::new(1), Instant::now());
    let _held = [1, 2].map(|client| admit_all(&scheduler, Class::Bulk, client, 0));
    let refusals = join_all((0..4000).map(async |client| {
        assert!(scheduler.admit(Class::Bulk, client, 0).await.is_err());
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
            let turn =
                |_: &mut std::task::Context| match connection.take_turn(&scheduler, Class::Bulk) {
                    true => Poll::Ready(()),
                    false => Poll::Pending,
                };
            for _ in 0..chunks {
                poll_fn(turn).await;
                connection.spend(Class::Bulk, 200 << 10);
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

#[tokio::test(start_paused = true)]
async fn a_quiet_crowd_writes_at_once_and_a_busy_one_is_spread_over_its_period() {
    const PERIOD: Duration = Duration::from_millis(50);
    let scheduler = Scheduler::new(1);
    tokio::spawn(scheduler.clone().run());
    let (turns, mut wakers) = (Arc::<Mutex<Vec<Instant>>>::default(), Vec::new());
    for _ in 0..1000 {
        let (connection, turns) = (local_connection(), turns.clone());
        wakers.extend([(); 2].map(|()| connection.crowd_waker(&scheduler, PERIOD)));
        tokio::spawn(connection.clone().run(poll_fn(move |_| {
            turns
                .lock()
                .extend(connection.has_turn(Class::Crowd).then(Instant::now));
            Poll::Pending
        })));
    }
    let event = async || {
        let began = Instant::now();
        wakers.iter().for_each(std::task::Waker::wake_by_ref);
        tokio::time::sleep(4 * PERIOD).await;
        let mut after_each = BTreeMap::<_, usize>::new();
        for turn in turns.lock().drain(..) {
            *after_each.entry(turn - began).or_default() += 1;
        }
        after_each
    };
    assert_eq!(event().await.get(&Duration::ZERO), Some(&1000));
    let busy = event().await;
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

/// Opens 300 watchers of one crowd on one connection from another machine. Each has `events` events
/// of 4 KB to send. Returns how long it took until every one had sent its first.
async fn time_until_all_watchers_are_served(events: usize) -> Duration {
    let scheduler = Scheduler::new(1);
    tokio::spawn(scheduler.clone().run());
    let watch = move |request: http::Request<axum::body::Body>| {
        let peer: &crate::Peer = request.extensions().get().unwrap();
        let (connection, mut left) = (peer.connection.clone(), events);
        let waker = connection.crowd_waker(&scheduler, Duration::from_millis(50));
        let events = futures::stream::poll_fn(move |_| {
            if connection.has_turn(Class::Crowd) && left > 0 {
                left -= 1;
                connection.spend(Class::Crowd, 4000);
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
    connections.iter().for_each(|it| scheduler.ask(class, it));
    let has_turn = |it: &&Connection| it.take_news(&mut VecDeque::new()).granted != 0;
    let count = connections.iter().filter(has_turn).count();
    connections.iter().for_each(|it| it.give_back_turns(true));
    count
}

#[tokio::test]
async fn only_a_flood_of_bulk_answers_is_kept_to_one_core_and_only_while_it_lasts() {
    let scheduler = Scheduler::new(9);
    let _held = [1, 2].map(|client| admit_all(&scheduler, Class::Bulk, client, 0));
    let wait = |_| {
        let admit = tokio::task::unconstrained(scheduler.admit(Class::Bulk, 3, 0));
        let mut waiting = Box::pin(admit);
        assert!(waiting.as_mut().now_or_never().is_none());
        waiting
    };
    let _queue = Vec::from_iter((0..Class::Bulk.rules().places).map(wait));
    assert_eq!(turns_at_once(&scheduler, Class::Bulk), 8);
    let one_too_many = wait(0);
    assert_eq!(turns_at_once(&scheduler, Class::Bulk), 1);
    assert_eq!(turns_at_once(&scheduler, Class::Shared), 8);
    drop(one_too_many);
    assert_eq!(turns_at_once(&scheduler, Class::Bulk), 8);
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
