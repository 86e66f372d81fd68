//! Decides when the leader appends the commands that it has been offered.
//!
//! A round of appends costs every member a sync, several packets and several wake-ups, however few
//! commands it holds. So the leader lets commands gather, but only while it has reason to expect
//! more: until it has as many as it has lately seen under way at once. Writers that each wait for
//! their last answer can never exceed their own number, so they are not kept waiting for nobody.
//! See journal/write-cost.md.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// A round of this many commands costs little beside the commands themselves.
static FULL: std::sync::LazyLock<usize> =
    std::sync::LazyLock::new(|| std::env::var("FULL").map_or(16, |it| it.parse().unwrap()));
static NATURAL: std::sync::LazyLock<bool> =
    std::sync::LazyLock::new(|| std::env::var("NAT").is_ok_and(|it| it == "1"));
/// One writer, and now and then a command of the store's own, must not pass for a crowd.
const FEWEST_TO_WAIT_FOR: usize = 3;

#[derive(Default)]
pub struct Rounds {
    /// The last index and the number of commands of each round that is not committed yet.
    under_way: VecDeque<(u64, usize)>,
    commands_under_way: usize,
    last_began: Option<Instant>,
    /// The most commands that were under way or waiting at once, since the last round began.
    expected: usize,
}

impl Rounds {
    /// Until when the `waiting` commands should wait for more, if at all. No round waits for longer
    /// than `interval` after the last one began.
    pub fn wait_until(
        &mut self,
        waiting: usize,
        interval: Duration,
        now: Instant,
    ) -> Option<Instant> {
        self.expected = self.expected.max(self.commands_under_way + waiting);
        let expects_more =
            self.expected >= FEWEST_TO_WAIT_FOR && waiting < self.expected.min(*FULL);
        let expects_more = match *NATURAL {
            true => self.commands_under_way > 0 && waiting < *FULL,
            false => expects_more,
        };
        let until = self.last_began? + interval;
        (expects_more && now < until).then_some(until)
    }

    pub fn begin(&mut self, commands: usize, last_index: u64, now: Instant) {
        self.under_way.push_back((last_index, commands));
        self.commands_under_way += commands;
        (self.last_began, self.expected) = (Some(now), self.commands_under_way);
    }

    pub fn note_committed(&mut self, index: u64) {
        while let Some((_, commands)) = self.under_way.pop_front_if(|(last, _)| *last <= index) {
            self.commands_under_way -= commands;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(2);
    const STEP: Duration = Duration::from_micros(10);
    const STEPS_TO_COMMIT: u64 = 50;

    /// Plays one second. `arrivals` is given the step and the commands that were committed in it.
    /// Returns the rounds, and the commands that waited out the interval.
    fn play(mut arrivals: impl FnMut(u64, usize) -> usize) -> (usize, usize) {
        let (mut rounds, start) = (Rounds::default(), Instant::now());
        let (mut waiting, mut count, mut waited_out, mut last_began) = (0, 0, 0, start);
        for step in 0..100_000 {
            let (now, before) = (start + STEP * step as u32, rounds.commands_under_way);
            rounds.note_committed(step);
            waiting += arrivals(step, before - rounds.commands_under_way);
            if waiting > 0 && rounds.wait_until(waiting, INTERVAL, now).is_none() {
                assert!(now - last_began <= INTERVAL);
                waited_out += usize::from(now - last_began == INTERVAL) * waiting;
                rounds.begin(std::mem::take(&mut waiting), step + STEPS_TO_COMMIT, now);
                (count, last_began) = (count + 1, now);
            }
        }
        (count, waited_out)
    }

    #[test]
    fn writers_that_wait_for_their_answers_never_wait_for_the_interval() {
        for writers in [1, 2, 3, 5, 16, 256] {
            let mut returning = VecDeque::from_iter((0..writers).map(|writer| 7 * writer));
            let (_, waited_out) = play(|step, committed| {
                returning.extend((0..committed as u64).map(|nth| step + 10 + nth));
                std::iter::from_fn(|| returning.pop_front_if(|at| *at <= step)).count()
            });
            assert_eq!(waited_out, 0, "{writers} writers");
        }
    }

    #[test]
    fn independent_writers_share_rounds() {
        let (rounds, _) = play(|step, _| usize::from(step % 20 == 0));
        assert!((500..600).contains(&rounds), "{rounds} rounds for 5,000");
    }
}
