//! Lets a service count the clients of its port, and send some or all of them away.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use slab::Slab;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::dials::Dials;
use crate::{Connection, State};

/// The longest that kube-apiserver works on a request, and waits for one when it stops.
const FINISH_TIMEOUT: Duration = Duration::from_secs(60);
/// The kernel gives no notice when a socket has sent everything.
const DELIVERY_RECHECK: Duration = Duration::from_millis(250);
const SMALLEST_CROWD: usize = 32;

/// A handle on a [`Listener`](crate::Listener)'s connections.
#[derive(Clone, Debug, Default)]
pub struct Steering {
    open: Arc<Mutex<Open>>,
    unfinished: TaskTracker,
}

#[derive(Debug, Default)]
pub(crate) struct Open {
    connections: Slab<Connection>,
    /// Those that have been counted as clients' and not been moved, by their IDs.
    clients: BTreeMap<u64, Connection>,
    /// What a connection that is accepted now starts as.
    state: State,
    refuses_crowd: bool,
    dials: Weak<Dials>,
    /// When a shutdown stops waiting for requests.
    finish_by: Option<Instant>,
}

/// A connection's place among the open ones, until it is dropped.
pub struct Registered(Arc<Mutex<Open>>, usize);

impl Drop for Registered {
    fn drop(&mut self) {
        let mut open = self.0.lock();
        let connection = open.connections.remove(self.1);
        if !connection.shared.is_uncounted.swap(false, Relaxed) {
            open.clients.remove(&connection.id());
        }
    }
}

impl Connection {
    /// Whether it was picked to go to another server. Such moves are spread over time already, so its
    /// streams should end together and at once.
    pub fn is_moved(&self) -> bool {
        self.shared.is_moved.load(Relaxed)
    }

    /// Call for each request of an authenticated caller, except for health checks and the like.
    /// Strangers must have no say in whether clients are sent away.
    pub fn count_as_client(&self) {
        let is_uncounted = &self.shared.is_uncounted;
        if is_uncounted.load(Relaxed)
            && let Some(open) = self.shared.port.get().and_then(Weak::upgrade)
        {
            let mut open = open.lock();
            if is_uncounted.swap(false, Relaxed) {
                open.clients.insert(self.id(), self.of_stream(0));
            }
        }
    }
}

impl Steering {
    /// How many open connections have been counted as clients', and not been moved.
    pub fn clients(&self) -> usize {
        self.open.lock().clients.len()
    }

    /// Asks the client that has been here longest to resume elsewhere.
    pub fn move_oldest_client(&self) -> Option<Connection> {
        let (_, connection) = self.open.lock().clients.pop_first()?;
        connection.shared.is_moved.store(true, Relaxed);
        connection.close_gracefully();
        Some(connection)
    }

    /// Ends all streams of the client that came last, which is the likeliest to be waiting still.
    /// With `drops_backlog` it is reset if it [has one](Connection::has_backlog) when it closes.
    pub fn dismiss_newest_client(&self, drops_backlog: bool) -> Option<Connection> {
        let (_, connection) = self.open.lock().clients.pop_last()?;
        connection
            .shared
            .drops_backlog
            .store(drops_backlog, Relaxed);
        connection.shared.is_moved.store(true, Relaxed);
        connection.dismiss();
        Some(connection)
    }

    /// While this is on, connections that have made no request yet are reset, which spares their
    /// handshakes. A few at a time are left alone, since those may be health checks. Clients are
    /// [retired](Connection::retire), so they keep only what has begun.
    pub fn refuse_crowd(&self, refuses: bool) {
        self.open.lock().refuses_crowd = refuses;
        if !refuses {
            return;
        }
        let (waiting, clients): (Vec<_>, Vec<_>) =
            (self.all().into_iter()).partition(|it| it.shared.is_uncounted.load(Relaxed));
        clients.iter().for_each(Connection::retire);
        if waiting.len() >= SMALLEST_CROWD {
            waiting.iter().for_each(Connection::abort);
        }
    }

    /// Call it while another server sends its clients here. Their watches end one by one, so their
    /// requests do not show which of their dials are spare, and those are closed only in an overload.
    pub fn expect_handover(&self) {
        let dials = self.open.lock().dials.upgrade();
        dials.inspect(|it| it.expect_handover());
    }

    pub(crate) fn set_dials(&self, dials: &Arc<Dials>) {
        self.open.lock().dials = Arc::downgrade(dials);
    }

    /// Asks every open connection to close, so that its client dials again. The port stays open.
    pub fn send_clients_away(&self) {
        self.advance_all(State::Dismissed);
    }

