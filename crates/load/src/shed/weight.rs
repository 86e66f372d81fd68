//! A cache's weight: lowered quickly while it is sick, and doubled slowly while it is not.
//!
//! A cache without clients cannot tell whether it has healed, so it has to try some. Each try that
//! fails doubles the rest before the next, and every rest ends. But a late feed and a process that stands
//! still show without clients, so the whole weight is back within seconds of their end.

use std::time::{Duration, Instant};

use super::OUTPACED;

/// A shorter delay is a hiccup, and over before any client could have moved.
const SICK_AFTER: Duration = Duration::from_millis(1500);
/// A late link counts for this part of the time, since its samples still show a hiccup that is over.
const LINK_EVIDENCE: f64 = 0.6;
/// No step counts for more, since a process that was paused has shown nothing in that time.
const LONGEST_STEP: Duration = Duration::from_millis(500);
/// How long the peers need to report a trouble that all have.
const PEERS_NOTICE_AFTER: Duration = Duration::from_millis(750);
/// How long a balancer may need to learn of a lower weight. Clients that left sooner would come back.
const SHED_AFTER: Duration = Duration::from_millis(600);
/// A move may cost a client this long, so a cache that is less late still serves it.
pub const COST_OF_MOVE: Duration = Duration::from_secs(1);
/// Such a delay is worth a move only if it goes on for this long after the weight has fallen.
const SLIGHT_DELAY_LASTS: Duration = Duration::from_secs(3);
/// A delay that comes and goes counts as present for this long.
const FLICKER: Duration = Duration::from_millis(500);
/// How long a feed from another member may take to catch up, and how often one is tried.
const MEMBER_TRIAL: Duration = Duration::from_secs(2);
const MEMBER_TRIAL_INTERVAL: Duration = Duration::from_secs(60);
/// A process stands still below the first speed, and runs again above the second.
const STANDSTILL_SPEED: f64 = 0.7;
const FULL_SPEED: f64 = 0.9;
/// How long a lower weight is given to show an effect, once the clients have left.
const TRIAL: Duration = Duration::from_secs(1);
/// A delay that has shrunk to this part during a trial is going away by itself.
const DRAINING: f64 = 0.8;
/// The weight of a first try. With three caches it has under 1% of the fleet's clients.
const LEAST: f64 = 1.0 / 64.0;
/// Long enough for the clients of one weight to arrive before the next is tried.
const DOUBLING_PERIOD: Duration = Duration::from_secs(10);
const DOUBLING_PERIOD_IF_NEEDED: Duration = Duration::from_secs(2);
/// A weight that the clients have not followed grows this many times more slowly.
const UNTRIED_SLOWDOWN: u32 = 4;
/// By then the peers have got over the arrival of the clients.
const REST_IF_NEEDED: Duration = Duration::from_secs(10);
/// A cache says that it is well once no trouble has shown for this part of its rest.
const WELL_AFTER: f64 = 0.1;
const SHORTEST_REST: Duration = Duration::from_secs(30);
const LONGEST_REST: Duration = Duration::from_secs(320);

/// How a cache compares with its peers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// It is far later than they are.
    Sick,
    Well,
    /// They are far later than it is.
    Needed,
    /// None of them can take its place.
    Indispensable,
}

pub struct Facts {
    pub standing: Standing,
    /// The time of the reports that `standing` rests on.
    pub peers_as_of: Instant,
    pub delay: Duration,
    pub is_link_late: bool,
    pub is_only_feed_late: bool,
    pub has_other_member: bool,
    pub speed: f64,
    /// Whether the cache has far fewer clients than its weight's share, or more.
    pub is_untried: bool,
    pub has_excess: bool,
    /// The peers have no room for the clients of a lower weight.
    pub lowest: f64,
}

pub struct Weight {
    value: f64,
    spell: Option<Spell>,
    lowered: Option<Instant>,
    /// How long it stays as it is after it was lowered.
    rest: Duration,
    /// When its sickness last showed.
    showed: Option<Instant>,
    sign: Option<Sign>,
    stood_still: Option<Instant>,
    /// Since when the clients beyond its share are to leave.
    departure: Option<Instant>,
    /// Its link is bad or it seldom runs. Neither shows in every delay, so its clients leave whatever that is.
    is_unfit: bool,
    /// When it last blamed its feed's member instead of itself.
    left_member: Option<Instant>,
}

/// What shows of a sickness even without clients.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Sign {
    LateFeed,
    Standstill,
}

