use tidemark_mvcc::{LeaseStamp, Machine};
use tidemark_proto::etcdserverpb::request_op::Request::RequestPut;
use tidemark_proto::etcdserverpb::{LeaseGrantRequest, PutRequest, RequestOp, TxnRequest};

use super::pace::{BURST_KEYS, KEYS_PER_COMMAND, KEYS_PER_SECOND};
use super::*;

/// A leader's leases and their countdowns.
struct Leader {
    machine: Machine,
    tracker: Tracker,
}

impl Leader {
    fn with_leases(ids: impl IntoIterator<Item = i64>) -> Self {
        let mut leader = Self {
            machine: Machine::default(),
            tracker: Tracker::new(Arc::default()),
        };
        ids.into_iter().for_each(|id| leader.grant(id, 10, 0));
        leader
    }

    fn apply(&mut self, command: Command) {
        self.machine.apply(command, 1).unwrap();
    }

    fn grant(&mut self, id: i64, ttl: i64, keys: usize) {
        self.apply(Command::Grant(LeaseGrantRequest { id, ttl }));
        let puts = (0..keys).map(|nth| RequestOp {
            request: Some(RequestPut(PutRequest {
                key: format!("/{id}/{nth}").into(),
                lease: id,
                ..PutRequest::default()
            })),
        });
        self.apply(Command::Txn(TxnRequest {
            success: puts.collect(),
            ..TxnRequest::default()
        }));
    }

    /// Returns how many leases the tick has visited.
    async fn tick(&mut self, elapsed: Duration) -> usize {
        let leases = self.machine.state().leases;
        (self.tracker.advance(&leases, Instant::now(), elapsed).await).all
    }

    async fn expired_after(&mut self, seconds: u64) -> Vec<i64> {
        self.tick(Duration::from_secs(seconds)).await;
        let (countdowns, state) = (self.tracker.countdowns.lock(), self.machine.state());
        Vec::from_iter(countdowns.expired(&state.leases).map(|(it, _)| it.id))
    }

    fn seconds_left(&self, id: i64) -> i64 {
        let lease = self.machine.state().leases.get(id).unwrap();
        self.tracker.countdowns.lock().whole_seconds_left(lease)
    }
}

#[tokio::test(start_paused = true)]
async fn time_before_a_lease_was_seen_does_not_count() {
    let mut leader = Leader::with_leases([1]);
    assert!(leader.expired_after(60).await.is_empty());
    assert_eq!(leader.seconds_left(1), 9);
    assert!(leader.expired_after(9).await.is_empty());
    assert_eq!(leader.seconds_left(1), 0);
    assert_eq!(leader.expired_after(1).await, [1]);
}

#[tokio::test(start_paused = true)]
async fn time_that_the_next_tick_will_count_is_not_shown_as_left() {
    let mut leader = Leader::with_leases([1]);
    for elapsed in [Duration::ZERO, Duration::from_millis(900)] {
        leader.tick(elapsed).await;
    }
    assert_eq!(leader.seconds_left(1), 9);
    sleep(Duration::from_millis(350)).await;
    assert_eq!(leader.seconds_left(1), 8);
}

#[tokio::test(start_paused = true)]
async fn a_renewal_restarts_only_its_own_countdown() {
    let mut leader = Leader::with_leases(1..=4);
    leader.expired_after(0).await;
    leader.expired_after(9).await;
    for command in [Command::Revoke(1), Command::Renew(2), Command::Revoke(3)] {
        leader.apply(command);
    }
    assert_eq!(leader.seconds_left(2), 9);
    assert_eq!(leader.expired_after(1).await, [4]);
}

#[tokio::test(start_paused = true)]
async fn a_lease_that_waits_for_its_turn_to_end_can_still_be_saved() {
    let mut leader = Leader::with_leases(1..=3);
    leader.expired_after(0).await;
    assert_eq!(leader.expired_after(10).await, [1, 2, 3]);
    leader.apply(Command::Renew(1));
    leader.apply(Command::Revoke(2));
    leader.grant(2, 10, 0);
    assert_eq!(leader.expired_after(0).await, [3]);

    let outage = Duration::from_secs(2);
    leader.tracker.countdowns.lock().give_back(outage);
    assert!(leader.expired_after(1).await.is_empty());
    assert_eq!(leader.expired_after(1).await, [3]);

    leader.tracker.reset();
    assert!(leader.expired_after(60).await.is_empty());
    assert!(leader.expired_after(9).await.is_empty());
    assert_eq!(leader.expired_after(1).await, [1, 2, 3]);
}

#[tokio::test(start_paused = true)]
async fn a_tick_visits_no_idle_lease() {
    let mut leader = Leader::with_leases(1..=10_000);
    assert_eq!(leader.tick(TICK).await, 10_000);
    assert_eq!(leader.tick(TICK).await, 0);
    leader.apply(Command::Renew(5));
    leader.apply(Command::Revoke(5000));
    leader.grant(20_000, 2, 0);
    assert_eq!(leader.tick(TICK).await, 3);
    assert_eq!(leader.tick(Duration::from_secs(2)).await, 1);
}

#[tokio::test(start_paused = true)]
async fn small_and_short_leases_end_first() {
    let mut leader = Leader::with_leases([]);
    for (id, ttl, keys) in [(1, 30, 100), (2, 30, 1), (3, 5, 2), (4, 30, 0)] {
        leader.grant(id, ttl, keys);
    }
    leader.expired_after(0).await;
    assert_eq!(leader.expired_after(30).await, [4, 3, 2, 1]);
}

/// Ends leases with these numbers of keys, and returns the tick and the keys of each command.
fn commands_for(mut sizes: &[usize]) -> Vec<(usize, usize)> {
    let (mut pace, mut commands, mut tick) = (Pace::default(), Vec::new(), 0);
    while !sizes.is_empty() {
        let batch = pace.next_batch(sizes.iter().map(|&keys| (LeaseStamp::default(), keys)));
        pace.spend(batch.keys);
        sizes = &sizes[batch.leases.len()..];
        commands.extend((!batch.leases.is_empty()).then_some((tick, batch.keys)));
        if batch.left_out.is_none() {
            pace.advance(TICK, sizes.iter().sum());
            tick += 1;
        }
    }
    commands
}

#[test]
fn expiries_are_cut_and_paced_by_their_keys() {
    let commands = commands_for(&[1000; 600]);
    assert!(commands.iter().all(|it| it.1 <= KEYS_PER_COMMAND));
    let seconds = (600_000 - BURST_KEYS as usize) / KEYS_PER_SECOND;
    assert_eq!(commands.last().unwrap().0 / 10, seconds);

    let sessions = commands_for(&[1; 100_000]);
    assert!(sessions.iter().all(|&it| it == (0, KEYS_PER_COMMAND)));
    assert_eq!(commands_for(&[0; 200_000]), [(0, 0); 50]);
}

#[test]
fn a_huge_lease_ends_whole_and_the_pause_after_it_spares_small_ones() {
    assert_eq!(
        commands_for(&[400_000, 1, 400_000]),
        [(0, 400_000), (1, 1), (101, 400_000)]
    );
}
