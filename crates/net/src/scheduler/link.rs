//! Finds how fast a server may send without a queue forming on its link.
//!
//! The evidence is whether sampled writes were acknowledged on time. One client that is late says
//! nothing about our link, so only a large majority of several connections counts. Even that may be a
//! link of theirs. A queue on our own would delay everybody, so an address that is on time while the
//! majority stays late does not share their trouble, and is no longer paced with them.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

/// In bytes a second, as are all rates here. It doubles within 0.1 s if the link allows.
const FIRST_RATE: f64 = 250e6;
const LOWEST_RATE: f64 = 4e6;
/// A queue that forms while the rate is within this factor of its floor, and goes again, is not ours.
const NEAR_FLOOR: f64 = 1.25;
/// The floor doubles after so many of those in a row. It halves in each period, and soon under a lasting queue.
const FOREIGN_QUEUES: u32 = 2;
const FLOOR_HALVING_PERIOD: Duration = Duration::from_secs(4);
const CUTS_PER_FLOOR_HALVING: u32 = 20;
/// A slow link has few samples, so its queue seems to go in each step that lacks them. It has stayed while less
/// than this part of the samples is on time, over about this many steps that had any. The floor then halves sooner.
const LEAST_TIMELY_PART: f64 = 0.15;
const STEPS_IN_TIMELY_PART: f64 = 16.0;
const QUICK_FLOOR_HALVING_PERIOD: Duration = Duration::from_millis(200);
/// The rate is reconsidered this often.
const STEP: Duration = Duration::from_millis(10);
/// How much longer than its shortest round trip an acknowledgement may take.
pub const TOLERANCE: Duration = Duration::from_millis(8);
const LONGEST_TOLERANCE: Duration = Duration::from_millis(256);
/// Fewer connections than this cannot outvote TCP, which shares a link well between a few.
const MIN_WITNESSES: usize = 4;
/// How long to wait for that many, while those so far were late.
const LONGEST_STEP: Duration = Duration::from_millis(100);
/// A queue of our own making is gone after this many cuts. Otherwise the network is just uneven.
const FUTILE_CUTS: u32 = 50;
/// If this many samples in a row need no raised tolerance, the network is no longer uneven.
const PROMPT_SAMPLES: u32 = 8;
/// An address that was on time among late ones is not paced for this many steps, or until it is late.
const EXEMPT_STEPS: u32 = 1000;
/// Below this rate, so few writes are sampled that a step seldom has both late and timely ones.
const SPARSE_RATE: f64 = 4.0 * LOWEST_RATE;
/// At such a rate, a cut exempts each address of which this many samples in a row were on time.
const TIMELY_SAMPLES: u32 = 8;
/// After deep cuts, the rate grows by this factor in each step, up to this part of [`Link::proven`].
const RECOVERY: f64 = 1.5;
const RECOVERED: f64 = 0.7;
/// The part of [`Link::proven`] that is still believed each time that a queue forms.
const TRUST: f64 = 0.85;
/// A full link carries about as much as when it was last full. Below this part of that, it has stalled.
const STALLED: f64 = 0.75;
/// Acknowledgements may be as late as the last stall made them, up to this. That halves in each period.
const LONGEST_STALL: Duration = Duration::from_millis(64);
const STALL_HALVING_PERIOD: Duration = Duration::from_millis(500);

pub struct Link {
    /// The addresses that are not paced, each with the steps that it has left.
    exempt: BTreeMap<IpAddr, u32>,
    /// Below [`SPARSE_RATE`], how many samples in a row each address has had on time.
    timely: BTreeMap<IpAddr, u32>,
    rate: f64,
    /// No cut goes below this. A host that loses its processors at random is late at any rate, and would
    /// otherwise stay at [`LOWEST_RATE`]. See journal/bugs/stolen_host_paces_link_to_nothing.md.
    floor: f64,
    /// How many queues in a row have formed near the floor, and gone again.
    foreign_queues: u32,
    /// The part of the latest samples that was on time.
    timely_part: f64,
    tolerance: Duration,
    /// How many samples in a row were acknowledged within [`TOLERANCE`].
    prompt_samples: u32,
    /// The highest rate that was used lately.
    peak: f64,
    /// The mean rate of the last few steps.
    usual: f64,
    /// The highest [`Link::usual`] that was carried on time. A host that stands still for a moment looks
    /// like a link that has lost nearly all its speed, and only trying again tells them apart.
    proven: f64,
    /// What the link carries when it is full, as far as the queues since the last stall show.
    capacity: f64,
    stall: Duration,
    /// While acknowledgements are late.
    queueing: Option<Queueing>,
    /// How often the rate was raised since it was last cut.
    raises: u32,
    steps_since_cut: u32,
    step: Step,
}

