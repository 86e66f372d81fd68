//! The dials that one address makes together, and which of them anybody still waits for.
//!
//! A Go program with no connection dials once for each request, and sends them all over the first
//! connection that is ready. So that connection's first requests say how many of the address's dials
//! were that program's. Once the requests equal the dials, every program has its connection.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;

use super::FirstRequests;

/// After this long without a dial, an address's next one begins another burst.
const BURST_GAP: Duration = Duration::from_millis(500);
/// The time after which Go gives up. A dial can be on its way for that long.
const DIAL_LIFETIME: Duration = Duration::from_secs(10);
/// A connection that brings no further request for this long has brought all that waited for it, unless
/// the client is slow.
const SETTLING: Duration = Duration::from_millis(25);
/// How long requests and dials must stay equal before the rest are closed.
const GRACE: Duration = Duration::from_millis(50);
/// The same, if the balancer holds further connections of the address. They are probably older ones.
const LONG_GRACE: Duration = Duration::from_secs(1);
/// How long one answered dial may keep the others waiting.
const ANSWER_PATIENCE: Duration = Duration::from_millis(500);
/// How long all of them together may, from when the balancer has passed on the last that it held.
const LONGEST_PARKING: Duration = Duration::from_secs(2);
/// How long the dials that the balancer still holds are waited for, while it is passing on those of others.
const LONGEST_WAIT_FOR_MORE: Duration = Duration::from_secs(5);
/// An address with more dials or programs than these stands for many clients. The balancer's file has the first too.
const MOST_DIALS: u32 = 512;
const MOST_PROGRAMS: usize = 8;
/// One for each of a node's two programs, and one that shows a dial to be spare.
const USUAL_HANDSHAKES: usize = 3;

/// What a balancer says of a dial as it passes it on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Numbering {
    /// It counts the dials of each address.
    pub number: u32,
    /// The number of the address's latest dial, which may have yet to come, or go to another cache.
    pub latest: u32,
    /// How many of the address's connections it holds, answered or not.
    pub open: u32,
}

/// What is known of a dial before its handshake.
#[derive(Clone, Copy)]
pub(crate) struct Dial {
    /// It is the same for all dials of a program, and seldom for two TLS libraries.
    pub hello_bytes: u16,
    /// The client's. Linux gives out rising ones, so they show the order of its dials better than their arrival does.
    pub port: u16,
    pub numbering: Option<Numbering>,
}

/// What became of a dial that was answered.
pub(crate) enum Outcome {
    Kept(FirstRequests),
    /// The client finished the handshake, and hung up without a word.
    Spare,
    Failed,
}

/// What to do about a burst now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// Answer a dial, since a program probably waits for it.
    Answer,
    /// Answer one if there is time, since it may be spare.
    AnswerIfIdle,
    /// Close all that are parked, since they are spare.
    Close,
    Wait,
    /// None is parked.
    Rest,
}

/// `W` is whatever tells a parked dial its fate.
pub(super) struct Burst<W> {
    /// By their IDs, which rise.
    parked: BTreeMap<u64, Parked<W>>,
    arrived: u32,
    last_arrival: Instant,
    /// The last one that the balancer had announced, or else the first.
    last_straggler: Instant,
    /// Dials whose requests have failed, and so will not come over any connection.
    abandoned: u32,
    /// `None` unless a balancer has numbered every dial. Without that, some may have gone elsewhere.
    numbers: Option<Numbers>,
    /// The ports of the dials that were answered.
    answered: Vec<u16>,
    first_answer: Instant,
    last_answer: Instant,
    /// How long the client took to go on after that. One that is slow at it is slow with its requests too.
    reply_time: Duration,
    /// Answered dials with no outcome yet.
    unfinished: u32,
    kept: Vec<FirstRequests>,
    /// The sum over `kept`, as last read.
    requests: u32,
    /// When that or the latest number last changed.
    counted: Instant,
    /// The hellos with which a spare dial has been seen. A client that dials only once never makes one.
    spare_hellos: Vec<u16>,
    /// The latest number when dials were closed. If that was wrong, the client's next try must get through.
    closed_at: Option<u32>,
    /// Outside a storm there is time for all handshakes.
    pub is_in_storm: bool,
}

