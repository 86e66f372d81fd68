//! The dials that one address makes together, and which of them anybody still waits for.
//!
//! A Go program with no connection dials once for each request, and sends them all over the first
//! connection that is ready. So that connection's first requests say how many of the address's dials
//! were that program's. Once the requests equal the dials, every program has its connection.
//!
//! Closing a dial that somebody waits for delays a read by a second, and fails a write. So the less sure
//! it is that the rest are spare, the further behind the port must be before they are closed.

use std::collections::{BTreeMap, HashSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;

use super::FirstRequests;
use super::crowd::Crowd;
use super::dial::{Dial, Handshake, Numbering, Outcome};
use super::pressure::Pressure;
use super::search::{self, Tried};

/// After this long without a dial, an address's next one begins another burst.
const BURST_GAP: Duration = Duration::from_millis(500);
/// The time after which Go gives up. A dial can be on its way for that long.
const DIAL_LIFETIME: Duration = Duration::from_secs(10);
/// A connection that brings no further request for this long has brought all that waited for it, unless
/// the client is slow.
const SETTLING: Duration = Duration::from_millis(25);
/// How long no dial and no request must have come before the rest are closed.
const GRACE: Duration = Duration::from_millis(50);
/// How long dials are waited for that the balancer may still hold.
const WAIT_FOR_STRAGGLERS: Duration = Duration::from_secs(1);
/// The longest that a slow client's further requests are waited for. Later ones do not count.
const LONGEST_SETTLING: Duration = Duration::from_millis(500);
/// How long all answered dials together may keep the others waiting, unless the port is behind.
const LONGEST_PARKING: Duration = Duration::from_secs(2);
/// An address with more dials or programs than these stands for many clients. The balancer's file has the first too.
const MOST_DIALS: u32 = 512;
const MOST_PROGRAMS: usize = 64;
/// So does one with more connections than this that have about one request each.
const MOST_SINGLE_REQUESTS: usize = 8;
/// Two handshakes are made at once while this many dials are not explained. Theirs lie far apart, so they
/// are unlikely to be one program's.
const DIALS_FOR_TWO_AT_ONCE: u32 = 48;
/// The first two are, if so many dials are parked. A second is always needed, to find a program or a spare dial.
const DIALS_FOR_FIRST_TWO_AT_ONCE: usize = 8;
/// A search that has gone on for this many handshakes in vain may make one more at once.
const SPARES_PER_FURTHER_AT_ONCE: u32 = 4;

/// What to do about a burst now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// Answer a dial, since a program probably waits for it.
    Answer,
    /// Answer one if there is time, since it may be spare.
    AnswerIfIdle,
    /// Close those that look spare.
    Close,
    Wait,
    /// None is parked.
    Rest,
}

/// What a burst needs to know of its port.
#[derive(Clone, Copy)]
pub(super) struct Port<'a> {
    pub pressure: Pressure,
    /// Another server is sending its clients here, and many of their requests have made no dial.
    pub is_in_handover: bool,
    /// Other addresses are still dialling, or are making room.
    pub more_may_come: bool,
    /// The hellos of programs that have kept one connection and thrown another away, at any address.
    pub spare_hellos: &'a HashSet<u16>,
}

/// `W` is whatever tells a parked dial its fate.
pub(super) struct Burst<W> {
    /// By their IDs, which rise.
    parked: BTreeMap<u64, Parked<W>>,
    arrived: u32,
    last_arrival: Instant,
    /// Dials whose requests have failed, and so will not come over any connection.
    abandoned: u32,
    /// `None` unless a balancer has numbered every dial. Without that, some may have gone elsewhere.
    numbers: Option<Numbers>,
    /// It stops growing once this is a crowd.
    answered: Vec<Answered>,
    /// How long the client took to go on with its last handshake. One that is slow at it is slow with its requests too.
    reply_time: Duration,
    /// Answered dials with no outcome yet.
    unfinished: u32,
    /// The sum over `answered`, as last read.
    requests: u32,
    /// When that last changed, or a handshake failed.
    counted: Instant,
    /// Handshakes that were thrown away: all, and those since one was kept.
    spares: u32,
    spares_in_a_row: u32,
    /// The sorts of which a spare dial has been seen here. A client that dials only once never makes one.
    spare_sorts: Vec<Sort>,
    crowd: Option<Crowd>,
    /// When dials were last closed.
    closed: Option<Instant>,
    /// The burst before this one was closed, so this may be the next try of a client that waited.
    is_repeat: bool,
    was_in_storm: bool,
}

