//! Gives a [`FairQueue`] a lock and a clock, so that requests can wait in it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_load::{FairQueue, FlowId, Limits, Request, RetryAfter, Running, Ticket};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

type Line = FairQueue<oneshot::Sender<Running>>;

/// Shares the seats of one resource among flows. Its clones are the same queue.
///
/// A request costs as much as it has seats, plus what it is [charged](Permit::charge).
#[derive(Clone)]
pub struct Queue(Arc<Shared>);

struct Shared {
    line: Mutex<Line>,
    patience: Range<Duration>,
    /// A larger request holds only this many, or it would shut out everybody else.
    most_seats: usize,
}

/// Holds seats until it is dropped.
pub struct Permit {
    queue: Queue,
    /// It is taken only on drop.
    running: Option<Running>,
    charged: u64,
}

/// A place in the queue, which is given up on drop.
struct Waiting {
    queue: Queue,
    ticket: Ticket,
    started: oneshot::Receiver<Running>,
}

impl Queue {
    /// A request waits for a time within `patience`, so that a crowd is not refused all at once.
    pub fn new(limits: Limits, patience: Range<Duration>) -> Self {
        Self(Arc::new(Shared {
            line: Mutex::new(FairQueue::new(limits)),
            patience,
            most_seats: limits.per_principal.min(limits.seats),
        }))
    }

    /// Takes `seats` only if `flow` can have them now.
    pub fn try_admit(&self, flow: FlowId, seats: usize) -> Option<Permit> {
        let running = self.0.line.lock().try_start(self.request(flow, seats, 0));
        running.map(|it| self.permit(it))
    }

    /// Waits for `seats`, and charges `cost` on top of them. It fails at once if the flow has too
    /// much waiting already, and otherwise when the queue's patience runs out.
    pub async fn admit(
        &self,
        flow: FlowId,
        seats: usize,
        cost: usize,
    ) -> Result<Permit, RetryAfter> {
        self.admit_with(self.request(flow, seats, cost), false)
            .await
    }

    /// The same, but it goes on waiting for as long as those ahead of it get seats.
    pub async fn admit_while_moving(
        &self,
        flow: FlowId,
        seats: usize,
    ) -> Result<Permit, RetryAfter> {
        self.admit_with(self.request(flow, seats, 0), true).await
    }

    /// Joins the queue at once, and waits however long it takes. This is for what can no longer be refused.
    pub fn wait_for(&self, flow: FlowId, seats: usize) -> impl Future<Output = Permit> + use<> {
        let (mut line, request) = (self.0.line.lock(), self.request(flow, seats, 0));
        let started = line.try_start(request).map(|it| self.permit(it));
        let started = started.ok_or_else(|| self.join(&mut line, request));
        async {
            match started {
                Ok(permit) => permit,
                Err(mut waiting) => waiting.start().await,
            }
        }
    }

    /// Whether at most spare seats are left.
    pub fn is_full(&self) -> bool {
        self.0.line.lock().is_full()
    }

    /// Whether any request waits for a seat.
    pub fn has_waiting(&self) -> bool {
        self.0.line.lock().waiting() > 0
    }

    async fn admit_with(
        &self,
        request: Request,
        stays_while_moving: bool,
    ) -> Result<Permit, RetryAfter> {
        let flow = &request.flow;
        let (mut waiting, mut progress) = {
            let mut line = self.0.line.lock();
            if let Some(running) = line.try_start(request) {
                return Ok(self.permit(running));
            }
            line.check_room(flow, Instant::now().into())?;
            (self.join(&mut line, request), line.progress(flow))
        };
        let Range { start, end } = self.0.patience;
        let patience = start + (end - start).mul_f64(waiting.ticket.fraction());
        loop {
            // Boxed, because few requests wait and all would pay for the timer's size.
            if let Ok(permit) = Box::pin(timeout(patience, waiting.start())).await {
                return Ok(permit);
            }
            let mut line = self.0.line.lock();
            let has_moved = std::mem::replace(&mut progress, line.progress(flow)) != progress;
            if !(stays_while_moving && has_moved) {
                return Err(line.retry_after(flow));
            }
        }
    }

    fn request(&self, flow: FlowId, seats: usize, cost: usize) -> Request {
        Request {
            flow,
            seats: seats.min(self.0.most_seats),
            cost: seats.saturating_add(cost) as u64,
        }
    }

    fn join(&self, line: &mut Line, request: Request) -> Waiting {
        let (start, started) = oneshot::channel();
        Waiting {
            queue: self.clone(),
            ticket: line.arrive(request, start, Instant::now().into()),
            started,
        }
    }

