//! Decides which address gets the next handshake. It touches no socket and no clock.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;
use std::time::Duration;

use tokio::time::Instant;

use super::burst::{Burst, Port, Step};
use super::dial::{Dial, Handshake, Outcome};
use super::pressure::Gauge;
use super::rotation::Rotation;

/// Dials that may be spare get one turn in so many, so that a flood of others cannot shut them out.
const TURNS_PER_DOUBTFUL_DIAL: u64 = 16;
/// After this long without a dial, the balancer has no more, or waits for room that parked ones hold.
const LULL: Duration = Duration::from_millis(250);
/// How often the addresses that have stopped dialling are forgotten.
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);

/// Where a dial comes from. The peer is part of it, so a false header concerns only its sender's own dials.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Origin {
    pub peer: IpAddr,
    /// The client that the peer has named.
    pub client: Option<IpAddr>,
}

/// What a parked dial is told.
#[derive(Clone, Copy)]
pub(super) enum Fate {
    /// It has a turn, which must be ended. Then its outcome must be told.
    Answered(Handshake),
    Closed,
}

/// The dials of one port. `W` is whatever tells a parked dial its fate.
pub(super) struct Queue<W> {
    /// A turn is the right to compute the server's half of a handshake. Nobody holds one while waiting for a client.
    gauge: Gauge,
    turns_given: u64,
    parked: usize,
    addresses: HashMap<Origin, Address<W>>,
    /// Each holds an address at most once, so the addresses take turns. It may have moved on since it joined.
    lines: [Rotation; 3],
    next_id: u64,
    /// Until then, dials are closed only if the port is overloaded.
    pub handover_until: Instant,
    last_arrival: Instant,
    swept: Instant,
    /// See [`Port::spare_hellos`].
    spare_hellos: HashSet<u16>,
    /// For the caller to take and tell, after each call.
    pub fates: Vec<(W, Fate)>,
}

struct Address<W> {
    burst: Burst<W>,
    is_in_line: [bool; 3],
}

#[derive(Clone, Copy, PartialEq)]
enum Line {
    Needed,
    Doubtful,
    /// Those whose step can change with time alone.
    Watched,
}

impl<W> Queue<W> {
    pub fn new(now: Instant, turns: usize, most_parked: usize) -> Self {
        Self {
            gauge: Gauge::new(now, turns, most_parked),
            turns_given: 0,
            parked: 0,
            addresses: HashMap::new(),
            lines: Default::default(),
            next_id: 0,
            handover_until: now,
            last_arrival: now,
            swept: now,
            spare_hellos: HashSet::new(),
            fates: Vec::new(),
        }
    }

    /// While there are any, call [`Self::tick`] every few milliseconds.
    pub fn parked(&self) -> usize {
        self.parked
    }

    /// Whether a handshake would have to wait for a thread.
    pub fn is_busy(&self) -> bool {
        !self.gauge.has_free_turn()
    }

    /// Returns the dial's ID.
    pub fn arrive(&mut self, now: Instant, origin: Origin, dial: Dial, waiter: W) -> u64 {
        if now - self.swept >= SWEEP_INTERVAL {
            self.swept = now;
            (self.addresses)
                .retain(|_, it| it.is_in_line.contains(&true) || !it.burst.is_over(now));
            self.addresses.shrink_to_fit();
        }
        self.gauge.note_dial(now);
        self.last_arrival = now;
        let address = self.addresses.entry(origin).or_insert_with(|| Address {
            burst: Burst::new(now),
            is_in_line: [false; 3],
        });
        self.next_id += 1;
        self.parked += 1;
        address.burst.park(now, self.next_id, dial, waiter);
        self.review(now, origin, None);
        self.give_turns(now);
        self.next_id
    }

    /// The client has given up. Returns whether the dial was still parked.
    pub fn leave(&mut self, origin: Origin, id: u64) -> bool {
        let address = self.addresses.get_mut(&origin);
        let was_parked = address.is_some_and(|it| it.burst.leave(id));
        self.parked -= usize::from(was_parked);
        was_parked
    }

    pub fn note_held_back(&mut self, now: Instant) {
        self.gauge.note_hidden_backlog(now);
    }

    pub fn end_turn(&mut self, now: Instant) {
        self.gauge.end_turn(now);
        self.give_turns(now);
    }

    pub fn finish(&mut self, now: Instant, origin: Origin, handshake: Handshake, outcome: Outcome) {
        let address = self.addresses.get_mut(&origin);
        let address = address.expect("one with an unfinished dial is not forgotten");
        self.gauge.replies.note_outcome(handshake);
        if address.burst.finish(now, handshake, outcome) {
            self.spare_hellos.insert(handshake.hello_bytes);
        }
        self.review(now, origin, None);
        self.give_turns(now);
    }

    pub fn tick(&mut self, now: Instant) {
        let mut watched = std::mem::take(&mut self.lines[Line::Watched as usize]);
        while let Some((origin, _)) = watched.pop() {
            self.review(now, origin, Some(Line::Watched));
        }
        self.give_turns(now);
    }

    fn give_turns(&mut self, now: Instant) {
        while self.gauge.has_free_turn() {
            let order = match (self.turns_given + 1).is_multiple_of(TURNS_PER_DOUBTFUL_DIAL) {
                true => [Line::Doubtful, Line::Needed],
                false => [Line::Needed, Line::Doubtful],
            };
            let head = |line| Some((self.lines[line as usize].pop()?, line));
            let Some(((origin, was_ahead), line)) = order.into_iter().find_map(head) else {
                return;
            };
            // Every burst begins as a lone dial.
            match was_ahead && !self.addresses[&origin].burst.is_ahead() {
                true => self.lines[line as usize].push(origin, false),
                false => self.review(now, origin, Some(line)),
            }
        }
    }

    /// Takes the address's next step, and puts it in line for the one after. It has just left the head of `left`.
    fn review(&mut self, now: Instant, origin: Origin, left: Option<Line>) {
        let address = self.addresses.get_mut(&origin);
        let Address { burst, is_in_line } = address.expect("one in a line is not forgotten");
        if let Some(line) = left {
            is_in_line[line as usize] = false;
        }
        let port = Port {
            pressure: self.gauge.pressure(now, self.parked),
            is_in_handover: now < self.handover_until,
            more_may_come: now - self.last_arrival < LULL
                || !self.lines[Line::Needed as usize].is_empty(),
            spare_hellos: &self.spare_hellos,
        };
        let mut step = burst.step(now, port);
        if let (Step::Answer, Some(Line::Needed | Line::Doubtful))
        | (Step::AnswerIfIdle, Some(Line::Doubtful)) = (step, left)
        {
            let (waiter, handshake) = burst.answer(now, port);
            self.fates.push((waiter, Fate::Answered(handshake)));
            self.gauge.begin_turn(now);
            self.gauge.replies.expect(origin, handshake);
            self.turns_given += 1;
            self.parked -= 1;
            step = burst.step(now, port);
        }
        if step == Step::Close {
            let spare = burst.close(now, port);
            self.parked -= spare.len();
            (self.fates).extend(spare.into_iter().map(|it| (it, Fate::Closed)));
            step = burst.step(now, port);
        }
        let lines: &[Line] = match step {
            Step::Answer => &[Line::Needed],
            Step::AnswerIfIdle => &[Line::Doubtful, Line::Watched],
            Step::Wait | Step::Close => &[Line::Watched],
            Step::Rest => &[],
        };
        for &line in lines {
            if !std::mem::replace(&mut is_in_line[line as usize], true) {
                self.lines[line as usize].push(origin, burst.is_ahead());
            }
        }
    }
}
