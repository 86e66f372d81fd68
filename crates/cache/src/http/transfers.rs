//! Keeps track of answers under way: takes their turns, and drops the ones that nobody reads.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use slab::Slab;
use tidemark_mirror::ticks::{TICK, Ticks, seconds};
use tidemark_net::{
    Class, Connection, FlowId, Meter, Permit, Queue, QueueLimits, Scheduler, State, Usage,
};
use tokio::time::Instant;

use super::HttpApi;
use crate::Settings;
use crate::timing::{EVICT_AFTER, UNREAD_AFTER};

const NOT_BLOCKED: Ticks = Ticks::MAX;
/// A shorter chunk never waits for a turn.
const SMALL_BYTES: usize = 8 << 10;

/// One answer.
pub struct Transfer {
    pub meter: Meter,
    pub connection: Connection,
    standing: Mutex<Standing>,
}

#[derive(Clone, Copy)]
struct Standing {
    /// What its next chunks count as.
    class: Class,
    /// How long it may be left unread.
    stall_limit: Ticks,
    /// The class of the turns in which it is produced. Without one, it needs turns only to write.
    works_in: Option<Class>,
    /// Since when it has waited for such a turn.
    waiting_since: Option<Instant>,
    /// Whether it is a watch past its initial state, which holds nothing but its next chunk.
    only_follows: bool,
    /// When the connection last took a chunk, if it has not asked for the next one since.
    blocked_since: Ticks,
    /// The total memory that writes had replaced when this answer's snapshot was taken. Whatever they
    /// have replaced since may be kept alive by it. It is `u64::MAX` while it holds no snapshot.
    replaced_before_snapshot: u64,
}

impl Transfer {
    pub fn new(meter: Meter, connection: Connection) -> Arc<Self> {
        let standing = Mutex::new(Standing {
            class: Class::Small,
            stall_limit: Ticks::MAX,
            works_in: None,
            waiting_since: None,
            only_follows: false,
            blocked_since: NOT_BLOCKED,
            replaced_before_snapshot: u64::MAX,
        });
        Arc::new(Self {
            meter,
            connection,
            standing,
        })
    }

    pub fn set_class(&self, class: Class) {
        self.standing.lock().class = class;
    }

    /// It is about to do work of about `cost`, counted as bytes. Says whether that is done in turns.
    pub fn expect_work(&self, scheduler: &Scheduler, cost: usize) -> bool {
        let mut standing = self.standing.lock();
        standing.works_in = match standing.class {
            class if class.takes_core() => Some(class),
            _ => scheduler
                .is_busy(&self.connection, cost)
                .then_some(Class::Medium),
        };
        standing.works_in.is_some()
    }

    /// It has only live events to send, or another cache's bytes to relay.
    pub fn expect_no_work(&self) {
        self.standing.lock().works_in = None;
    }

    /// Takes one `step` of producing the answer, in a turn if it needs one, and charges its time.
    /// Without the turn it is pending, and the connection polls it again when that has come.
    pub fn poll_work<T>(
        &self,
        scheduler: &Arc<Scheduler>,
        step: impl FnOnce() -> Poll<T>,
    ) -> Poll<T> {
        let Standing {
            works_in,
            only_follows,
            ..
        } = *self.standing.lock();
        let flow = &self.meter.flow;
        let Some(class) = works_in else {
            return if only_follows {
                step()
            } else {
                self.meter.timed(step)
            };
        };
        let (has_turn, now) = (
            self.connection.take_turn(scheduler, class, flow),
            Instant::now(),
        );
        if !has_turn {
            self.standing.lock().waiting_since.get_or_insert(now);
            return Poll::Pending;
        }
        let wait = now - self.standing.lock().waiting_since.take().unwrap_or(now);
        let (outcome, work) = (step(), now.elapsed());
        self.connection.spend(class, flow, 0, work);
        self.meter.charge(Usage {
            work,
            wait,
            ..Usage::default()
        });
        outcome
    }

    pub fn release_snapshot(&self) {
        self.standing.lock().replaced_before_snapshot = u64::MAX;
    }