struct Parked<W> {
    port: u16,
    hello_bytes: u16,
    waiter: W,
}

#[derive(Clone, Copy)]
struct Numbers {
    /// What the first number would be if all open connections belonged to the burst. At most `latest`.
    first: u32,
    lowest_seen: u32,
    latest: u32,
}

impl<W> Burst<W> {
    pub fn new(now: Instant) -> Self {
        Self {
            parked: BTreeMap::new(),
            arrived: 0,
            last_arrival: now,
            last_straggler: now,
            abandoned: 0,
            numbers: None,
            answered: Vec::new(),
            first_answer: now,
            last_answer: now,
            reply_time: Duration::ZERO,
            unfinished: 0,
            kept: Vec::new(),
            requests: 0,
            counted: now,
            spare_hellos: Vec::new(),
            closed_at: None,
            is_in_storm: false,
        }
    }

    /// Whether a dial at `now` would have nothing to do with it.
    pub fn is_over(&self, now: Instant) -> bool {
        self.has_rested(now, DIAL_LIFETIME)
            || (self.has_rested(now, BURST_GAP) && self.numbers.is_none())
    }

    fn has_rested(&self, now: Instant, time: Duration) -> bool {
        self.parked.is_empty() && self.unfinished == 0 && now - self.last_arrival >= time
    }

    pub fn park(&mut self, now: Instant, id: u64, dial: Dial, waiter: W) {
        let known = self.numbers.zip(dial.numbering);
        let is_straggler = known.is_some_and(|(known, own)| own.number <= known.latest);
        let is_unrelated = !is_straggler && self.closed_at.is_none();
        if self.is_over(now) || (is_unrelated && self.has_rested(now, BURST_GAP)) {
            *self = Self::new(now);
        }
        if is_straggler {
            self.last_straggler = now;
        }
        let earlier = self.numbers.take();
        let plausible = |it: &Numbering| it.number.max(it.open) <= it.latest && it.open > 0;
        if let Some(own) = dial.numbering.filter(plausible)
            && (earlier.is_some() || self.arrived == 0)
        {
            let numbers = self.numbers.insert(earlier.unwrap_or(Numbers {
                first: own.latest - (own.open - 1),
                lowest_seen: own.number,
                latest: own.latest,
            }));
            numbers.lowest_seen = numbers.lowest_seen.min(own.number);
            if own.latest > numbers.latest {
                (numbers.latest, self.counted) = (own.latest, now);
            }
        }
        (self.arrived, self.last_arrival) = (self.arrived.saturating_add(1), now);
        let parked = Parked {
            port: dial.port,
            hello_bytes: dial.hello_bytes,
            waiter,
        };
        self.parked.insert(id, parked);
    }

    /// The client has given up. Returns whether the dial was still parked.
    pub fn leave(&mut self, id: u64) -> bool {
        let was_parked = self.parked.remove(&id).is_some();
        // Once there is a connection, the dial's request may have gone over that.
        self.abandoned += u32::from(was_parked && self.kept.is_empty() && !self.is_crowd());
        was_parked
    }

