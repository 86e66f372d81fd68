//! How far a port is behind with its handshakes.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::replies::Replies;

/// This many dials within the period are a storm, which then lasts for as long again.
const STORM_DIALS: u32 = 256;
const STORM_PERIOD: Duration = Duration::from_secs(1);
/// How long after a storm its handshakes can be under way.
const STORM_AFTERMATH: Duration = Duration::from_secs(10);
const REPLIES_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// client-go repeats a read this long after its dial was closed.
const REDIAL_PAUSE: Duration = Duration::from_secs(1);
/// Go fails a dial after 10 s, of which an outage and the balancer's queue have already taken some.
const LONGEST_BACKLOG: Duration = Duration::from_secs(3);
/// The mean length of a turn follows about this many of the latest.
const TURNS_IN_MEAN: u32 = 64;
/// How long a handshake under way may keep its address's other dials waiting, in case its client has stalled.
const PATIENCE: Duration = Duration::from_millis(500);
/// The same while the port is behind. All handshakes are then slow, and more would only make them slower.
const LONG_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Pressure {
    Calm,
    Storm,
    /// Answering every parked dial would take longer than a client takes to dial again.
    Behind,
    /// It would take so long that dials would time out, or the parked ones keep others from coming in. Or
    /// there is a backlog elsewhere: the balancers hold dials back, or the replies of many clients are slow.
    Overloaded,
}

impl Pressure {
    /// How long one answered dial may keep its address's others waiting.
    pub fn patience(self) -> Duration {
        match self >= Self::Behind {
            true => LONG_PATIENCE,
            false => PATIENCE,
        }
    }
}

pub(super) struct Gauge {
    turns: u32,
    most_parked: usize,
    /// The present period's start, and its dials so far.
    period: (Instant, u32),
    storm_until: Option<Instant>,
    pub replies: Replies,
    replies_checked: Instant,
    /// Until then, there is taken to be a backlog outside this process.
    hidden_backlog_until: Instant,
    /// When the running turns began. Their mean is the same whichever of them ends first.
    running: VecDeque<Instant>,
    /// It includes the wait for a core, so it grows with whatever else the machine has to do.
    mean_turn: Duration,
}

impl Gauge {
    pub fn new(now: Instant, turns: usize, most_parked: usize) -> Self {
        Self {
            turns: turns as u32,
            most_parked,
            period: (now, 0),
            storm_until: None,
            replies: Replies::default(),
            replies_checked: now,
            hidden_backlog_until: now,
            running: VecDeque::new(),
            mean_turn: Duration::ZERO,
        }
    }

    pub fn note_dial(&mut self, now: Instant) {
        if now - self.period.0 >= STORM_PERIOD {
            self.period = (now, 0);
        }
        self.period.1 += 1;
        if self.period.1 >= STORM_DIALS {
            self.storm_until = Some(now + STORM_PERIOD);
        }
    }

    pub fn has_free_turn(&self) -> bool {
        self.running.len() < self.turns as usize
    }

    pub fn begin_turn(&mut self, now: Instant) {
        self.running.push_back(now);
    }

    pub fn end_turn(&mut self, now: Instant) {
        let length = now - self.running.pop_front().expect("a turn ends once");
        self.mean_turn = (self.mean_turn * (TURNS_IN_MEAN - 1) + length) / TURNS_IN_MEAN;
    }

    pub fn note_hidden_backlog(&mut self, now: Instant) {
        self.hidden_backlog_until = now + STORM_PERIOD;
    }

    fn check_replies(&mut self, now: Instant) {
        let follows_storm = (self.storm_until).is_some_and(|it| now < it + STORM_AFTERMATH);
        if follows_storm && now - self.replies_checked >= REPLIES_CHECK_INTERVAL {
            self.replies_checked = now;
            if self.replies.are_slow(now) {
                self.note_hidden_backlog(now);
            }
        }
    }

    pub fn pressure(&mut self, now: Instant, parked: usize) -> Pressure {
        self.check_replies(now);
        let backlog = self.mean_turn * parked as u32 / self.turns;
        if parked >= self.most_parked || now < self.hidden_backlog_until {
            Pressure::Overloaded
        } else if parked < STORM_DIALS as usize || backlog < REDIAL_PAUSE {
            // With few dials, a long backlog only says that the process was paused.
            match self.storm_until.is_some_and(|it| now < it) {
                true => Pressure::Storm,
                false => Pressure::Calm,
            }
        } else if backlog < LONGEST_BACKLOG {
            Pressure::Behind
        } else {
            Pressure::Overloaded
        }
    }
}