    fn permit(&self, running: Running) -> Permit {
        Permit {
            queue: self.clone(),
            running: Some(running),
            charged: 0,
        }
    }

    /// Makes a change that may free seats, and gives them out.
    fn change(&self, change: impl FnOnce(&mut Line)) {
        let mut line = self.0.line.lock();
        change(&mut line);
        while line.waiting() > 0
            && let Some((start, running)) = line.start_next(Instant::now().into(), |_| true)
        {
            start
                .send(running)
                .expect("a request leaves the queue before it stops listening");
        }
    }
}

impl Waiting {
    async fn start(&mut self) -> Permit {
        let running = (&mut self.started).await;
        self.queue
            .permit(running.expect("the queue outlives its requests"))
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        if !self.started.is_terminated() {
            self.queue.change(|line| match self.started.try_recv() {
                Ok(unused) => line.finish(unused, 0),
                Err(_) => line.withdraw(self.ticket),
            });
        }
    }
}

impl Permit {
    /// How many it holds.
    pub fn seats(&self) -> usize {
        self.running.as_ref().map_or(0, |it| it.request().seats)
    }

    /// It turns out to need more seats, or fewer. It does not wait for them.
    pub fn resize(&mut self, seats: usize) {
        if let Some(running) = &mut self.running {
            self.queue.change(|line| line.resize(running, seats));
        }
    }

    /// It has cost this much more. The queue hears of that when the permit is dropped.
    pub fn charge(&mut self, cost: usize) {
        self.charged += cost as u64;
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if let Some(running) = self.running.take() {
            let cost = running.request().cost.saturating_add(self.charged);
            self.queue.change(|line| line.finish(running, cost));
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::poll;
    use tokio::time::sleep;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(1);

    fn queue() -> Queue {
        let limits = Limits {
            per_principal: 1,
            per_kind: 2,
            seats: 3,
            ..Limits::NONE
        };
        Queue::new(limits, PATIENCE..PATIENCE)
    }

    #[tokio::test(start_paused = true)]
    async fn neither_a_caller_nor_those_like_it_can_take_all_seats() {
        let (queue, mut held) = (queue(), Vec::new());
        for (kind, principal, gets_one) in [
            (1, 1, true),
            (1, 1, false),
            (1, 2, true),
            (1, 3, false),
            (2, 4, true),
            (3, 5, false),
        ] {
            let permit = queue.admit(FlowId::new(kind, principal), 1, 0).await;
            assert_eq!(permit.is_ok(), gets_one, "{principal}");
            held.push(permit);
        }
        drop(held);
        assert_eq!(queue.0.line.lock().remembered_flows(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_caller_waits_for_as_long_as_those_ahead_make_progress() {
        let (queue, flow) = (queue(), FlowId::SERVER);
        let mut running = queue.try_admit(flow, 1).unwrap();
        let mut line = Vec::from_iter((0..11).map(|_| Box::pin(queue.admit_while_moving(flow, 1))));
        while line.len() > 1 {
            for waiting in &mut line {
                assert!(poll!(waiting).is_pending());
            }
            sleep(PATIENCE / 2).await;
            drop(running);
            running = line.remove(0).await.unwrap();
        }
        assert!(line.remove(0).await.is_err());
    }

    #[tokio::test]
    async fn waiting_clients_take_turns() {
        let queue = Queue::new(
            Limits {
                seats: 1,
                ..Limits::NONE
            },
            PATIENCE..PATIENCE,
        );
        let (first, order) = (queue.try_admit(FlowId::SERVER, 1), Mutex::new(Vec::new()));
        let wait = async |client| {
            let _seat = queue.wait_for(FlowId::new(1, client), 1).await;
            order.lock().push(client);
        };
        let mut all = futures::future::join_all([1, 1, 1, 2, 2].map(wait));
        assert!(poll!(&mut all).is_pending());
        drop(first);
        all.await;
        assert_eq!(*order.lock(), [1, 2, 1, 2, 1]);
    }

    #[tokio::test]
    async fn a_request_that_is_cancelled_as_it_starts_passes_its_seat_on() {
        let (queue, flow) = (queue(), FlowId::SERVER);
        let first = queue.try_admit(flow, 1);
        let [mut cancelled, mut next] = [(); 2].map(|()| Box::pin(queue.wait_for(flow, 1)));
        assert!(poll!(&mut cancelled).is_pending() && poll!(&mut next).is_pending());
        drop((first, cancelled));
        assert!(poll!(&mut next).is_ready());
        assert_eq!(queue.0.line.lock().remembered_flows(), 0);
    }
}
