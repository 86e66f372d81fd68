//! Turns one member's observations into its [`Vitals`]. It reads no clock: times are microseconds
//! since any moment.

use std::collections::{BTreeMap, VecDeque};

use crate::MemberId;
use crate::engine::HEARTBEAT_TICKS;
use crate::wire::Vitals;

/// Each delay is the median of this many ticks, so that a hiccup of under a second does not show.
const WINDOW_TICKS: usize = 31;
/// A process that hardly runs has few ticks, so a late one counts for several. One pause must not
/// fill the window, though.
const MOST_SAMPLES_PER_TICK: u64 = 4;
/// A round trip that has not been shorter for one to two such periods is distance, and no fault.
const DISTANCE_PERIOD_MICROS: u64 = 3_600_000_000;

#[derive(Default)]
pub struct Symptoms {
    last_tick: Option<u64>,
    /// An index that the applier had been given at that time, and has not been seen to reach.
    unapplied: Option<(u64, u64)>,
    processor: Window,
    disk: Window,
    paths: BTreeMap<MemberId, Path>,
}

/// What the member sees of itself at a tick.
pub struct Observation {
    pub now: u64,
    pub tick_micros: u64,
    /// For how long the oldest write has waited for the disk.
    pub sync_wait_micros: u64,
    pub given_to_applier: u64,
    pub applied: u64,
}

#[derive(Default)]
struct Window(VecDeque<u64>);

/// The streams to and from one peer. Reports queue on them behind the entries.
struct Path {
    /// The time in its latest report, by its clock, and when that arrived.
    sent: u64,
    heard: u64,
    round_trip: Option<u64>,
    /// Those of the last ticks before which a report came. A clock that was suspended makes a few too short.
    round_trips: Window,
    /// The least median of those in this period, and in the one before.
    least_round_trips: [u64; 2],
    delay: Window,
}

impl Window {
    fn push(&mut self, sample: u64, count: u64) {
        self.0.extend((0..count).map(|_| sample));
        self.0.drain(..self.0.len().saturating_sub(WINDOW_TICKS));
    }

    /// Samples that are still missing count as zero.
    fn median(&self) -> u64 {
        self.nth_highest(WINDOW_TICKS / 2)
    }

    fn median_so_far(&self) -> u64 {
        self.nth_highest(self.0.len() / 2)
    }

    fn nth_highest(&self, nth: usize) -> u64 {
        let mut samples = Vec::from(self.0.clone());
        samples.sort_unstable_by(|a, b| b.cmp(a));
        samples.get(nth).copied().unwrap_or(0)
    }
}

impl Symptoms {
    /// A report has come that `peer` has `sent`. `echo` is what it has for this member in [`Vitals::echoes`].
    pub fn hear(&mut self, peer: MemberId, sent: u64, echo: Option<u64>, now: u64) {
        let path = self.paths.entry(peer).or_insert_with(|| Path {
            sent,
            heard: now,
            round_trip: None,
            round_trips: Window::default(),
            least_round_trips: [u64::MAX; 2],
            delay: Window::default(),
        });
        let [latest, earlier] = &mut path.least_round_trips;
        if now / DISTANCE_PERIOD_MICROS != path.heard / DISTANCE_PERIOD_MICROS {
            *earlier = std::mem::replace(latest, u64::MAX);
        }
        path.round_trip = echo.map(|echo| now.saturating_sub(echo));
        (path.sent, path.heard) = (sent, now);
    }

