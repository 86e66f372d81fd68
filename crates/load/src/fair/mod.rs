//! Shares one resource among clients by what their requests really cost.
//!
//! The resource has *seats*, which requests hold while they run: cores, memory, or calls to another
//! server. Waiting requests are served by priority in proportion to its weight, then equally by kind
//! of caller, then equally by principal. So 8,000 nodes together weigh as much as one controller.

mod backlog;
mod tree;

use std::collections::{BTreeMap, BTreeSet};
use std::num::{NonZeroU32, NonZeroUsize};
use std::time::{Duration, Instant};

use backlog::Backlog;
use tree::{Change, Load, Node, Path};

const SHORTEST_RETRY: Duration = Duration::from_secs(1);
/// Refused clients come back spread over as long as their queue would take, within these bounds.
const RETRY_SPREAD: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(30)];

/// Whose request it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlowId {
    /// How important it is.
    pub priority: Priority,
    /// Shared by callers that do the same job, such as all nodes. A caller must not be able to choose it.
    pub kind: u64,
    /// The caller.
    pub principal: u64,
}

/// A level of importance. No level starves another, so a flood of heartbeats does not stop all else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Priority {
    /// Tells the levels apart.
    pub level: u16,
    /// Its share while others wait too. A level has the weight of its latest request.
    pub weight: NonZeroU32,
}

/// The size of a resource.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// A request starts while fewer are taken, so the last one can go past this.
    pub seats: usize,
    /// Further seats for callers that hold few, so that nobody waits for the end of others' slow requests.
    /// One kind gets half of those that are left. Zero suits seats that are held briefly.
    pub spare_seats: usize,
    /// The most requests that wait. One kind gets half of what is left, and one principal a third.
    pub waiting: usize,
}

/// What a caller asks for.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    /// What it holds while it runs.
    pub seats: NonZeroUsize,
    /// What it is charged at its start, in any unit that all requests of the queue share.
    pub estimated_cost: u64,
    /// How long it may wait.
    pub timeout: Duration,
}

/// A refusal, with the time after which the client should ask again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RetryAfter(pub Duration);

/// One request, from its arrival until it is given to [`FairQueue::leave`].
#[derive(Debug)]
#[must_use = "a request keeps its seats until it leaves"]
pub struct Ticket(u64);

/// `W` is whatever the caller needs to tell a waiting request its outcome.
pub struct FairQueue<W> {
    limits: Limits,
    root: Node,
    /// By serial number.
    requests: BTreeMap<u64, Entry<W>>,
    deadlines: BTreeSet<(Instant, u64)>,
    /// Of each kind that has waiting requests.
    backlogs: BTreeMap<(u16, u64), Backlog>,
    last_serial: u64,
}

struct Entry<W> {
    flow: FlowId,
    seats: usize,
    cost: u64,
    state: State<W>,
}

enum State<W> {
    Waiting { waiter: W, deadline: Instant },
    Running { held: Load },
}

impl FlowId {
    fn path(&self) -> Path {
        let Priority { level, weight } = self.priority;
        [
            (level.into(), weight.get()),
            (self.kind, 1),
            (self.principal, 1),
        ]
    }

    fn kind_at_level(&self) -> (u16, u64) {
        (self.priority.level, self.kind)
    }
}