#[derive(Default)]
struct Queueing {
    cuts: u32,
    began_near_floor: bool,
    elapsed: Duration,
    sent_bytes: f64,
}

/// What has happened since the rate was last reconsidered.
#[derive(Default)]
struct Step {
    elapsed: Duration,
    sent_bytes: f64,
    has_held_back: bool,
    /// The latest of each connection that was sampled.
    witnesses: Vec<Witness>,
}

/// Whether one write was acknowledged on time.
#[derive(Clone, Copy)]
pub struct Witness {
    pub connection: u64,
    pub address: IpAddr,
    pub is_late: bool,
}

impl Default for Link {
    fn default() -> Self {
        Self {
            exempt: BTreeMap::new(),
            timely: BTreeMap::new(),
            rate: FIRST_RATE,
            floor: LOWEST_RATE,
            foreign_queues: 0,
            timely_part: 0.5,
            tolerance: TOLERANCE,
            prompt_samples: 0,
            peak: 0.0,
            usual: 0.0,
            proven: 0.0,
            capacity: 0.0,
            stall: Duration::ZERO,
            queueing: None,
            raises: 40,
            steps_since_cut: 0,
            step: Step::default(),
        }
    }
}

impl Link {
    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// How much longer than its shortest round trip an acknowledgement may take, and be on time.
    pub fn tolerance(&self) -> Duration {
        self.tolerance.max(self.stall)
    }

    pub fn paces(&self, address: IpAddr) -> bool {
        !self.exempt.contains_key(&address)
    }

    /// Says whether a sample has arrived within [`TOLERANCE`], whatever the present tolerance is. A
    /// raised one cannot show that itself: under it the link overshoots, and every cut seems futile.
    pub fn note_promptness(&mut self, address: IpAddr, is_prompt: bool) {
        if self.paces(address) {
            self.prompt_samples = if is_prompt {
                self.prompt_samples + 1
            } else {
                0
            };
        }
        if self.prompt_samples == PROMPT_SAMPLES {
            (self.tolerance, self.prompt_samples) = (TOLERANCE, 0);
        }
    }

    pub fn hear(&mut self, witness: Witness) {
        if witness.is_late {
            self.exempt.remove(&witness.address);
            self.timely.remove(&witness.address);
        } else if let Some(steps) = self.exempt.get_mut(&witness.address) {
            // It stays exempt for as long as the others' trouble lasts.
            *steps = (*steps).max(EXEMPT_STEPS.saturating_sub(self.steps_since_cut));
            return;
        } else if self.rate < SPARSE_RATE {
            *self.timely.entry(witness.address).or_default() += 1;
        } else {
            self.timely.clear();
        }
        let witnesses = &mut self.step.witnesses;
        witnesses.retain(|other| other.connection != witness.connection);
        witnesses.push(witness);
    }

    /// Lets time pass, in which `sent_bytes` were sent. `has_held_back` says whether more wanted to go.
    pub fn pass(&mut self, elapsed: Duration, sent_bytes: f64, has_held_back: bool) {
        let step = &mut self.step;
        step.elapsed += elapsed;
        step.sent_bytes += sent_bytes;
        step.has_held_back |= has_held_back;
        let late = step
            .witnesses
            .iter()
            .filter(|witness| witness.is_late)
            .count();
        let is_late = late > 0 && 4 * late >= 3 * step.witnesses.len();
        let is_in_doubt = is_late && late < MIN_WITNESSES;
        if step.elapsed < if is_in_doubt { LONGEST_STEP } else { STEP } {
            return;
        }
        let step = std::mem::take(step);
        self.exempt.retain(|_, steps| {
            *steps -= 1;
            *steps > 0
        });
        let used = step.sent_bytes.max(0.0) / step.elapsed.as_secs_f64();
        let halvings = step.elapsed.div_duration_f64(STALL_HALVING_PERIOD);
        self.stall = self.stall.mul_f64((-halvings).exp2());
        self.lower_floor(&step, late);
        self.peak = (0.9 * self.peak).max(used);
        self.usual += 0.25 * (used - self.usual);
        if let Some(queueing) = &mut self.queueing {
            queueing.elapsed += step.elapsed;
            queueing.sent_bytes += step.sent_bytes;
        }
        if is_late && !is_in_doubt {
            // A queue that is only beginning lets the first few samples through on time.
            if self.queueing.is_some() {
                self.exempt_the_timely(&step.witnesses);
            }
            let always_timely = self.timely.extract_if(.., |_, it| *it >= TIMELY_SAMPLES);
            (self.exempt).extend(always_timely.map(|(address, _)| (address, EXEMPT_STEPS)));
            self.cut();
        } else if let Some(ended) = self.queueing.take() {
            self.learn_from(&ended);
            self.reconsider_floor(&ended, step.has_held_back);
        } else if step.has_held_back && self.rate < RECOVERED * self.proven {
            self.rate = (RECOVERY * self.rate).min(RECOVERED * self.proven);
        } else {
            self.proven = self.proven.max(self.usual);
            // A rate that only bursts reach has not been tried, and would flood the link later.
            self.raise(step.has_held_back && self.usual > 0.6 * self.rate);
        }
    }