    /// It has sent its initial state, if it had one.
    pub fn follow_changes(&self) {
        self.meter.follows();
        let mut standing = self.standing.lock();
        (standing.class, standing.works_in, standing.only_follows) = (Class::Small, None, true);
    }
}

/// Every streamed answer of a cache.
pub struct Transfers {
    open: Mutex<Slab<Arc<Transfer>>>,
    now: AtomicU64,
    /// By class, when a connection last took a chunk of a list or an initial state.
    last_read: [AtomicU64; Class::ALL.len()],
    /// The memory of all the versions that writes have replaced.
    replaced_bytes: Counter,
    list_stall_limit: Ticks,
    watch_stall_limit: Ticks,
    /// Each open watch has a seat. None waits for one.
    watches: Queue,
}

/// A transfer's place among the open ones, until it is dropped.
pub struct OpenTransfer {
    api: Arc<HttpApi>,
    transfer: Arc<Transfer>,
    place: usize,
    watch_seat: Option<Permit>,
}

impl Transfers {
    pub fn new(settings: &Settings, replaced_bytes: Counter) -> Self {
        let ticks = |timeout: Duration| timeout.div_duration_f64(TICK) as Ticks;
        let watches = QueueLimits {
            seats: settings.max_watches,
            per_principal: settings.max_watches.div_ceil(10),
            ..QueueLimits::NONE
        };
        Self {
            open: Mutex::default(),
            now: AtomicU64::new(0),
            last_read: Default::default(),
            replaced_bytes,
            list_stall_limit: ticks(settings.stall_timeout),
            watch_stall_limit: ticks(
                settings
                    .watch_stall_timeout
                    .unwrap_or(settings.stall_timeout),
            ),
            watches: Queue::new(watches, Duration::ZERO..Duration::ZERO),
        }
    }

    /// From now on, `transfer` keeps alive whatever writes replace.
    pub fn hold_snapshot(&self, transfer: &Transfer) {
        transfer.standing.lock().replaced_before_snapshot = self.replaced_bytes.get();
    }

    /// `None` if the cache or the client has too many watches.
    pub fn admit_watch(&self, transfer: &Transfer) -> Option<Permit> {
        // A client has one allowance, whatever the priorities of its watches.
        let flow = FlowId::new(transfer.meter.flow.kind, transfer.meter.flow.principal);
        self.watches.try_admit(flow, 1)
    }

    /// Asks every connection that carries an answer to close after it. That ends its watches.
    pub fn close_all(&self) {
        let open = self.open.lock();
        let connections = Vec::from_iter(open.iter().map(|(_, it)| it.connection.clone()));
        drop(open);
        connections.iter().for_each(Connection::close_gracefully);
    }

    /// Ends and counts the answers that have been left unread for too long, and those so slow that
    /// writes have replaced more than `allowance_bytes` since their snapshot.
    pub fn tick(
        &self,
        now: Ticks,
        allowance_bytes: usize,
        scheduler: &Scheduler,
        dropped: &Counter,
    ) {
        self.now.store(now, Relaxed);
        if !now.is_multiple_of(seconds(1)) {
            return;
        }
        let lowest_allowed = (self.replaced_bytes.get()).saturating_sub(allowance_bytes as u64);
        let evict_after = Class::ALL.map(|class| self.evict_after(class, scheduler, now));
        for (_, transfer) in &*self.open.lock() {
            let (standing, connection) = (*transfer.standing.lock(), &transfer.connection);
            connection.count_unread_answers_in(dropped);
            let blocked = now.saturating_sub(standing.blocked_since);
            let must_give_way = !standing.only_follows
                && (blocked >= evict_after[standing.class as usize]
                    || standing.replaced_before_snapshot < lowest_allowed);
            // Its client may be busy with the connection's other streams. It goes on when it is read.
            let may_pause = standing.only_follows && connection.is_multiplexed();
            let stall_timeout = TICK * standing.stall_limit as u32;
            if must_give_way {
                dropped.inc();
                connection.abort_answer();
            } else if blocked > standing.stall_limit && !may_pause {
                connection.abort_answer_if_stalled(stall_timeout, dropped);
            } else if blocked >= UNREAD_AFTER && !connection.is_multiplexed() {
                connection.allow_pause(stall_timeout);
            }
        }
    }