/// All that tells one dial from another before its handshake, apart from its port.
#[derive(Clone, Copy, PartialEq)]
struct Sort {
    hello_bytes: u16,
    /// It was made after a connection was ready, so that connection's requests do not explain it.
    is_late: bool,
}

struct Parked<W> {
    port: u16,
    sort: Sort,
    waiter: W,
}

impl<W> Parked<W> {
    fn begin(self, began: Instant, id: u64) -> (W, Handshake) {
        let hello_bytes = self.sort.hello_bytes;
        (
            self.waiter,
            Handshake {
                id,
                hello_bytes,
                began,
            },
        )
    }
}

struct Answered {
    id: u64,
    port: u16,
    sort: Sort,
    began: Instant,
    is_finished: bool,
    /// `None` unless the client has kept the connection.
    requests: Option<FirstRequests>,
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
            abandoned: 0,
            numbers: None,
            answered: Vec::new(),
            reply_time: Duration::ZERO,
            unfinished: 0,
            requests: 0,
            counted: now,
            spares: 0,
            spares_in_a_row: 0,
            spare_sorts: Vec::new(),
            crowd: None,
            closed: None,
            is_repeat: false,
            was_in_storm: false,
        }
    }

    /// Whether a dial at `now` would have nothing to do with it.
    pub fn is_over(&self, now: Instant) -> bool {
        match self.closed {
            Some(closed) => self.has_rested(now, BURST_GAP) && now - closed >= DIAL_LIFETIME,
            None if self.numbers.is_some() => self.has_rested(now, DIAL_LIFETIME),
            None => self.has_rested(now, BURST_GAP),
        }
    }

    fn has_rested(&self, now: Instant, time: Duration) -> bool {
        self.parked.is_empty() && self.unfinished == 0 && now - self.last_arrival >= time
    }

    pub fn park(&mut self, now: Instant, id: u64, dial: Dial, waiter: W) {
        let known = self.numbers.zip(dial.numbering);
        let is_straggler = known.is_some_and(|(known, own)| own.number <= known.latest);
        let gap = match self.closed {
            Some(_) if self.crowd.is_none() => Duration::ZERO,
            _ => BURST_GAP,
        };
        if self.is_over(now) {
            *self = Self::new(now);
        } else if !is_straggler && self.has_rested(now, gap) {
            *self = Self {
                is_repeat: self.closed.is_some(),
                ..Self::new(now)
            };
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
            numbers.latest = numbers.latest.max(own.latest);
        }
        (self.arrived, self.last_arrival) = (self.arrived.saturating_add(1), now);
        if self.crowd.is_none() && self.stands_for_many() {
            self.crowd = Some(Crowd::new());
        }
        let sort = Sort {
            hello_bytes: dial.hello_bytes,
            is_late: !is_straggler && self.crowd.is_none() && self.counts().next().is_some(),
        };
        let port = dial.port;
        self.parked.insert(id, Parked { port, sort, waiter });
    }

    /// The client has given up. Returns whether the dial was still parked.
    pub fn leave(&mut self, id: u64) -> bool {
        let was_parked = self.parked.remove(&id).is_some();
        if was_parked {
            self.note_failure();
        }
        was_parked
    }

    fn note_failure(&mut self) {
        // Once there is a connection, the dial's request may have gone over that.
        self.abandoned += u32::from(self.crowd.is_none() && self.counts().next().is_none());
    }

    /// The first requests of each connection that was kept.
    fn counts(&self) -> impl Iterator<Item = u32> {
        let kept = self.answered.iter().filter_map(|it| it.requests.as_ref());
        kept.map(|it| it.load(Relaxed))
    }

    /// How many of the address's connections the balancer has counted, or else how many have come.
    fn size(&self) -> u32 {
        let open = self.numbers.map_or(0, |it| it.latest - it.first + 1);
        open.max(self.arrived)
    }

    /// False while the balancer is known to hold more, or to have sent some elsewhere.
    fn has_all(&self) -> bool {
        (self.numbers).is_none_or(|it| self.arrived > it.latest - it.lowest_seen)
    }

    fn stands_for_many(&self) -> bool {
        let kept = self.counts().count();
        self.size() > MOST_DIALS
            || kept > MOST_PROGRAMS
            || (kept > MOST_SINGLE_REQUESTS && (self.requests as usize) < 2 * kept)
    }

    /// Whether it goes before the addresses that have had no handshake. What was begun is finished first.
    /// A lone dial, such as a leader's or an administrator's, takes one handshake, and so does a repeat.
    pub fn is_ahead(&self) -> bool {
        self.crowd.is_none() && (!self.answered.is_empty() || self.is_repeat || self.size() == 1)
    }

    pub fn step(&mut self, now: Instant, port: Port) -> Step {
        if self.parked.is_empty() {
            return Step::Rest;
        }
        self.was_in_storm |= port.pressure >= Pressure::Storm;
        match &self.crowd {
            Some(it) if it.is_mostly_spare() && port.pressure == Pressure::Overloaded => {
                Step::Close
            }
            None if !self.answered.is_empty() => {
                let requests = self.counts().sum();
                if requests != self.requests {
                    (self.requests, self.counted) = (requests, now);
                }
                if self.stands_for_many() {
                    self.crowd = Some(Crowd::new());
                    return Step::Answer;
                }
                self.step_by_count(now, port)
            }
            _ => Step::Answer,
        }
    }

    /// The dials whose requests have come or failed. Requests that made no dial can make it too high.
    fn explained(&self) -> u32 {
        self.requests + self.abandoned
    }

    fn unexplained(&self) -> u32 {
        (self.arrived.saturating_sub(self.explained())).min(self.parked.len() as u32)
    }

    fn trusts_count(&self, port: Port) -> bool {
        self.was_in_storm && !port.is_in_handover
    }

    /// Whether the rest are closed at any load, once all are explained.
    fn can_prove(&self, port: Port) -> bool {
        self.trusts_count(port) && self.numbers.is_some()
    }

    fn step_by_count(&self, now: Instant, port: Port) -> Step {
        let is_recent = |it: &Answered| now - it.began < port.pressure.patience();
        let is_behind = port.pressure >= Pressure::Behind;
        let is_overdue = |it: &&Answered| !it.is_finished && !is_recent(it);
        let overdue = self.answered.iter().filter(is_overdue).count() as u32;
        if overdue > 0 {
            // Its client may have stalled, or may yet take all the requests. So nothing can be counted.
            // In an overload it is probably only slow, and each further handshake would make it slower.
            return match is_behind && self.unfinished >= 2 * overdue {
                true => Step::Wait,
                false => Step::AnswerIfIdle,
            };
        }
        // Waiting saves handshakes only where the rest can be closed afterwards.
        let is_early = now - self.answered[0].began < LONGEST_PARKING;
        let wait = match is_behind || (self.can_prove(port) && is_early) {
            true => Step::Wait,
            false => Step::AnswerIfIdle,
        };
        let is_unknown = |it: &&Answered| match &it.requests {
            Some(requests) => requests.load(Relaxed) == 0 && is_recent(it),
            None => !it.is_finished,
        };
        let unknown = self.answered.iter().filter(is_unknown).count() as u32;
        let settling = (2 * self.reply_time).clamp(SETTLING, LONGEST_SETTLING);
        if unknown >= self.most_at_once(now)
            || now - self.counted < settling
            || self.awaits_stragglers(now, port)
        {
            return wait;
        }
        let are_alike = self.parked.values().all(|it| self.looks_spare(it, port));
        if self.is_worth_searching() || (!are_alike && self.unexplained() > 0) {
            Step::Answer
        } else if !are_alike && (is_behind || self.can_prove(port)) {
            // It either finds a program, or allows the rest to be closed.
            Step::Answer
        } else if !are_alike || unknown > 0 {
            wait
        } else {
            self.step_after_search(now, port)
        }
    }

    /// How many of the address's handshakes may be under way.
    fn most_at_once(&self, now: Instant) -> u32 {
        let is_wide = self.unexplained() >= DIALS_FOR_TWO_AT_ONCE
            || (self.answered.len() == 1 && self.parked.len() >= DIALS_FOR_FIRST_TWO_AT_ONCE);
        let has_both_ends = self.has_all() && now - self.last_arrival >= GRACE;
        1 + u32::from(is_wide && has_both_ends) + self.spares / SPARES_PER_FURTHER_AT_ONCE
    }

    /// An answer finds another program only if one of its dials has come. Some may also lie in the
    /// balancer's kernel, where it cannot count them.
    fn awaits_stragglers(&self, now: Instant, port: Port) -> bool {
        self.unexplained() == 0
            && self.explained() != self.size()
            && (!self.has_all() || self.explained() > self.arrived)
            && port.more_may_come
            && now - self.last_arrival < WAIT_FOR_STRAGGLERS
    }

    /// All parked dials look spare, and no handshake is under way.
    fn step_after_search(&self, now: Instant, port: Port) -> Step {
        // A client that has lost one dial must not lose the next. So it is not enough that counts add up.
        let is_one_program = self.counts().eq([self.arrived]);
        let is_count_wrong = self.unexplained() > 0 && !self.is_count_believable();
        if self.is_repeat && !is_one_program && !is_count_wrong {
            return Step::AnswerIfIdle;
        }
        let adds_up = self.has_all() && self.explained() == self.arrived;
        let has_surplus = self.has_all() && self.numbers.is_some() && self.unexplained() == 0;
        let enough = match self.trusts_count(port) && (adds_up || has_surplus) {
            true => Pressure::Behind,
            false => Pressure::Overloaded,
        };
        let is_proven = self.can_prove(port) && self.explained() == self.size();
        let grace = if is_proven || port.pressure >= enough {
            GRACE
        } else if self.can_prove(port) && adds_up {
            // The balancer's further connections are probably older ones, if no other dial follows.
            WAIT_FOR_STRAGGLERS
        } else {
            return Step::AnswerIfIdle;
        };
        match now - self.counted.max(self.last_arrival) >= grace {
            true => Step::Close,
            false => Step::Wait,
        }
    }

    /// Each request that may be waiting is worth one guess, and two if a search is then likely to succeed.
    fn is_worth_searching(&self) -> bool {
        let unexplained = self.unexplained();
        let is_cheap = self.parked.len() as u32 <= 2 * unexplained * unexplained;
        unexplained > 0
            && self.is_count_believable()
            && (self.spares_in_a_row < unexplained || is_cheap)
    }

    /// False once a search has taken three times as many tries as it should. The missing requests have
    /// then probably been cancelled, or gone to another server.
    fn is_count_believable(&self) -> bool {
        self.spares_in_a_row * self.unexplained() < 3 * self.arrived
    }

    /// Requests that made no dial can make one program's count match by chance, so what other addresses
    /// have shown is enough only once a second program has been found.
    fn looks_spare(&self, dial: &Parked<W>, port: Port) -> bool {
        let Sort {
            hello_bytes,
            is_late,
        } = dial.sort;
        self.spare_sorts.contains(&dial.sort)
            || (!is_late
                && self.counts().nth(1).is_some()
                && port.spare_hellos.contains(&hello_bytes))
    }

    /// Takes the dial to answer. One must be parked.
    pub fn answer(&mut self, now: Instant, port: Port) -> (W, Handshake) {
        self.unfinished += 1;
        if let Some(crowd) = &mut self.crowd {
            let id = |it: Option<(&u64, _)>| *it.expect("one is parked").0;
            let (oldest, newest) = (self.parked.first_key_value(), self.parked.last_key_value());
            let from = crowd.next_id(id(oldest), id(newest), port.pressure);
            let id = id(self.parked.range(from..).next());
            return self
                .parked
                .remove(&id)
                .expect("it was just found")
                .begin(now, id);
        }
        let id = self.choose(port);
        let dial = self.parked.remove(&id).expect("it was just found");
        self.answered.push(Answered {
            id,
            port: dial.port,
            sort: dial.sort,
            began: now,
            is_finished: false,
            requests: None,
        });
        dial.begin(now, id)
    }

    /// A dial of a sort that no handshake has been made for goes first.
    fn choose(&self, port: Port) -> u64 {
        let is_new = |dial: &Parked<W>| {
            !self.looks_spare(dial, port) && self.answered.iter().all(|it| it.sort != dial.sort)
        };
        let has_new = self.parked.values().any(is_new);
        let candidates = || self.parked.iter().filter(|it| !has_new || is_new(it.1));
        let mut ports = Vec::from_iter(candidates().map(|it| it.1.port));
        ports.sort_unstable();
        let tried = Vec::from_iter(self.answered.iter().map(|it| Tried {
            port: it.port,
            dials: it.requests.as_ref().map_or(0, |it| it.load(Relaxed)),
        }));
        // A program with a single request has dialled by its own timer, before or after all the others.
        let seeks_lone_dial = self.requests > 0 && self.unexplained() == 1;
        let chosen = match self.spares_in_a_row > 0 || seeks_lone_dial {
            true => search::farthest_port(&ports, &tried),
            false => search::next_port(&ports, &tried, self.has_all()),
        };
        let dial = candidates().find(|it| it.1.port == chosen);
        *dial.expect("the port is one of theirs").0
    }

    /// Takes the parked dials that look spare, to close them.
    pub fn close(&mut self, now: Instant, port: Port) -> Vec<W> {
        self.closed = Some(now);
        if let Some(crowd) = &mut self.crowd {
            crowd.note_closing(self.unfinished);
        }
        let parked = std::mem::take(&mut self.parked).into_iter();
        let (spare, rest): (Vec<_>, _) = parked.partition(|it| self.looks_spare(&it.1, port));
        self.parked.extend(rest);
        spare.into_iter().map(|it| it.1.waiter).collect()
    }

    /// Returns whether the dial was spare beside a connection that was kept, and that had the same hello.
    pub fn finish(&mut self, now: Instant, handshake: Handshake, outcome: Outcome) -> bool {
        let (id, hello_bytes, reply_time) =
            (handshake.id, handshake.hello_bytes, now - handshake.began);
        self.reply_time = reply_time;
        self.unfinished -= 1;
        let is_spare = matches!(outcome, Outcome::Spare);
        if let Some(crowd) = &mut self.crowd {
            crowd.note(is_spare);
        }
        let mut answered = self.answered.iter_mut().find(|it| it.id == id);
        answered.iter_mut().for_each(|it| it.is_finished = true);
        let is_late = answered.as_ref().is_some_and(|it| it.sort.is_late);
        match (outcome, answered) {
            (Outcome::Kept(requests), Some(answered)) => {
                (answered.requests, self.spares_in_a_row) = (Some(requests), 0);
            }
            (Outcome::Kept(_), None) => {}
            (Outcome::Failed, _) => {
                // If its client has timed out, the news of the dials beside it is on its way.
                self.counted = now;
                self.note_failure();
            }
            (Outcome::Spare, _) => {
                self.spares = self.spares.saturating_add(1);
                self.spares_in_a_row = self.spares_in_a_row.saturating_add(1);
                // A late dial that is spare shows the same of the earlier ones.
                for is_late in [false, is_late] {
                    let sort = Sort {
                        hello_bytes,
                        is_late,
                    };
                    if !self.spare_sorts.contains(&sort) {
                        self.spare_sorts.push(sort);
                    }
                }
            }
        }
        let is_twin = |it: &Answered| it.requests.is_some() && it.sort.hello_bytes == hello_bytes;
        is_spare && self.answered.iter().any(is_twin)
    }
}
