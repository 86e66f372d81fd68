//! Watches a kind at a standby, for as long as the followed kube-apiserver is late with its changes.
//!
//! Leaving that kube-apiserver would cost a list, and would hold the kind's reads until then. A second
//! watch costs neither, so it can be tried on a suspicion, even if the first is only busy.

use std::convert::Infallible;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::BoxStream;
use tidemark_gateway::{Archive, Standbys, Version};
use tidemark_history::Revision;

/// A change is late once it has waited for so many whole ticks. Fetches begin later.
const LATE_TICKS: usize = 2;
/// How long a second watch that works has to overtake the first.
const TRIAL_TICKS: usize = 8;
/// After each that has not, the pause before the next doubles, up to this.
const LONGEST_REST_TICKS: usize = 256;

#[derive(Default)]
pub struct SecondWatch {
    /// A kind has none if two processes with the same defaults may show it differently.
    standbys: Option<Arc<Standbys>>,
    versions: Option<BoxStream<'static, Version>>,
    contest: Contest,
}

/// Decides when a second watch is opened and closed. It touches no socket and no clock.
#[derive(Default)]
struct Contest {
    /// The newest change that was waiting at each of the last few ticks, oldest first.
    waiting: [Revision; LATE_TICKS + 1],
    first: Progress,
    second: Option<Second>,
    /// The ticks until the next trial beside a first watch that works.
    rest_ticks: usize,
    /// How many those were after the last failure.
    last_rest_ticks: usize,
}

#[derive(Default)]
struct Progress {
    /// The revision of the watch's latest event, or zero.
    shown: Revision,
    silent_ticks: usize,
}

#[derive(Default)]
struct Second {
    progress: Progress,
    /// What it had shown at the last tick. A first watch that has reached this is as good.
    shown_before: Revision,
    ticks: usize,
    has_led: bool,
}

#[derive(Debug, PartialEq, Eq)]
enum Step {
    Stay,
    Open,
    Close,
}

impl Progress {
    fn at(version: &Version) -> Self {
        Self {
            shown: Revision(version.revision),
            silent_ticks: 0,
        }
    }

    fn is_silent(&self) -> bool {
        self.silent_ticks > LATE_TICKS
    }
}

impl Contest {
    /// The history stands at `head`, and the newest change that it has yet to take is `waiting`.
    fn tick(&mut self, head: Revision, waiting: Option<Revision>) -> Step {
        self.waiting.rotate_left(1);
        self.waiting[LATE_TICKS] = waiting.unwrap_or_default();
        self.first.silent_ticks += 1;
        self.rest_ticks = self.rest_ticks.saturating_sub(1);
        let is_late = head.max(self.first.shown) < self.waiting[0];
        let Some(second) = &mut self.second else {
            let has_rested = self.last_rest_ticks - self.rest_ticks >= TRIAL_TICKS / 2;
            let may_try = self.rest_ticks == 0 || self.first.is_silent() && has_rested;
            return self.open_if(is_late && may_try);
        };
        second.ticks += 1;
        second.progress.silent_ticks += 1;
        let shown_before = std::mem::replace(&mut second.shown_before, second.progress.shown);
        if shown_before > self.first.shown {
            second.has_led = true;
            let has_stopped = second.progress.is_silent();
            return self.open_if(is_late && has_stopped);
        }
        let is_level = second.progress.shown <= self.first.shown;
        let is_over = match self.first.is_silent() {
            // One that shows nothing costs nothing, and lets fetches go to the standbys.
            true => !is_late && second.has_led && is_level,
            false => !is_late && (second.has_led || is_level) || second.ticks >= TRIAL_TICKS,
        };
        if !is_over {
            return Step::Stay;
        }
        self.end_second(is_late);
        Step::Close
    }

    fn are_both_stalled(&self) -> bool {
        let is_mute = |it: &Second| it.progress.shown == Revision(0) && it.progress.is_silent();
        self.first.is_silent() && self.second.as_ref().is_some_and(is_mute)
    }

    fn open_if(&mut self, is_wanted: bool) -> Step {
        if !is_wanted {
            return Step::Stay;
        }
        self.second = Some(Second::default());
        Step::Open
    }

    /// If all kube-apiservers are busy, or the cache itself is, further trials would only add to that.
    fn end_second(&mut self, was_needed: bool) {
        let has_led = self.second.take().is_some_and(|it| it.has_led);
        self.last_rest_ticks = match was_needed && !has_led {
            true => (2 * self.last_rest_ticks).clamp(TRIAL_TICKS, LONGEST_REST_TICKS),
            false => 0,
        };
        self.rest_ticks = self.last_rest_ticks;
    }
}

impl SecondWatch {
    pub fn new(standbys: Option<Standbys>) -> Self {
        Self {
            standbys: standbys.map(Arc::new),
            ..Self::default()
        }
    }

    /// Run it beside the follower.
    pub fn keep_looking(&self) -> impl Future<Output = Infallible> + use<> {
        let standbys = self.standbys.clone();
        async move {
            match standbys {
                Some(standbys) => standbys.keep_looking().await,
                None => std::future::pending().await,
            }
        }
    }