    /// A peer that has been silent for `silence_limit` is down, and no longer slow.
    pub fn tick(&mut self, seen: Observation, silence_limit: u64) {
        let (now, tick) = (seen.now, seen.tick_micros);
        let elapsed = now - self.last_tick.replace(now).unwrap_or(now);
        let count = (elapsed / tick).clamp(1, MOST_SAMPLES_PER_TICK);
        self.unapplied.take_if(|(index, _)| *index <= seen.applied);
        let (_, given_at) = self.unapplied.get_or_insert((seen.given_to_applier, now));
        let lateness = elapsed.saturating_sub(tick).max(now - *given_at);
        self.processor.push(lateness, count);
        self.disk.push(seen.sync_wait_micros, count);
        for path in self.paths.values_mut() {
            if let Some(round_trip) = path.round_trip.filter(|_| now - path.heard <= elapsed) {
                path.round_trips.push(round_trip, 1);
                let [latest, _] = &mut path.least_round_trips;
                *latest = path.round_trips.median_so_far().min(*latest);
            }
            let (silence, [latest, earlier]) = (now - path.heard, path.least_round_trips);
            let overdue = silence.saturating_sub((HEARTBEAT_TICKS + 1) * tick);
            let beyond_distance =
                (path.round_trip.unwrap_or(0)).saturating_sub(latest.min(earlier));
            match silence < silence_limit {
                true => path.delay.push(beyond_distance + overdue, count),
                false => path.delay.0.clear(),
            }
        }
    }

    /// What a member has been through while it caught up says nothing of its health.
    pub fn forget_delays(&mut self) {
        let paths = self.paths.values_mut().map(|path| &mut path.delay);
        (paths.chain([&mut self.processor, &mut self.disk])).for_each(|it| it.0.clear());
    }

    /// The delay at the last tick alone: of the processor, or of the quickest path if that is longer.
    pub fn latest_delay(&self) -> u64 {
        let link = self.paths.values().filter_map(|it| it.delay.0.back()).min();
        link.max(self.processor.0.back()).copied().unwrap_or(0)
    }

    pub fn retain_peers(&mut self, is_peer: impl Fn(MemberId) -> bool) {
        self.paths.retain(|id, _| is_peer(*id));
    }

    pub fn vitals(&self, now: u64) -> Vitals {
        let of_paths = |value: &dyn Fn(&Path) -> u64| {
            BTreeMap::from_iter(self.paths.iter().map(|(id, path)| (*id, value(path))))
        };
        Vitals {
            sent_micros: now,
            echoes: of_paths(&|path| path.sent.saturating_add(now - path.heard)),
            link_micros: of_paths(&|path| path.delay.median()),
            processor_micros: self.processor.median(),
            disk_micros: self.disk.median(),
            ..Vitals::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: u64 = 60_000;

    /// Plays `ticks` ticks that come `every` so many milliseconds. Returns the milliseconds of the
    /// processor and of the link.
    fn play(symptoms: &mut Symptoms, ticks: u64, every: u64, round_trip: u64) -> (u64, u64) {
        let mut now = symptoms.last_tick.unwrap_or(1_000_000);
        for _ in 0..ticks {
            now += 1000 * every;
            symptoms.hear(7, 0, Some(now - 1000 * round_trip), now);
            let seen = Observation {
                now,
                tick_micros: TICK,
                sync_wait_micros: 0,
                given_to_applier: 0,
                applied: 0,
            };
            symptoms.tick(seen, 14 * TICK);
        }
        let vitals = symptoms.vitals(now);
        (
            vitals.processor_micros / 1000,
            vitals.link_micros[&7] / 1000,
        )
    }

    #[test]
    fn a_suspended_clock_does_not_turn_distance_into_delay() {
        for shortened in [0, 50] {
            let symptoms = &mut Symptoms::default();
            play(symptoms, 100, 60, 150);
            play(symptoms, 3, 60, shortened);
            assert_eq!(play(symptoms, 100, 60, 150), (0, 0));
        }
    }

    #[test]
    fn a_lasting_delay_shows_but_neither_distance_nor_one_pause() {
        let symptoms = &mut Symptoms::default();
        assert_eq!(play(symptoms, 100, 60, 150), (0, 0));
        assert_eq!(play(symptoms, 1, 9000, 9000), (0, 0));
        assert_eq!(play(symptoms, 30, 100, 350), (40, 200));
        assert_eq!(play(symptoms, 30, 60, 150), (0, 0));
        assert_eq!(play(symptoms, 60_000, 60, 350), (0, 200));
        assert_eq!(
            play(symptoms, 60_000, 60, 350),
            (0, 0),
            "the route has changed"
        );
    }
}