/// A time in which the cache is sick more often than not.
struct Spell {
    began: Instant,
    /// By how much it has been, up to [`SICK_AFTER`].
    evidence: Duration,
    /// Once it is more than a hiccup: since when the present weight has been on trial, and the delay then.
    trial: Option<(Instant, Duration)>,
    /// The part of the weight that the next cut leaves.
    kept: f64,
    was_cut: bool,
}

impl Default for Weight {
    fn default() -> Self {
        Self {
            value: 1.0,
            spell: None,
            lowered: None,
            rest: SHORTEST_REST,
            showed: None,
            sign: None,
            stood_still: None,
            departure: None,
            is_unfit: false,
            left_member: None,
        }
    }
}

impl Weight {
    pub fn get(&self) -> f64 {
        self.value
    }

    pub fn is_sick(&self) -> bool {
        self.spell.as_ref().is_some_and(|it| it.trial.is_some())
    }

    /// Whether it has lately been far later than its peers, even if that proves nothing yet.
    pub fn is_suspect(&self) -> bool {
        self.spell.is_some()
    }

    pub fn was_lowered_at(&self, time: Instant) -> bool {
        self.lowered == Some(time)
    }

    pub fn left_member_at(&self, time: Instant) -> bool {
        self.left_member == Some(time)
    }

    /// Whether no sickness has shown for a few seconds, whatever the weight.
    pub fn seems_well(&self, now: Instant) -> bool {
        let latest = self.showed.max(self.stood_still);
        latest.is_none_or(|at| now - at >= self.rest.mul_f64(WELL_AFTER))
    }

    /// Whether the clients beyond its share should leave. Those that it serves on time again stay, and
    /// those that it serves slightly late go only to peers with room.
    pub fn must_shed(&self, now: Instant, delay: Duration, have_peers_room: bool) -> bool {
        let wait = match delay >= COST_OF_MOVE || self.is_unfit {
            true => SHED_AFTER,
            false if have_peers_room => SLIGHT_DELAY_LASTS,
            false => return false,
        };
        let is_late = self.is_unfit || self.showed.is_some_and(|at| now - at <= FLICKER);
        is_late && self.departure.is_some_and(|since| now - since >= wait)
    }

    /// For a process that stands still too often to be of use.
    pub fn give_up(&mut self, now: Instant) {
        self.note_cut(now, Some(Sign::Standstill));
        (self.value, self.spell, self.lowered) = (0.0, None, Some(now));
    }

    fn is_relapse(&self, now: Instant) -> bool {
        self.lowered.is_some_and(|at| now - at < 2 * LONGEST_REST)
    }

    fn note_cut(&mut self, now: Instant, sign: Option<Sign>) {
        let is_relapse = self.is_relapse(now);
        self.rest = match is_relapse {
            // It has made no try that could have failed, and only sends a few stray clients away.
            true if self.value == 0.0 => self.rest,
            true => LONGEST_REST.min(2 * self.rest),
            false => SHORTEST_REST,
        };
        // A process under a quota stands still only while it has work, which a relapse gives away.
        self.sign = sign.filter(|it| *it == Sign::LateFeed || !is_relapse);
        self.showed = Some(now);
    }

    pub fn step(&mut self, now: Instant, elapsed: Duration, facts: &Facts) {
        let elapsed = elapsed.min(LONGEST_STEP);
        let (rest, period) = match facts.standing {
            Standing::Indispensable => return self.restore(),
            Standing::Sick => return self.stay_sick(now, elapsed, facts),
            Standing::Well => (self.rest, DOUBLING_PERIOD),
            Standing::Needed => (REST_IF_NEEDED, DOUBLING_PERIOD_IF_NEEDED),
        };
        self.spell.take_if(|spell| {
            spell.evidence = spell.evidence.saturating_sub(elapsed);
            spell.evidence.is_zero()
        });
        if self.spell.is_none() && !(self.is_unfit && self.value == 0.0 && facts.has_excess) {
            self.departure = None;
        }
        if self.sign == Some(Sign::Standstill) && facts.speed < FULL_SPEED && self.value < 1.0 {
            self.stood_still = Some(now);
        }
        if self.sign.is_some() && self.seems_well(now) {
            self.restore();
        }
        if self.spell.is_none() && self.lowered.is_none_or(|at| now - at >= rest) {
            let slowdown = if facts.is_untried {
                UNTRIED_SLOWDOWN
            } else {
                1
            };
            let doublings = elapsed.div_duration_f64(period * slowdown);
            self.value = (self.value * doublings.exp2()).clamp(LEAST, 1.0);
        }
    }