    /// `more_may_come` says that other addresses are still dialling or making room.
    pub fn step(&mut self, now: Instant, more_may_come: bool) -> Step {
        if self.parked.is_empty() {
            return Step::Rest;
        }
        if self.answered.is_empty() || self.is_crowd() {
            return Step::Answer;
        }
        let counts = || self.kept.iter().map(|it| it.load(Relaxed));
        let is_unknown = self.unfinished > 0 || counts().any(|count| count == 0);
        let requests: u32 = counts().sum();
        if requests != self.requests {
            (self.requests, self.counted) = (requests, now);
        }
        let (explained, quiet) = (requests + self.abandoned, now - self.counted);
        let settling = (2 * self.reply_time).clamp(SETTLING, ANSWER_PATIENCE);
        let awaits_news =
            quiet < settling || (is_unknown && now - self.last_answer < ANSWER_PATIENCE);
        let Some(numbers) = self.numbers_to_close_by() else {
            return match explained < self.arrived && !awaits_news {
                true => Step::Answer,
                false => Step::AnswerIfIdle,
            };
        };
        let open = numbers.latest - numbers.first + 1;
        let has_all = self.arrived > numbers.latest - numbers.lowest_seen;
        let wait = match now - self.first_answer.max(self.last_straggler) < LONGEST_PARKING {
            true => Step::Wait,
            false => Step::AnswerIfIdle,
        };
        if explained == open || (has_all && explained == self.arrived) {
            let grace = if explained == open { GRACE } else { LONG_GRACE };
            return match self.parked.values().all(|it| self.looks_spare(it)) {
                true if quiet >= grace.max(settling) => Step::Close,
                true => Step::Wait,
                false if awaits_news => wait,
                false => Step::Answer,
            };
        }
        // An answer finds another program only if one of its dials has come. A few tries are worth the risk.
        let may_lack_program = match self.answered.len() < USUAL_HANDSHAKES {
            true => self.arrived < open / 3,
            false => self.arrived <= explained,
        };
        if explained > open {
            // Some dials may still lie in the balancer's kernel, where it cannot count them.
            if more_may_come {
                wait
            } else {
                Step::AnswerIfIdle
            }
        } else if awaits_news {
            wait
        } else if may_lack_program
            && !has_all
            && more_may_come
            && now - self.first_answer < LONGEST_WAIT_FOR_MORE
        {
            Step::Wait
        } else if is_unknown {
            // The clients or our own threads are slow, and more handshakes would make them slower.
            Step::AnswerIfIdle
        } else {
            Step::Answer
        }
    }

    fn numbers_to_close_by(&self) -> Option<Numbers> {
        self.numbers.filter(|it| {
            self.is_in_storm
                && self.arrived - 1 <= it.latest - it.first
                && self.closed_at.is_none_or(|closed| closed == it.latest)
        })
    }

    fn is_crowd(&self) -> bool {
        let open = self.numbers.map_or(0, |it| it.latest - it.first);
        self.arrived.max(open) > MOST_DIALS || self.kept.len() > MOST_PROGRAMS
    }

    fn looks_spare(&self, dial: &Parked<W>) -> bool {
        self.spare_hellos.contains(&dial.hello_bytes)
    }

    /// A program's dials come in a run, so one far from those answered is likeliest to be another's.
    fn distance(&self, port: u16) -> u16 {
        let distances = self.answered.iter().map(|it| it.abs_diff(port));
        distances.min().unwrap_or(0)
    }

    /// Takes the dial to answer. One must be parked.
    pub fn answer(&mut self, now: Instant) -> W {
        self.unfinished += 1;
        if self.is_crowd() {
            return self.parked.pop_first().expect("one is parked").1.waiter;
        }
        let promise = |it: &Parked<W>| (!self.looks_spare(it), self.distance(it.port));
        let best = self.parked.iter().rev().max_by_key(|(_, it)| promise(it));
        let id = *best.expect("one is parked").0;
        let dial = self.parked.remove(&id).expect("it was just found");
        if self.answered.is_empty() {
            self.first_answer = now;
        }
        self.last_answer = now;
        self.answered.push(dial.port);
        dial.waiter
    }

    /// Takes all parked dials, to close them.
    pub fn close(&mut self) -> impl ExactSizeIterator<Item = W> + use<W> {
        self.closed_at = self.numbers.map(|it| it.latest);
        (std::mem::take(&mut self.parked).into_values()).map(|it| it.waiter)
    }

    pub fn finish(&mut self, now: Instant, dial: Dial, outcome: Outcome) {
        self.reply_time = now - self.last_answer;
        self.unfinished -= 1;
        match outcome {
            _ if self.is_crowd() => {}
            Outcome::Kept(requests) => self.kept.push(requests),
            Outcome::Spare if self.spare_hellos.contains(&dial.hello_bytes) => {}
            Outcome::Spare => self.spare_hellos.push(dial.hello_bytes),
            Outcome::Failed => self.abandoned += u32::from(self.kept.is_empty()),
        }
    }
}