    /// How long an unread answer of `class` may keep its seat at present. A reset wastes all that it
    /// has sent, so it is quick only if the class has come to a standstill.
    fn evict_after(&self, class: Class, scheduler: &Scheduler, now: Ticks) -> Ticks {
        let seats = scheduler.memory(class);
        if !(seats.is_full() && seats.has_waiting()) {
            Ticks::MAX
        } else if self.last_read[class as usize].load(Relaxed) + UNREAD_AFTER <= now {
            UNREAD_AFTER
        } else {
            EVICT_AFTER
        }
    }

    fn note_chunk(&self, standing: &mut Standing) {
        let now = self.now.load(Relaxed);
        standing.blocked_since = now;
        // Read first, so that the cores do not fight over it at every chunk.
        let last_read = &self.last_read[standing.class as usize];
        if !standing.only_follows && last_read.load(Relaxed) < now {
            last_read.store(now, Relaxed);
        }
    }
}

impl OpenTransfer {
    pub fn new(api: &Arc<HttpApi>, transfer: &Arc<Transfer>) -> Self {
        transfer.standing.lock().stall_limit = api.transfers.list_stall_limit;
        Self {
            api: api.clone(),
            transfer: transfer.clone(),
            place: api.transfers.open.lock().insert(transfer.clone()),
            watch_seat: None,
        }
    }

    /// With a seat it is a watch, and keeps that for as long as it is open.
    pub fn holding(mut self, watch_seat: Option<Permit>) -> Self {
        if watch_seat.is_some() {
            self.transfer.standing.lock().stall_limit = self.api.transfers.watch_stall_limit;
        }
        self.watch_seat = watch_seat;
        self
    }

    /// The connection asks for a chunk only when it has sent the last, so the time until this call
    /// was the reader's.
    pub fn note_demand(&self) {
        self.transfer.standing.lock().blocked_since = NOT_BLOCKED;
    }

    /// What a chunk of `bytes` must wait for, if the client is over the operator's limit.
    pub fn pause(&self, bytes: usize) -> Option<BoxFuture<'static, ()>> {
        self.transfer.meter.pause(bytes)
    }

    /// Whether the client is being sent away, which no limit may hold up.
    pub fn is_dismissed(&self) -> bool {
        self.transfer.connection.state() >= State::Dismissed
    }

    /// See [`Transfer::poll_work`].
    pub fn poll_work<T>(&self, step: impl FnOnce() -> Poll<T>) -> Poll<T> {
        self.transfer.poll_work(&self.api.scheduler, step)
    }

    /// Ready when a chunk of `bytes` may be handed to the connection. If not, the connection polls
    /// its answer again when it may.
    pub fn poll_send(&self, bytes: usize) -> Poll<()> {
        let Self { api, transfer, .. } = self;
        let Standing {
            class, works_in, ..
        } = *transfer.standing.lock();
        let (class, flow) = (works_in.unwrap_or(class), &transfer.meter.flow);
        if bytes >= SMALL_BYTES && !transfer.connection.take_turn(&api.scheduler, class, flow) {
            return Poll::Pending;
        }
        transfer
            .connection
            .spend(class, flow, bytes, Duration::ZERO);
        transfer.meter.sent(bytes);
        api.transfers.note_chunk(&mut transfer.standing.lock());
        api.metrics.tallies.count_sent(bytes);
        Poll::Ready(())
    }
}

