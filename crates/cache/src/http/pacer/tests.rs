//! The pacer against a model of a link, and crowds on their beat.

use std::collections::VecDeque;

use futures::future::join_all;
use tidemark_net::{Caller, Peer};

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);

/// Sends all that `speed` allows into a link that carries `capacity` bytes a second, and whose
/// acknowledgements take `noise` longer than its queue. Returns each millisecond's queue and bytes carried.
fn saturate(
    speed: &mut Speed,
    capacity: f64,
    connections: u64,
    noise: impl Fn(u64) -> Duration,
) -> Vec<(Duration, f64)> {
    let (mut queued, mut samples) = (0.0, VecDeque::new());
    let step = |now: u64| {
        let sent = speed.rate() / 1000.0;
        let carried = (capacity / 1000.0).min(queued + sent);
        queued = queued + sent - carried;
        let (delay, tolerance) = (
            Duration::from_secs_f64(queued / capacity),
            speed.tolerance(),
        );
        samples.push_back((
            now + tolerance.as_millis() as u64,
            delay + noise(now) > tolerance,
        ));
        while let Some((_, is_late)) = samples.pop_front_if(|(due, _)| *due <= now) {
            speed.witness(now % connections, is_late);
        }
        speed.pass(MILLISECOND, sent, true);
        (delay, carried)
    };
    (0..6000).map(step).skip(3000).collect()
}

fn share_used(run: &[(Duration, f64)], capacity: f64) -> f64 {
    run.iter().map(|(_, carried)| carried).sum::<f64>() / (capacity * run.len() as f64 / 1000.0)
}

#[test]
fn a_link_of_any_speed_is_used_well_and_keeps_a_short_queue() {
    let mut speed = Speed::default();
    for capacity in [100e6, 650e6, 200e6, 12e9] {
        let run = saturate(&mut speed, capacity, 1000, |_| Duration::ZERO);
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
        let used = share_used(&saturate(&mut Speed::default(), 650e6, 1000, noise), 650e6);
        assert!(used > 0.7, "{used}");
    }
    let mut speed = Speed::default();
    let first = speed.rate();
    saturate(&mut speed, 650e6, 3, |_| Duration::from_secs(1));
    assert!(speed.rate() >= first, "three slow clients are no full link");
}

#[test]
fn own_traffic_goes_nearly_first_and_no_kind_starves() {
    const KINDS: [Traffic; 4] = [Traffic::Own, Traffic::Crowd, Traffic::Copy, Traffic::Bulk];
    let mut budget = Budget::default();
    // A kind that was alone for long owes nothing afterwards.
    for _ in 0..1000 {
        budget.earn(MILLISECOND, 1e6);
        assert!(budget.try_spend(Traffic::Crowd, 1000.0));
    }
    for kind in KINDS.into_iter().cycle().take(4000) {
        budget.wait(kind, 1000.0, kind, false);
    }
    let mut released = Vec::new();
    for _ in 0..415 {
        budget.earn(MILLISECOND, 1e6);
        assert!(!budget.try_spend(Traffic::Own, 1.0), "others wait");
        released.extend(std::iter::from_fn(|| budget.release()));
    }
    let counts = KINDS.map(|kind| released.iter().filter(|it| **it == kind).count());
    let mut shares = counts.into_iter().zip([320, 15, 60, 20]);
    assert!(
        shares.all(|(count, share)| count.abs_diff(share) <= 1),
        "{counts:?}"
    );
}

#[test]
fn a_watcher_with_a_backlog_does_not_keep_an_earlier_write_waiting() {
    let (mut budget, mut released) = (Budget::default(), Vec::new());
    budget.wait(Traffic::Crowd, 1000.0, "turn", false);
    budget.wait(Traffic::Crowd, 1000.0, "earlier", true);
    for _ in 0..3 {
        budget.wait(Traffic::Crowd, 1000.0, "backlog", true);
        budget.earn(MILLISECOND, 1e6);
        released.extend(budget.release());
    }
    assert_eq!(released, ["earlier", "backlog", "backlog"]);
}

#[tokio::test(start_paused = true)]
async fn a_crowd_is_spread_over_the_period_and_a_connections_watchers_go_together() {
    const PERIOD: Duration = Duration::from_millis(50);
    let pacer = Arc::new(Pacer::default());
    tokio::spawn(pacer.clone().run());
    let connections = [(); 1000].map(|()| Peer::detached(Caller::anonymous()).connection);
    let (event, began) = (Notify::new(), Instant::now());
    let watch = async |(nth, connection): (usize, &Connection)| {
        let turn = Turn::new(&pacer, connection.clone(), nth as u32 * (u32::MAX / 1000));
        turn.after(event.notified(), PERIOD).await;
        began.elapsed()
    };
    let watches = connections
        .iter()
        .enumerate()
        .flat_map(|it| [watch(it), watch(it)]);
    let (waits, ()) = tokio::join!(join_all(watches), async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        event.notify_waiters();
    });
    assert!(waits.chunks(2).all(|pair| pair[0] == pair[1]));
    let mut at_each = BTreeMap::<_, usize>::new();
    for wait in waits {
        *at_each.entry(wait - Duration::from_secs(1)).or_default() += 1;
    }
    assert!(
        at_each
            .iter()
            .all(|(wait, count)| *wait <= PERIOD && *count < 260),
        "{at_each:?}"
    );
}

#[test]
fn bursts_too_short_to_fill_a_queue_do_not_raise_the_rate() {
    let mut speed = Speed::default();
    let first = speed.rate();
    for now in 0..10_000 {
        let is_burst = now % 200 < 20;
        let sent = if is_burst { speed.rate() / 1000.0 } else { 0.0 };
        speed.pass(MILLISECOND, sent, is_burst);
    }
    assert!(speed.rate() <= first, "{}", speed.rate());
}