    fn restore(&mut self) {
        (self.value, self.spell, self.sign) = (1.0, None, None);
        (self.showed, self.departure) = (None, None);
    }

    fn stay_sick(&mut self, now: Instant, elapsed: Duration, facts: &Facts) {
        let since_member = self.left_member.map_or(Duration::MAX, |at| now - at);
        if since_member < MEMBER_TRIAL {
            return;
        }
        if self.departure.is_some() || self.sign.is_some() {
            self.showed = Some(now);
        }
        let is_unfit = facts.is_link_late || facts.speed < OUTPACED;
        self.is_unfit |= is_unfit;
        self.sign.take_if(|_| facts.is_link_late);
        let was_growing = self.value < 1.0 || (self.is_relapse(now) && facts.is_untried);
        let spell = self.spell.get_or_insert(Spell {
            began: now,
            evidence: Duration::ZERO,
            trial: None,
            // One that was growing was well with a little less. Any other may be of no use at all.
            kept: if was_growing { 0.6 } else { 0.0 },
            was_cut: false,
        });
        let worth = if facts.is_link_late {
            LINK_EVIDENCE
        } else {
            1.0
        };
        spell.evidence = SICK_AFTER.min(spell.evidence + elapsed.mul_f64(worth));
        // The weight would otherwise run far ahead of its effect.
        if spell.was_cut && facts.has_excess {
            spell.trial = Some((now, facts.delay));
        }
        let is_proven =
            spell.evidence == SICK_AFTER && facts.peers_as_of >= spell.began + PEERS_NOTICE_AFTER;
        if !is_proven || spell.trial.is_some_and(|(since, _)| now - since < TRIAL) {
            return;
        }
        let may_be_member = facts.is_only_feed_late && facts.has_other_member && !spell.was_cut;
        if may_be_member && since_member >= MEMBER_TRIAL_INTERVAL {
            return (self.spell, self.left_member) = (None, Some(now));
        }
        let earlier = spell.trial.replace((now, facts.delay));
        let is_draining = earlier.is_some_and(|(_, delay)| facts.delay < delay.mul_f64(DRAINING));
        let lower = facts.lowest.max(self.value * spell.kept);
        // One with no weight may have kept clients that it could serve, or have been sent some since.
        let is_of_use = lower < 0.9 * self.value || (self.value == 0.0 && facts.has_excess);
        if is_draining || !is_of_use {
            return;
        }
        spell.kept = spell.kept.powi(2);
        if !std::mem::replace(&mut spell.was_cut, true) {
            let standstill = (facts.speed < STANDSTILL_SPEED).then_some(Sign::Standstill);
            let late_feed = facts.is_only_feed_late.then_some(Sign::LateFeed);
            if self.value > 0.0 || self.sign.is_none() {
                self.note_cut(now, standstill.or(late_feed));
            }
            self.is_unfit = is_unfit;
            self.departure = self.departure.or(Some(now));
        }
        let lower = lower.min(self.value);
        self.value = if lower < LEAST { 0.0 } else { lower };
        self.lowered = Some(now);
    }
}

#[test]
fn stray_clients_of_a_cache_with_no_weight_do_not_lengthen_its_rest() {
    const STEP: Duration = Duration::from_millis(100);
    let (mut weight, mut now) = (Weight::default(), Instant::now());
    let mut after = |seconds: u32, standing| {
        for _ in 0..10 * seconds {
            now += STEP;
            let facts = Facts {
                standing,
                peers_as_of: now,
                delay: Duration::from_millis(600),
                is_link_late: true,
                is_only_feed_late: false,
                has_other_member: false,
                speed: 1.0,
                is_untried: false,
                has_excess: standing == Standing::Sick,
                lowest: 0.0,
            };
            weight.step(now, STEP, &facts);
        }
        weight.get()
    };
    assert_eq!(after(3, Standing::Sick), 0.0);
    assert_eq!(after(10, Standing::Well), 0.0);
    assert_eq!(after(3, Standing::Sick), 0.0);
    assert!(after(31, Standing::Well) > 0.0);
    // A try that fails does double it.
    assert_eq!(after(3, Standing::Sick), 0.0);
    assert_eq!(after(58, Standing::Well), 0.0);
    assert!(after(3, Standing::Well) > 0.0);
}