impl Drop for OpenTransfer {
    fn drop(&mut self) {
        self.api.transfers.open.lock().remove(self.place);
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use clap::Parser;
    use futures::StreamExt;
    use tidemark_kube::Catalog;
    use tidemark_net::{Caller, Peer, Security};

    use super::*;
    use crate::http::encoding::{self, Piece};

    fn api_with(flags: &[&str]) -> Arc<HttpApi> {
        let arguments = ["cache", "--upstream", "http://127.0.0.1:1"];
        let settings = Settings::parse_from(arguments.iter().chain(flags));
        let catalog = Catalog::new("/registry/", "").unwrap();
        let (cache, _) =
            crate::Cache::new(settings, catalog, Security::default().dialer(), 0).unwrap();
        cache.http().clone()
    }

    #[tokio::test]
    async fn an_unread_list_loses_its_seat_only_to_one_that_waits_and_soon_only_at_a_standstill() {
        let seconds_kept = |is_awaited: bool, is_another_read: bool| {
            let (api, peer) = (api_with(&[]), Peer::detached(Caller::new("slow", [])));
            let [unread, other, watch] = [(); 3].map(|()| {
                let transfer = Transfer::new(peer.flow().into(), peer.connection.clone());
                OpenTransfer::new(&api, &transfer)
            });
            watch.transfer.follow_changes();
            let seats = api.scheduler.memory(Class::Small);
            let mut all = seats.try_admit(peer.flow(), 1).unwrap();
            all.resize(100_000);
            let _waiting = is_awaited.then(|| seats.wait_for(peer.flow(), 1));
            assert!(unread.poll_send(1).is_ready());
            let dropped = Counter::default();
            (1..1000).find(|second| {
                (api.transfers).tick(seconds(*second), 0, &api.scheduler, &dropped);
                assert!(watch.poll_send(1).is_ready());
                assert!(!is_another_read || other.poll_send(1).is_ready());
                dropped.get() > 0
            })
        };
        assert_eq!(seconds_kept(false, false), Some(31));
        assert_eq!(seconds_kept(true, true), Some(8));
        assert_eq!(seconds_kept(true, false), Some(2));
    }

    #[tokio::test]
    async fn an_unread_watch_is_kept_far_longer_than_a_list_unless_the_flags_say_otherwise() {
        let seconds_kept = |flags: &[&str], is_watch: bool| {
            let (api, peer) = (&api_with(flags), Peer::detached(Caller::new("slow", [])));
            let transfer = Transfer::new(peer.flow().into(), peer.connection);
            let open = match is_watch {
                true => {
                    OpenTransfer::new(api, &transfer).holding(api.transfers.admit_watch(&transfer))
                }
                false => OpenTransfer::new(api, &transfer),
            };
            assert!(open.poll_send(1).is_ready());
            let dropped = Counter::default();
            (1..1000).find(|second| {
                (api.transfers).tick(seconds(*second), 0, &api.scheduler, &dropped);
                dropped.get() > 0
            })
        };
        assert_eq!(seconds_kept(&[], false), Some(31));
        assert_eq!(seconds_kept(&[], true), Some(601));
        assert_eq!(seconds_kept(&["--stall-timeout=3s"], true), Some(4));
        assert_eq!(seconds_kept(&["--watch-stall-timeout=5s"], true), Some(6));
    }

    #[tokio::test]
    async fn a_slow_reader_of_the_largest_object_is_not_taken_for_a_stalled_one() {
        const BYTES_PER_TICK: usize = 14_000 / seconds(1) as usize;
        let api = &api_with(&[]);
        let peer = Peer::detached(Caller::new("slow", []));
        let transfer = Transfer::new(peer.flow().into(), peer.connection);
        let object = Bytes::from_iter((0..3 << 19).map(|at| (at % 251) as u8));
        let chunks = futures::stream::iter([object.clone(), "end".into()]).map(Piece::Relayed);
        let body = encoding::body(OpenTransfer::new(api, &transfer), false, chunks);
        let (mut body, mut read, mut now) = (body.into_data_stream(), Vec::new(), 0);
        while let Some(chunk) = body.next().await {
            for part in chunk.unwrap().chunks(BYTES_PER_TICK) {
                read.extend_from_slice(part);
                now += 1;
                let dropped = Counter::default();
                api.transfers.tick(now, 0, &api.scheduler, &dropped);
                assert_eq!(dropped.get(), 0, "at byte {}", read.len());
            }
        }
        assert!(read == [&object[..], b"end"].concat());
    }
}
