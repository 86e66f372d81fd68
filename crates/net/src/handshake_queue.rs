//! Decides whose TLS handshake goes next, when more have arrived than there are threads.
//!
//! A Go client dials once for each watch, and sends all its requests over the first connection that
//! is ready. So every address gets its first handshake before any gets a second. Programs can share
//! an address, so the others are only put off, and never refused. See journal/handshakes.md.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

/// After this long without a dial, an address's next one counts as its first.
const BURST_GAP: Duration = Duration::from_millis(500);
/// How often the addresses that have stopped dialling are forgotten.
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);
/// An address with more dials than this stands for many clients, who go in their order of arrival.
const MOST_DIALS_OF_A_NODE: u32 = 64;
/// The longest that an address's first handshake waits. Our own processes give up after 3 s.
const FIRST_WAIT: Duration = Duration::from_secs(1);
/// Each further one may wait this much longer, so that they do not all fall due together.
const WAIT_STEP: Duration = Duration::from_millis(200);
/// Half of the time after which Go gives up.
const LONGEST_WAIT: Duration = Duration::from_secs(5);

/// The handshakes of one port.
#[derive(Clone)]
pub(crate) struct HandshakeQueue(Arc<Mutex<State>>);

struct State {
    /// Zero whenever anybody waits.
    free_turns: usize,
    firsts: VecDeque<oneshot::Sender<Turn>>,
    /// Each address whose further handshakes wait, once.
    rotation: VecDeque<IpAddr>,
    sources: HashMap<IpAddr, Source>,
    swept: Instant,
}

struct Source {
    /// In the present burst.
    dials: u32,
    last_dial: Instant,
    waiting: VecDeque<oneshot::Sender<Turn>>,
    took_newest: bool,
}

/// The right to compute the server's half of a handshake. It is never held while waiting for a client.
pub(crate) struct Turn {
    /// Where it goes back to. `None` for a handshake that has waited too long, and goes out of turn.
    queue: Option<HandshakeQueue>,
    is_first: bool,
}

impl HandshakeQueue {
    pub fn new(turns: usize) -> Self {
        Self(Arc::new(Mutex::new(State {
            free_turns: turns,
            firsts: VecDeque::new(),
            rotation: VecDeque::new(),
            sources: HashMap::new(),
            swept: Instant::now(),
        })))
    }

    /// Whether a handshake would have to wait.
    pub fn is_busy(&self) -> bool {
        self.0.lock().free_turns == 0
    }

    pub async fn turn(&self, address: IpAddr) -> Turn {
        let (earlier_dials, receiver) = self.0.lock().arrive(address);
        let longest = LONGEST_WAIT.min(FIRST_WAIT + WAIT_STEP * earlier_dials);
        let queue = match receiver {
            None => Some(self.clone()),
            Some(receiver) => match timeout(longest, receiver).await {
                Ok(Ok(mut turn)) => turn.queue.take(),
                _ => None,
            },
        };
        let is_first = earlier_dials == 0;
        Turn { queue, is_first }
    }
}

impl State {
    /// Returns the address's earlier dials in this burst, and what to wait on unless a turn was free.
    fn arrive(&mut self, address: IpAddr) -> (u32, Option<oneshot::Receiver<Turn>>) {
        let now = Instant::now();
        if now - self.swept >= SWEEP_INTERVAL {
            self.swept = now;
            (self.sources).retain(|_, it| now - it.last_dial < BURST_GAP || !it.waiting.is_empty());
            self.sources.shrink_to_fit();
        }
        let source = self.sources.entry(address).or_insert_with(|| Source {
            dials: 0,
            last_dial: now,
            waiting: VecDeque::new(),
            took_newest: false,
        });
        let is_same_burst = now - source.last_dial < BURST_GAP;
        let earlier_dials = if is_same_burst { source.dials } else { 0 };
        (source.dials, source.last_dial) = (earlier_dials.saturating_add(1), now);
        if self.free_turns > 0 {
            self.free_turns -= 1;
            return (earlier_dials, None);
        }
        let (sender, receiver) = oneshot::channel();
        if earlier_dials == 0 {
            self.firsts.push_back(sender);
        } else {
            if source.waiting.is_empty() {
                self.rotation.push_back(address);
            }
            source.waiting.push_back(sender);
        }
        (earlier_dials, Some(receiver))
    }

    /// Who gets a turn that has ended. If nobody waits, it becomes free.
    fn next(&mut self) -> Option<oneshot::Sender<Turn>> {
        if let Some(first) = self.firsts.pop_front() {
            return Some(first);
        }
        let Some(address) = self.rotation.pop_front() else {
            self.free_turns += 1;
            return None;
        };
        let source = (self.sources.get_mut(&address)).expect("one that waits is not forgotten");
        // A program's dials come together, so the newest is the likeliest to be another program's.
        source.took_newest = !source.took_newest && source.dials <= MOST_DIALS_OF_A_NODE;
        let next = match source.took_newest {
            true => source.waiting.pop_back(),
            false => source.waiting.pop_front(),
        };
        if !source.waiting.is_empty() {
            self.rotation.push_back(address);
        }
        next
    }
}

impl Turn {
    /// After a handshake that may be spare, all other work that is ready goes before the next one.
    pub async fn end(self) {
        if !self.is_first {
            tokio::task::yield_now().await;
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let Some(queue) = self.queue.take() else {
            return;
        };
        loop {
            let Some(next) = queue.0.lock().next() else {
                return;
            };
            let turn = Turn {
                queue: Some(queue.clone()),
                is_first: false,
            };
            match next.send(turn) {
                Ok(()) => return,
                // It has stopped waiting.
                Err(mut turn) => turn.queue = None,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    fn address(last: u8) -> IpAddr {
        [10, 0, 0, last].into()
    }

    /// Queues `dials` behind a handshake of another address, and returns their indices as they go.
    async fn order_of(queue: &HandshakeQueue, dials: &[u8]) -> Vec<usize> {
        let (held, order) = (queue.turn(address(0)).await, Mutex::new(Vec::new()));
        let dials = dials.iter().enumerate().map(async |(index, &source)| {
            let _turn = queue.turn(address(source)).await;
            order.lock().push(index);
        });
        tokio::join!(biased; join_all(dials), async { drop(held) });
        order.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn every_address_has_one_handshake_before_any_has_another() {
        let queue = HandshakeQueue::new(1);
        let dials = [1, 1, 1, 1, 2, 2, 2, 3];
        assert_eq!(order_of(&queue, &dials).await, [0, 4, 7, 3, 6, 1, 5, 2]);
        assert!(!queue.is_busy());

        assert_eq!(order_of(&queue, &[1, 4]).await, [1, 0]);
        tokio::time::sleep(BURST_GAP).await;
        assert_eq!(order_of(&queue, &[1, 5]).await, [0, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn nobody_waits_long_and_no_turn_is_lost_to_those_who_leave() {
        let (queue, began) = (HandshakeQueue::new(1), Instant::now());
        let held = queue.turn(address(0)).await;
        assert!(queue.turn(address(2)).now_or_never().is_none());
        let waits = join_all((0..100).map(async |_| {
            queue.turn(address(1)).await;
            began.elapsed()
        }));
        let waits = waits.await;
        assert_eq!((waits[0], waits[99]), (FIRST_WAIT, LONGEST_WAIT));

        drop(held);
        assert_eq!(queue.0.lock().free_turns, 1);
        queue.turn(address(3)).await;
        assert_eq!(queue.0.lock().sources.len(), 1);
    }
}
