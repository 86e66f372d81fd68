//! Shares one resource among clients by what their requests really cost.
//!
//! The resource has *seats*, which requests hold while they run: cores, memory, or calls to another
//! server. Waiting requests are served by priority in proportion to its weight, then equally by kind
//! of caller, then equally by principal. So 8,000 nodes together weigh as much as one controller.

mod backlog;
mod flow;
mod tree;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use backlog::Backlog;
pub use flow::{FlowId, Priority};
use tree::{Change, Load, Node, Path};

const SHORTEST_RETRY: Duration = Duration::from_secs(1);
/// Refused clients come back spread over as long as their queue would take, within these bounds.
const RETRY_SPREAD: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(30)];
/// See [`FairQueue::typical_wait`], which looks at so many of each kind that are next in line.
const SAMPLED_PRINCIPALS: usize = 32;
const FEWEST_TYPICAL_PRINCIPALS: usize = 8;

/// The size of a resource. A request starts while fewer seats than a limit are taken, so the last
/// one can go past it.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Those that anybody may take.
    pub seats: usize,
    /// Further seats for callers that hold few, so that nobody waits for the end of others' slow requests.
    /// One kind gets half of those that are left, and one priority three quarters. Zero suits seats
    /// that are held briefly.
    pub spare_seats: usize,
    /// The most that one kind holds at one priority.
    pub per_kind: usize,
    /// The same for one principal. No request goes past this one.
    pub per_principal: usize,
    /// The most seats that are waited for. One kind gets half of what is left, and one principal a third.
    pub waiting: usize,
    /// Once a kind's queue has not been empty for this long, a request that would wait longer is
    /// refused at once. A younger queue may be a restart's burst, which is served soonest by waiting.
    pub standing_wait: Duration,
}

/// What a caller asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    /// Whose it is.
    pub flow: FlowId,
    /// What it holds while it runs. Zero counts as one.
    pub seats: usize,
    /// The estimate that it is charged at its start, in any unit that all requests of the queue share.
    pub cost: u64,
}

/// A refusal, with the time after which the client should ask again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RetryAfter(pub Duration);

/// Names a request that waits.
#[derive(Clone, Copy, Debug)]
pub struct Ticket(u64);

/// A request that has started.
#[derive(Debug)]
#[must_use = "a request keeps its seats until it is finished"]
pub struct Running {
    request: Request,
    /// Those that it started with. If it grows, that uses up none of the others' spare seats.
    spare_seats: usize,
}

/// `W` is whatever the caller needs to tell a waiting request that it has started.
pub struct FairQueue<W> {
    limits: Limits,
    root: Node,
    /// By serial number, each with the time of its arrival.
    waiting: BTreeMap<u64, (Request, W, Instant)>,
    /// Of each kind that has waiting requests.
    backlogs: BTreeMap<(u16, u64), Backlog>,
    last_serial: u64,
}

impl Limits {
    /// Nothing waits, and nothing is refused.
    pub const NONE: Self = Self {
        seats: usize::MAX,
        spare_seats: 0,
        per_kind: usize::MAX,
        per_principal: usize::MAX,
        waiting: usize::MAX,
        standing_wait: Duration::MAX,
    };

    /// For seats that a slow client can hold for long. One kind can take `seats` of them, and all
    /// others together an eighth more.
    pub const fn held_for_long(seats: usize) -> Self {
        Self {
            seats: seats - seats / 8,
            spare_seats: seats / 4,
            ..Self::NONE
        }
    }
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

impl Request {
    /// A flow that held no seat would count as idle, and one that paid nothing would stay first in line.
    fn not_free(self) -> Self {
        Self {
            seats: self.seats.max(1),
            cost: self.cost.max(1),
            ..self
        }
    }
}

impl Ticket {
    /// At least zero and at most one. Those of consecutive requests are scattered evenly.
    pub fn fraction(self) -> f64 {
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        self.0.wrapping_mul(GOLDEN_RATIO) as f64 / u64::MAX as f64
    }
}

impl Running {
    /// What it holds, and has been charged.
    pub fn request(&self) -> Request {
        self.request
    }