impl<W> FairQueue<W> {
    /// An empty queue.
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            root: Node::default(),
            requests: BTreeMap::new(),
            deadlines: BTreeSet::new(),
            backlogs: BTreeMap::new(),
            last_serial: 0,
        }
    }

    /// Queues a request, or refuses it at once. Call [`Self::decide`] afterwards.
    pub fn arrive(
        &mut self,
        flow: FlowId,
        request: Request,
        waiter: W,
        now: Instant,
    ) -> Result<Ticket, RetryAfter> {
        self.last_serial += 1;
        let serial = self.last_serial;
        let (kind, principal) = self.nodes(&flow);
        let waiting = |node: Option<&Node>| node.map_or(0, |node| node.load.waiting);
        // Counting the caller's own requests again always leaves room for those who have fewer.
        let is_full =
            self.root.load.waiting + waiting(kind) + waiting(principal) >= self.limits.waiting;
        // A queue that is younger than the timeout may be a restart's burst, which is served soonest by waiting.
        let is_standing = (self.backlogs.get(&flow.kind_at_level()))
            .is_some_and(|backlog| backlog.age(now) >= request.timeout);
        if is_full || (is_standing && self.expected_wait(&flow) > request.timeout) {
            return Err(self.retry_after(&flow, serial));
        }
        let (cost, deadline) = (request.estimated_cost, now + request.timeout);
        let entry = Entry {
            flow,
            seats: request.seats.get(),
            cost,
            state: State::Waiting { waiter, deadline },
        };
        self.requests.insert(serial, entry);
        self.deadlines.insert((deadline, serial));
        (self.backlogs.entry(flow.kind_at_level())).or_insert_with(|| Backlog::new(now));
        (self.root).apply(&flow.path(), Change::Arrive { serial, cost });
        Ok(Ticket(serial))
    }

    /// The next request that starts, or that has waited too long. Call it until it returns `None`,
    /// after each arrival and departure, and at [`Self::next_deadline`].
    pub fn decide(&mut self, now: Instant) -> Option<(W, Result<(), RetryAfter>)> {
        if let Some((serial, is_spare)) = self.next_to_start() {
            return Some((self.start(serial, is_spare, now), Ok(())));
        }
        let &(_, serial) = (self.deadlines.first()).filter(|(deadline, _)| *deadline <= now)?;
        let refusal = self.retry_after(&self.requests[&serial].flow, serial);
        Some((self.remove(serial)?, Err(refusal)))
    }

    /// When the first waiting request times out.
    pub fn next_deadline(&self) -> Option<Instant> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }

    /// Corrects what a running request has cost in all. A long one should say so as it goes.
    pub fn set_cost(&mut self, ticket: &Ticket, cost: u64) {
        if let Some(entry) = self.requests.get_mut(&ticket.0)
            && let State::Running { .. } = entry.state
        {
            let more = i128::from(cost) - i128::from(std::mem::replace(&mut entry.cost, cost));
            self.root.apply(&entry.flow.path(), Change::Charge(more));
        }
    }

    /// The request has ended, has given up waiting, or was refused.
    pub fn leave(&mut self, ticket: Ticket) {
        self.remove(ticket.0);
    }

    /// How many priorities, kinds and principals are remembered. It is zero when no request is left.
    pub fn remembered_flows(&self) -> usize {
        self.root.descendants()
    }

    /// Those of a flow's kind and of its principal.
    fn nodes(&self, flow: &FlowId) -> (Option<&Node>, Option<&Node>) {
        let level = self.root.child(flow.priority.level.into());
        let kind = level.and_then(|level| level.child(flow.kind));
        (kind, kind.and_then(|kind| kind.child(flow.principal)))
    }

    /// The request's serial number, and whether it takes spare seats.
    fn next_to_start(&self) -> Option<(u64, bool)> {
        let is_spare = self.root.load.seats >= self.limits.seats;
        let spare_left = (self.limits.spare_seats).saturating_sub(self.root.load.spare_seats);
        if is_spare && spare_left == 0 {
            return None;
        }
        // Whoever is passed over holds a seat, so the search is no longer than there are seats.
        let has_seat = |held: usize| !is_spare || held < spare_left;
        let kinds = self.root.line().flat_map(Node::line);
        let mut kinds = kinds.filter(|kind| has_seat(kind.load.spare_seats));
        let principal = kinds.find_map(|kind| {
            (kind.line()).find(|it| has_seat(kind.load.spare_seats + it.load.seats))
        })?;
        Some((principal.first_request()?, is_spare))
    }

    fn start(&mut self, serial: u64, is_spare: bool, now: Instant) -> W {
        let entry = self.requests.get_mut(&serial).expect("it is in line");
        let (flow, cost) = (entry.flow, entry.cost);
        let held = Load {
            waiting: 0,
            seats: entry.seats,
            spare_seats: if is_spare { entry.seats } else { 0 },
        };
        let State::Waiting { waiter, deadline } =
            std::mem::replace(&mut entry.state, State::Running { held })
        else {
            unreachable!("request {serial} is in line although it runs")
        };
        (self.root).apply(&flow.path(), Change::Start { serial, cost, held });
        let backlog = self.backlogs.get_mut(&flow.kind_at_level());
        backlog.expect("its kind has waited").note_start(now);
        self.end_wait(&flow, deadline, serial);
        waiter
    }

    /// Returns the waiter of a request that was waiting.
    fn remove(&mut self, serial: u64) -> Option<W> {
        let Entry { flow, state, .. } = self.requests.remove(&serial)?;
        match state {
            State::Running { held } => {
                self.root.apply(&flow.path(), Change::Finish { held });
                None
            }
            State::Waiting { waiter, deadline } => {
                self.root.apply(&flow.path(), Change::Withdraw { serial });
                self.end_wait(&flow, deadline, serial);
                Some(waiter)
            }
        }
    }

    fn end_wait(&mut self, flow: &FlowId, deadline: Instant, serial: u64) {
        self.deadlines.remove(&(deadline, serial));
        if self.nodes(flow).0.is_none_or(|kind| kind.load.waiting == 0) {
            self.backlogs.remove(&flow.kind_at_level());
        }
    }

    /// For a further request. Principals take turns, so it waits for only as many of each other
    /// principal's requests as its own principal has.
    fn expected_wait(&self, flow: &FlowId) -> Duration {
        let ((Some(kind), principal), Some(backlog)) =
            (self.nodes(flow), self.backlogs.get(&flow.kind_at_level()))
        else {
            return Duration::ZERO;
        };
        let rounds = 1 + principal.map_or(0, |principal| principal.load.waiting);
        backlog.time_for(kind.load.waiting.min(rounds * kind.line().len()))
    }

    fn retry_after(&self, flow: &FlowId, serial: u64) -> RetryAfter {
        let [least, most] = RETRY_SPREAD;
        let spread = self.expected_wait(flow).clamp(least, most);
        // Multiples of the golden ratio scatter consecutive numbers evenly.
        let fraction = serial.wrapping_mul(0x9e37_79b9_7f4a_7c15) as f64 / u64::MAX as f64;
        RetryAfter(SHORTEST_RETRY + spread.mul_f64(fraction))
    }
}