    fn learn_from(&mut self, ended: &Queueing) {
        // The link was busy throughout, and its queue is as long as before. So it carried what was sent.
        let carried = ended.sent_bytes / ended.elapsed.as_secs_f64();
        self.rate = self.rate.max(0.95 * carried);
        self.proven *= TRUST;
        // A host whose processors are taken away does that many times a second. Sending less
        // shortens none of those stalls, and cutting for each would leave the link nearly idle.
        if carried < STALLED * self.capacity {
            self.stall = LONGEST_STALL.min(ended.elapsed + self.tolerance());
            self.capacity = carried;
        }
        self.capacity = self.capacity.max(carried);
    }

    fn has_standing_queue(&self) -> bool {
        self.timely_part < LEAST_TIMELY_PART
    }

    fn lower_floor(&mut self, step: &Step, late: usize) {
        if !step.witnesses.is_empty() {
            let timely_part = 1.0 - late as f64 / step.witnesses.len() as f64;
            self.timely_part += (timely_part - self.timely_part) / STEPS_IN_TIMELY_PART;
        }
        let halvings = step
            .elapsed
            .div_duration_f64(match self.has_standing_queue() {
                true => QUICK_FLOOR_HALVING_PERIOD,
                false => FLOOR_HALVING_PERIOD,
            });
        self.floor = LOWEST_RATE.max(self.floor * (-halvings).exp2());
    }

    fn reconsider_floor(&mut self, ended: &Queueing, has_held_back: bool) {
        let has_gone = ended.cuts < CUTS_PER_FLOOR_HALVING && !self.has_standing_queue();
        let is_foreign = ended.began_near_floor && has_gone;
        self.foreign_queues = if is_foreign && has_held_back {
            self.foreign_queues + 1
        } else {
            0
        };
        if self.foreign_queues == FOREIGN_QUEUES {
            (self.floor, self.foreign_queues) = (FIRST_RATE.min(2.0 * self.floor), 0);
            self.rate = self.rate.max(self.floor);
        }
    }

    fn exempt_the_timely(&mut self, witnesses: &[Witness]) {
        let is_late = |address| {
            witnesses
                .iter()
                .any(|it| it.is_late && it.address == address)
        };
        let timely = witnesses.iter().filter(|it| !is_late(it.address));
        self.exempt
            .extend(timely.map(|it| (it.address, EXEMPT_STEPS)));
    }

    /// The first cuts are gentle, because clients that hold back their acknowledgements do so together.
    fn cut(&mut self) {
        let queueing = self.queueing.get_or_insert_with(|| Queueing {
            began_near_floor: self.rate <= NEAR_FLOOR * self.floor,
            ..Queueing::default()
        });
        (queueing.cuts, self.raises, self.steps_since_cut) = (queueing.cuts + 1, 0, 0);
        let factor = (1.0 - 0.04 * f64::from(queueing.cuts)).max(0.7);
        if queueing.cuts.is_multiple_of(CUTS_PER_FLOOR_HALVING) {
            self.floor = LOWEST_RATE.max(self.floor / 2.0);
        }
        self.rate = (self.rate.min(self.peak) * factor).max(self.floor);
        if queueing.cuts.is_multiple_of(FUTILE_CUTS) {
            self.tolerance = LONGEST_TOLERANCE.min(2 * self.tolerance);
        }
    }

    /// The longer that has gone well, the further the link's rate probably is.
    fn raise(&mut self, is_wanted: bool) {
        if is_wanted {
            self.raises += 1;
            self.rate *= (1.005 + 0.002 * f64::from(self.raises)).min(1.1);
        }
        self.steps_since_cut = self.steps_since_cut.saturating_add(1);
    }
}