    fn held(&self) -> Load {
        let seats = self.request.seats;
        Load {
            seats,
            spare_seats: self.spare_seats.min(seats),
            ..Load::default()
        }
    }
}

impl<W> FairQueue<W> {
    /// An empty queue.
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            root: Node::default(),
            waiting: BTreeMap::new(),
            backlogs: BTreeMap::new(),
            last_serial: 0,
        }
    }

    /// Starts a request if there is a seat for it. After [`Self::start_next`] has found nobody, that
    /// passes no request which could have had the seat.
    pub fn try_start(&mut self, request: Request) -> Option<Running> {
        let request = request.not_free();
        let [level, kind, principal] = self.loads(&request.flow);
        let has_seat = principal.waiting == 0
            && self.level_has_seat(level)
            && self.kind_has_seat(kind)
            && self.principal_has_seats(kind, principal, request.seats);
        has_seat.then(|| self.start(request, None))
    }

    /// Says whether a further request of `flow` may wait, or should be refused at once.
    pub fn check_room(&mut self, flow: &FlowId, now: Instant) -> Result<(), RetryAfter> {
        let [_, kind, principal] = self.loads(flow);
        // Counting the caller's own requests again always leaves room for those who have fewer.
        let counted = self.root.load.awaited_seats + kind.awaited_seats + principal.awaited_seats;
        let longest = self.limits.standing_wait;
        let is_standing = (self.backlogs.get(&flow.kind_at_level()))
            .is_some_and(|backlog| backlog.age(now) >= longest);
        match counted >= self.limits.waiting || (is_standing && self.expected_wait(flow) > longest)
        {
            true => Err(self.retry_after(flow)),
            false => Ok(()),
        }
    }

    /// Queues a request.
    pub fn arrive(&mut self, request: Request, waiter: W, now: Instant) -> Ticket {
        let request @ Request { flow, seats, cost } = request.not_free();
        let ticket @ Ticket(serial) = self.next_ticket();
        self.waiting.insert(serial, (request, waiter, now));
        (self.backlogs.entry(flow.kind_at_level())).or_insert_with(|| Backlog::new(now));
        (self.root).apply(
            &flow.path(),
            Change::Arrive {
                serial,
                cost,
                seats,
            },
        );
        ticket
    }

    /// Starts the next request that has a seat, among the levels that `may_start`. Call it until it
    /// returns `None`, whenever seats have become free.
    pub fn start_next(
        &mut self,
        now: Instant,
        may_start: impl Fn(u16) -> bool,
    ) -> Option<(W, Running)> {
        let serial = self.next_in_line(may_start)?;
        let (request, waiter, _) = self.waiting.remove(&serial).expect("it is in line");
        let running = self.start(request, Some(serial));
        let backlog = self.backlogs.get_mut(&request.flow.kind_at_level());
        backlog.expect("its kind has waited").note_start(now);
        self.end_wait(&request.flow);
        Some((waiter, running))
    }

    /// A request gives up waiting. This does nothing if it has started.
    pub fn withdraw(&mut self, Ticket(serial): Ticket) {
        if let Some((Request { flow, seats, .. }, ..)) = self.waiting.remove(&serial) {
            self.root
                .apply(&flow.path(), Change::Withdraw { serial, seats });
            self.end_wait(&flow);
        }
    }

    /// A request turns out to need more seats, or fewer. It does not wait for them.
    pub fn resize(&mut self, running: &mut Running, seats: usize) {
        let before = running.held();
        running.request.seats = seats.max(1);
        let change = Change::Update {
            before,
            after: running.held(),
            more_cost: 0,
        };
        self.root.apply(&running.request.flow.path(), change);
    }

    /// A request has ended, and has really cost `cost`.
    pub fn finish(&mut self, running: Running, cost: u64) {
        let change = Change::Update {
            before: running.held(),
            after: Load::default(),
            more_cost: i128::from(cost.max(1)) - i128::from(running.request.cost),
        };
        self.root.apply(&running.request.flow.path(), change);
    }

    /// When a client that is refused now should come back. Each call gives another time.
    pub fn retry_after(&mut self, flow: &FlowId) -> RetryAfter {
        let [least, most] = RETRY_SPREAD;
        let spread = self.expected_wait(flow).clamp(least, most);
        RetryAfter(SHORTEST_RETRY + spread.mul_f64(self.next_ticket().fraction()))
    }

    /// Whether at most spare seats are left.
    pub fn is_full(&self) -> bool {
        self.root.load.seats >= self.limits.seats
    }

    /// How many requests wait.
    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    /// How long the median principal has been waiting, among those of an ordinary weight or more. It is
    /// zero while only a few wait, so that a flood which is held back does not count.
    pub fn typical_wait(&self, now: Instant) -> Duration {
        let kinds = self.root.line().flat_map(|(_, level)| level.line());
        let principals = kinds.flat_map(|(_, kind)| kind.line().take(SAMPLED_PRINCIPALS));
        let waits = principals.filter_map(|(key, principal)| {
            let (request, _, arrived) = &self.waiting[&principal.first_request()?.0];
            (request.flow.priority.weight >= Priority::NORMAL.weight).then(|| (key, now - *arrived))
        });
        let mut waits = Vec::from_iter(BTreeMap::from_iter(waits).into_values());
        waits.sort_unstable();
        match waits.len() {
            ..FEWEST_TYPICAL_PRINCIPALS => Duration::ZERO,
            count => waits[count / 2],
        }
    }

    /// A number that changes whenever a request starts under the limit that `flow` waits at.
    pub fn progress(&self, flow: &FlowId) -> u64 {
        let [_, kind, principal] = self.nodes(flow);
        let principal = principal.filter(|it| it.load.seats >= self.limits.per_principal);
        let kind = kind.filter(|it| it.load.seats >= self.limits.per_kind);
        principal.or(kind).unwrap_or(&self.root).starts
    }

    /// How many priorities, kinds and principals are remembered. It is zero when no request is left.
    pub fn remembered_flows(&self) -> usize {
        self.root.descendants()
    }

    fn next_ticket(&mut self) -> Ticket {
        self.last_serial += 1;
        Ticket(self.last_serial)
    }

    /// Those of a flow's level, kind and principal.
    fn nodes(&self, flow: &FlowId) -> [Option<&Node>; 3] {
        let mut node = Some(&self.root);
        flow.path().map(|(key, _)| {
            node = node.and_then(|parent| parent.child(key));
            node
        })
    }

    fn loads(&self, flow: &FlowId) -> [Load; 3] {
        (self.nodes(flow)).map(|node| node.map(|it| it.load).unwrap_or_default())
    }

    /// Whether there is an ordinary seat, or else a spare one for somebody who `holds` so many.
    fn has_seat_for(&self, holds: usize) -> bool {
        !self.is_full()
            || holds < (self.limits.spare_seats).saturating_sub(self.root.load.spare_seats)
    }

    fn level_has_seat(&self, level: Load) -> bool {
        self.has_seat_for(level.spare_seats / 3)
    }

    fn kind_has_seat(&self, kind: Load) -> bool {
        kind.seats < self.limits.per_kind && self.has_seat_for(kind.spare_seats)
    }

    fn principal_has_seats(&self, kind: Load, principal: Load, seats: usize) -> bool {
        principal.seats + seats <= self.limits.per_principal
            && self.has_seat_for(kind.spare_seats + principal.seats)
    }

    /// Whoever is passed over holds a seat, so the search is no longer than there are seats.
    fn next_in_line(&self, may_start: impl Fn(u16) -> bool) -> Option<u64> {
        let levels = self.root.line();
        let levels =
            levels.filter(|(key, level)| may_start(*key as u16) && self.level_has_seat(level.load));
        let kinds = levels.flat_map(|(_, level)| level.line());
        let mut kinds = kinds.filter(|(_, kind)| self.kind_has_seat(kind.load));
        kinds.find_map(|(_, kind)| {
            kind.line().find_map(|(_, principal)| {
                let (serial, seats) = principal.first_request()?;
                self.principal_has_seats(kind.load, principal.load, seats)
                    .then_some(serial)
            })
        })
    }

    /// A request that has waited has a `serial`.
    fn start(&mut self, request: Request, serial: Option<u64>) -> Running {
        let running = Running {
            request,
            spare_seats: if self.is_full() { request.seats } else { 0 },
        };
        let (cost, held) = (request.cost, running.held());
        (self.root).apply(&request.flow.path(), Change::Start { serial, cost, held });
        running
    }

    fn end_wait(&mut self, flow: &FlowId) {
        let level = self.root.child(flow.priority.level.into());
        if level
            .and_then(|it| it.child(flow.kind))
            .is_none_or(|kind| kind.load.waiting == 0)
        {
            self.backlogs.remove(&flow.kind_at_level());
        }
    }

    /// For a further request. Principals take turns, so it waits for only as many of each other
    /// principal's requests as its own principal has.
    fn expected_wait(&self, flow: &FlowId) -> Duration {
        let ([_, Some(kind), principal], Some(backlog)) =
            (self.nodes(flow), self.backlogs.get(&flow.kind_at_level()))
        else {
            return Duration::ZERO;
        };
        let rounds = 1 + principal.map_or(0, |principal| principal.load.waiting);
        backlog.time_for(kind.load.waiting.min(rounds * kind.line().len()))
    }
}