    /// The same, but evenly over `period`. The oldest go first, since the newest may not be fresh yet.
    pub async fn send_clients_away_over(&self, period: Duration) {
        let (mut all, began) = (self.all(), Instant::now());
        all.sort_unstable_by_key(Connection::id);
        for (nth, connection) in all.iter().enumerate() {
            let due = began + period.mul_f64(nth as f64 / all.len() as f64);
            if due > Instant::now() {
                sleep_until(due).await;
            }
            connection.dismiss();
        }
    }

    /// Brings every connection to `state`, including any that is being accepted just now.
    pub(crate) fn stop(&self, state: State) {
        self.open.lock().state = state;
        self.advance_all(state);
    }

    fn advance_all(&self, state: State) {
        self.all().iter().for_each(|it| it.advance_to(state));
    }

    pub(crate) fn all(&self) -> Vec<Connection> {
        let open = self.open.lock();
        open.connections.iter().map(|(_, it)| it.clone()).collect()
    }

    /// Takes in a connection. [`serve`](crate::serve) does so for those of its listener.
    pub fn register(&self, connection: &Connection) -> Registered {
        _ = connection.shared.port.set(Arc::downgrade(&self.open));
        connection.shared.is_uncounted.store(true, Relaxed);
        let mut open = self.open.lock();
        connection.advance_to(open.state);
        if open.refuses_crowd && open.connections.len() - open.clients.len() >= SMALLEST_CROWD {
            connection.abort();
        }
        Registered(
            self.open.clone(),
            open.connections.insert(connection.clone()),
        )
    }

    /// A shutdown cuts off nothing, for up to a minute, while the result is held, and then while the
    /// answer is on its way out of `connection`'s buffers.
    pub fn finish_before_shutdown(&self, connection: &Connection) -> TaskTrackerToken {
        connection.shared.is_awaited.store(true, Relaxed);
        self.unfinished.token()
    }

    /// Sends all clients away, and waits for the requests that a shutdown would wait for. A balancer cannot
    /// tell a closed port from a dead server, and may then cut the connections that still carry those.
    /// New connections get only health checks from now on.
    pub async fn finish_with_port_open(&self) {
        if self
            .all()
            .iter()
            .any(|it| it.shared.is_awaited.load(Relaxed))
        {
            self.unfinished.close();
            self.send_clients_away();
            self.await_unfinished().await;
        }
    }

    pub(crate) fn is_finishing(&self) -> bool {
        self.unfinished.is_closed()
    }

    /// Whether there was anything to wait for. All calls share one deadline.
    pub(crate) async fn await_unfinished(&self) -> bool {
        self.unfinished.close();
        let is_owed = |it: &Connection| it.shared.is_awaited.load(Relaxed) && it.is_delivering();
        let is_any_owed = || self.all().iter().any(is_owed);
        let had_some = !self.unfinished.is_empty() || is_any_owed();
        let finishing = async {
            self.unfinished.wait().await;
            while is_any_owed() {
                sleep(DELIVERY_RECHECK).await;
            }
        };
        let deadline = *(self.open.lock().finish_by).get_or_insert(Instant::now() + FINISH_TIMEOUT);
        _ = timeout_at(deadline, finishing).await;
        had_some
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[test]
    fn only_a_crowd_that_has_made_no_request_is_refused() {
        let steering = Steering::default();
        let open = || {
            let connection = Connection::new(None);
            (steering.register(&connection), connection)
        };
        let (client, check) = (open(), open());
        client.1.count_as_client();
        steering.refuse_crowd(true);
        assert_eq!(check.1.state(), State::Open);

        let crowd = [(); SMALLEST_CROWD].map(|()| open());
        assert_eq!(open().1.state(), State::Aborted);
        steering.refuse_crowd(true);
        assert!(crowd.iter().all(|it| it.1.state() == State::Aborted));
        steering.refuse_crowd(false);
        assert_eq!(client.1.state(), State::Retired);
        assert_eq!(open().1.state(), State::Open);
    }

    #[tokio::test(start_paused = true)]
    async fn clients_can_be_sent_away_one_after_another() {
        let (steering, began) = (Steering::default(), Instant::now());
        let connections = [(); 4].map(|()| Connection::new(None));
        let _registered = connections.each_ref().map(|it| steering.register(it));
        let departures = join_all(connections.iter().map(async |connection| {
            connection.reaches(State::Dismissed).await;
            began.elapsed().as_secs()
        }));
        let sending = steering.send_clients_away_over(Duration::from_secs(20));
        assert_eq!(tokio::join!(departures, sending).0, [0, 5, 10, 15]);
    }
}