    /// The history stands at `head`, and the newest change that it has yet to take is `waiting`.
    pub fn tick(&mut self, head: Revision, waiting: Option<Revision>) {
        let Some(standbys) = self.standbys.as_ref().filter(|it| it.are_known()) else {
            return;
        };
        match self.contest.tick(head, waiting) {
            Step::Stay => {}
            Step::Open => self.versions = Some(standbys.watch(head.0)),
            Step::Close => self.versions = None,
        }
    }

    /// Whether the standbys show nothing either, as when all of them watch a lost member of etcd.
    pub fn are_both_stalled(&self) -> bool {
        self.contest.are_both_stalled()
    }

    /// Notes an event of the first watch.
    pub fn note_first(&mut self, version: &Version) {
        self.contest.first = Progress::at(version);
    }

    /// Those of the kind, if any are known.
    pub fn standbys(&self) -> Option<&Standbys> {
        self.standbys.as_deref().filter(|it| it.are_known())
    }

    /// Where to fetch versions while the followed process is in doubt.
    pub fn archive(&self) -> Option<Arc<dyn Archive>> {
        let standbys = self.standbys.as_ref().filter(|_| self.versions.is_some())?;
        Some(standbys.clone())
    }

    /// Cancelling it loses nothing.
    pub async fn next(&mut self) -> Version {
        if let (Some(versions), Some(second)) = (&mut self.versions, &mut self.contest.second) {
            if let Some(version) = versions.next().await {
                second.progress = Progress::at(&version);
                return version;
            }
            // kube-apiserver soon ends a watch that has much to catch up on.
            second.has_led |= second.progress.shown > self.contest.first.shown;
            self.versions = None;
            self.contest.end_second(true);
        }
        std::future::pending().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ticks at which second watches are opened and closed, while the store makes one revision in each.
    /// `first` and `second` say how far each watch has come by a tick.
    fn play(ticks: i64, first: fn(i64) -> i64, second: fn(i64) -> i64) -> Vec<(i64, Step)> {
        let (mut contest, mut head) = (Contest::default(), Revision(0));
        let mut show = |progress: &mut Progress, revision| {
            if Revision(revision) > progress.shown {
                (progress.shown, progress.silent_ticks) = (Revision(revision), 0);
            }
            head = head.max(progress.shown);
            head
        };
        let steps = (1..ticks).map(|now| {
            if let Some(open) = &mut contest.second {
                show(&mut open.progress, second(now));
            }
            let head = show(&mut contest.first, first(now));
            (
                now,
                contest.tick(head, Some(Revision(now)).filter(|it| *it > head)),
            )
        });
        steps.filter(|(_, step)| *step != Step::Stay).collect()
    }

    fn silent_from_10_to_50(now: i64) -> i64 {
        if (10..50).contains(&now) { 9 } else { now }
    }

    #[test]
    fn a_first_watch_that_keeps_up_gets_no_second() {
        assert_eq!(play(100, |now| now - 2, |now| now), []);
    }

    #[test]
    fn a_second_watch_lasts_from_a_silence_until_the_first_has_caught_up() {
        let expected = [(12, Step::Open), (50, Step::Close)];
        assert_eq!(play(100, silent_from_10_to_50, |now| now), expected);
        assert_eq!(play(100, silent_from_10_to_50, |_| 0), expected);
    }

    #[test]
    fn a_second_watch_stays_beside_a_first_that_trails() {
        assert_eq!(play(100, |now| now / 2, |now| now), [(5, Step::Open)]);
    }

    #[test]
    fn a_second_watch_that_falls_silent_too_is_replaced() {
        let steps = play(24, silent_from_10_to_50, |now| now.min(20));
        assert_eq!(steps, [(12, Step::Open), (23, Step::Open)]);
    }

    #[test]
    fn both_are_stalled_only_while_the_first_is_silent_and_the_second_has_shown_nothing() {
        let after_ticks = |ticks| {
            let mut contest = Contest::default();
            (1..=ticks).for_each(|now| _ = contest.tick(Revision(0), Some(Revision(now))));
            contest
        };
        assert!(!after_ticks(5).are_both_stalled() && after_ticks(6).are_both_stalled());
        let mut contest = after_ticks(6);
        contest.first.silent_ticks = 0;
        assert!(!contest.are_both_stalled());
        let mut contest = after_ticks(6);
        contest.second.as_mut().unwrap().progress.shown = Revision(1);
        assert!(!contest.are_both_stalled());
    }

    #[test]
    fn trials_get_rare_if_every_watch_trails() {
        let steps = play(300, |now| now / 2, |now| now / 2);
        let opened = steps.iter().filter(|(_, step)| *step == Step::Open);
        assert_eq!(
            Vec::from_iter(opened.map(|(at, _)| *at)),
            [5, 21, 45, 85, 157, 293]
        );
    }
}
