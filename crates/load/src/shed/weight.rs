//! A cache's weight: lowered quickly while it is sick, and doubled slowly while it is not.
//!
//! A cache without clients cannot tell whether it has healed, so it has to try some. Each try that
//! fails doubles the rest before the next, and every rest ends. Only a late feed shows without clients.

use std::time::{Duration, Instant};

/// A shorter delay is a hiccup, and over before any client could have moved.
const SICK_AFTER: Duration = Duration::from_millis(1500);
/// A late link counts for this part of the time, since its samples still show a hiccup that is over.
const LINK_EVIDENCE: f64 = 0.6;
/// The same for any delay in a [storm](super::storm).
const STORM_EVIDENCE: f64 = 0.25;
/// No step counts for more, since a process that was paused has shown nothing in that time.
const LONGEST_STEP: Duration = Duration::from_millis(500);
/// How long the peers need to report a trouble that all have.
const PEERS_NOTICE_AFTER: Duration = Duration::from_millis(750);
/// How long a balancer may need to learn of a lower weight. Clients that left sooner would come back.
const SHED_AFTER: Duration = Duration::from_millis(600);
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
/// How long a feed that was late, for the first time in a while, must keep up to count as mended.
const FEED_MENDED_AFTER: Duration = Duration::from_secs(3);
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
    pub is_in_storm: bool,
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
    /// When it was last sick, if its feed alone was to blame and that was no relapse.
    feed_lagged: Option<Instant>,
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
    first_cut: Option<Instant>,
}

impl Default for Weight {
    fn default() -> Self {
        Self {
            value: 1.0,
            spell: None,
            lowered: None,
            rest: SHORTEST_REST,
            feed_lagged: None,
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

    pub fn was_lowered_at(&self, time: Instant) -> bool {
        self.lowered == Some(time)
    }

    pub fn must_shed(&self, now: Instant) -> bool {
        let cut = self.spell.as_ref().and_then(|it| it.first_cut);
        let cut = cut.or(self.lowered.filter(|_| self.value == 0.0));
        cut.is_some_and(|at| now - at >= SHED_AFTER)
    }

    pub fn give_up(&mut self, now: Instant) {
        (self.value, self.spell, self.lowered) = (0.0, None, Some(now));
    }

    pub fn step(&mut self, now: Instant, elapsed: Duration, facts: &Facts) {
        let elapsed = elapsed.min(LONGEST_STEP);
        let (rest, period) = match facts.standing {
            Standing::Indispensable => return (self.value, self.spell) = (1.0, None),
            Standing::Sick => return self.stay_sick(now, elapsed, facts),
            Standing::Well => (self.rest, DOUBLING_PERIOD),
            Standing::Needed => (REST_IF_NEEDED, DOUBLING_PERIOD_IF_NEEDED),
        };
        self.spell.take_if(|spell| {
            spell.evidence = spell.evidence.saturating_sub(elapsed);
            spell.evidence.is_zero()
        });
        if (self
            .feed_lagged
            .take_if(|at| now - *at >= FEED_MENDED_AFTER))
        .is_some()
        {
            self.value = 1.0;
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

    fn stay_sick(&mut self, now: Instant, elapsed: Duration, facts: &Facts) {
        let is_relapse = self.lowered.is_some_and(|at| now - at < 2 * LONGEST_REST);
        self.feed_lagged = (self.feed_lagged).and(facts.is_only_feed_late.then_some(now));
        let was_growing = self.value < 1.0 || (is_relapse && facts.is_untried);
        let spell = self.spell.get_or_insert(Spell {
            began: now,
            evidence: Duration::ZERO,
            trial: None,
            // One that was growing was well with a little less. Any other may be of no use at all.
            kept: if was_growing { 0.6 } else { 0.0 },
            first_cut: None,
        });
        let worth = if facts.is_in_storm {
            STORM_EVIDENCE
        } else if facts.is_link_late {
            LINK_EVIDENCE
        } else {
            1.0
        };
        spell.evidence = SICK_AFTER.min(spell.evidence + elapsed.mul_f64(worth));
        // The weight would otherwise run far ahead of its effect.
        if spell.first_cut.is_some() && facts.has_excess {
            spell.trial = Some((now, facts.delay));
        }
        let is_proven =
            spell.evidence == SICK_AFTER && facts.peers_as_of >= spell.began + PEERS_NOTICE_AFTER;
        if !is_proven || spell.trial.is_some_and(|(since, _)| now - since < TRIAL) {
            return;
        }
        let earlier = spell.trial.replace((now, facts.delay));
        let is_draining = earlier.is_some_and(|(_, delay)| facts.delay < delay.mul_f64(DRAINING));
        let lower = facts.lowest.max(self.value * spell.kept);
        if is_draining || lower >= 0.9 * self.value {
            return;
        }
        if spell.first_cut.is_none() {
            spell.first_cut = Some(now);
            self.feed_lagged = (facts.is_only_feed_late && !is_relapse).then_some(now);
            self.rest = match is_relapse {
                true => LONGEST_REST.min(2 * self.rest),
                false => SHORTEST_REST,
            };
        }
        spell.kept = spell.kept.powi(2);
        self.value = if lower < LEAST { 0.0 } else { lower };
        self.lowered = Some(now);
    }
}
