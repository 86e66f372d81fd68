//! Stories of one watch, told in milliseconds since it began.

use super::*;

const READ: Action = Action::Read { through: NO_LIMIT };
/// The newest revision when each read of a story is made.
const HEAD: Revision = Revision(9);
const SPLIT: Position = Position::Split(Revision(7));

struct Story(Lifecycle);

impl Story {
    /// A watch of a minute, with a bookmark due every four seconds.
    fn new(takes_bookmarks: bool) -> Self {
        let (began, interval) = (Instant::now(), Duration::from_secs(4));
        let plan = Plan {
            began,
            ends: began + Duration::from_secs(60),
            deadline: None,
            long_lived: began + Duration::from_secs(300),
            takes_bookmarks,
            interval,
            beat: began,
        };
        Self(Lifecycle::new(plan, began + interval, false))
    }

    fn at(&self, millis: u64) -> Instant {
        self.0.plan.began + Duration::from_millis(millis)
    }

    fn step(&mut self, millis: u64, input: Input) -> Step {
        self.0.step(self.at(millis), input)
    }

    /// `input` must lead to a read, which then gets to `position`.
    fn read(&mut self, millis: u64, input: Input, position: Position) -> Step {
        let step = self.step(millis, input);
        let reads = matches!(step.action, Action::Read { .. } | Action::ReadToResumePoint);
        assert!(reads, "{step:?}");
        self.step(millis, progress(position))
    }

    fn wait(&self, millis: u64) -> Action {
        let until = self.at(millis);
        Action::Wait { until }
    }

    fn end(&self, millis: u64, closes_connection: bool) -> Action {
        let at = self.at(millis);
        Action::End {
            at,
            closes_connection,
        }
    }
}

fn progress(position: Position) -> Input {
    Input::Read(Progress {
        has_written: matches!(position, Position::Split(_) | Position::InsideRevision),
        is_caught_up: position != Position::InsideRevision,
        goal: HEAD,
        position,
    })
}

/// A read that has filled its chunk before it got to [`HEAD`].
fn behind(position: Position) -> Input {
    Input::Read(Progress {
        has_written: true,
        is_caught_up: false,
        goal: HEAD,
        position,
    })
}

#[test]
fn a_watch_bookmarks_at_once_then_when_that_is_due_and_once_more_at_its_end() {
    let mut watch = Story::new(true);
    assert!(watch.read(0, Input::Woken, Position::Resumable).bookmark);
    let step = watch.read(0, Input::Woken, Position::Resumable);
    assert_eq!(step, watch.wait(4000).into());
    let step = watch.read(4000, Input::Due(None), Position::Resumable);
    assert_eq!((step.bookmark, step.action), (true, watch.wait(8000)));
    let step = watch.read(60_000, Input::Due(None), Position::Resumable);
    assert_eq!(
        (step.bookmark, step.action),
        (true, watch.end(60_000, false))
    );
}

#[test]
fn only_a_watch_that_stays_and_takes_bookmarks_waits_for_a_resume_point() {
    let action = |takes_bookmarks, input| Story::new(takes_bookmarks).step(100, input).action;
    assert_eq!(action(true, Input::Woken), Action::ReadToResumePoint);
    assert_eq!(action(false, Input::Woken), READ);
    assert_eq!(action(true, Input::Due(Some(Reason::CutOff))), READ);
}

#[test]
fn a_watch_from_the_future_gets_no_bookmark() {
    let mut watch = Story::new(true);
    let step = watch.read(4000, Input::Due(None), Position::Unreached);
    assert_eq!(step, watch.wait(8000).into());
}

#[test]
fn a_split_revision_is_not_bookmarked_but_the_next_one_is_at_once() {
    let mut watch = Story::new(true);
    let step = watch.read(100, Input::Woken, SPLIT);
    assert_eq!(step, watch.wait(120).into());
    for (now, next) in [(120, 140), (140, 180), (180, 260)] {
        let step = watch.read(now, Input::Due(None), SPLIT);
        assert_eq!(step.advance_past, Some(Revision(7)));
        assert_eq!((step.bookmark, step.action), (false, watch.wait(next)));
    }
    assert!(watch.read(200, Input::Woken, Position::PastSplit).bookmark);
}

#[test]
fn a_quick_run_of_split_revisions_asks_for_no_write() {
    let mut watch = Story::new(true);
    for revision in 1..100 {
        let (now, position) = (revision as u64 * 10, Position::Split(Revision(revision)));
        for (now, input) in [(now, Input::Woken), (now + 5, Input::Due(None))] {
            assert_eq!(watch.read(now, input, position).advance_past, None);
        }
    }
}

#[test]
fn a_leaving_watch_finishes_its_revision_and_goes_on_to_a_resume_point() {
    let mut watch = Story::new(true);
    watch.read(
        4000,
        Input::Closing(None, Duration::ZERO),
        Position::Resumable,
    );
    let step = watch.read(4000, Input::Due(None), Position::InsideRevision);
    assert_eq!(step, READ.into());
    let step = watch.step(4000, progress(SPLIT));
    assert_eq!(step, Action::Search(Revision(7)).into());
    let through = Revision(9);
    let step = watch.step(4030, Input::Searched(Some(through)));
    assert_eq!(step, Action::Read { through }.into());
    let step = watch.step(4030, progress(Position::PastSplit));
    // Its connection is closing already.
    assert_eq!((step.bookmark, step.action), (true, watch.end(4030, false)));
}

#[test]
fn a_leaving_watch_that_gets_no_resume_point_ends_without_a_bookmark() {
    let mut watch = Story::new(true);
    watch.read(60_000, Input::Due(None), SPLIT);
    let step = watch.step(61_000, Input::Searched(None));
    assert_eq!(step, watch.end(61_000, false).into());

    let mut watch = Story::new(true);
    let step = watch.read(4000, Input::Due(Some(Reason::CutOff)), SPLIT);
    assert_eq!(step, watch.end(4000, true).into());
}

#[test]
fn a_closing_connection_keeps_its_watch_until_its_turn_unless_it_is_evacuated() {
    let delay = Duration::from_millis(700);
    for (reason, leaves) in [(None, 800), (Some(Reason::Evacuation), 100)] {
        let mut watch = Story::new(true);
        let step = watch.read(100, Input::Closing(reason, delay), Position::Resumable);
        assert_eq!(step.action, watch.wait(leaves));
        let step = watch.read(leaves, Input::Due(reason), Position::Resumable);
        let end = watch.end(leaves, reason.is_some());
        assert_eq!((step.bookmark, step.action), (true, end));
    }
}

#[test]
fn a_watch_that_has_sent_nothing_does_not_end_so_soon_that_its_client_lists_again() {
    let mut watch = Story::new(false);
    let step = watch.step(100, Input::Evacuated(Position::Resumable));
    assert_eq!(step, watch.end(1200, true).into());
}

#[test]
fn bookmarks_keep_to_their_beat_however_late_one_was() {
    let mut watch = Story::new(true);
    for (now, next) in [(4019, 8000), (9500, 12_000)] {
        let step = watch.read(now, Input::Due(None), Position::Resumable);
        assert_eq!((step.bookmark, step.action), (true, watch.wait(next)));
    }
}

#[test]
fn a_deadline_that_is_learned_later_ends_the_watch_with_a_bookmark() {
    let mut watch = Story::new(true);
    watch.0.end_by(watch.at(3000));
    let step = watch.read(0, Input::Woken, Position::Resumable);
    assert_eq!(step.action, watch.wait(3000));
    let step = watch.read(3000, Input::Due(None), Position::Resumable);
    assert_eq!((step.bookmark, step.action), (true, watch.end(3000, false)));
}

#[test]
fn a_client_that_stalls_past_its_deadline_is_sent_nothing_more_but_a_bookmark() {
    for input in [Input::Woken, Input::Due(None), behind(Position::Resumable)] {
        let mut watch = Story::new(true);
        watch.0.end_by(watch.at(3000));
        watch.read(100, Input::Woken, Position::Resumable);
        let step = watch.step(9000, input);
        assert_eq!((step.bookmark, step.action), (true, watch.end(9000, false)));
    }
}

#[test]
fn one_that_stalls_inside_a_revision_reads_on_to_a_resume_point_from_before_its_deadline() {
    for takes_bookmarks in [true, false] {
        let mut watch = Story::new(takes_bookmarks);
        watch.0.end_by(watch.at(3000));
        watch.read(100, Input::Woken, Position::InsideRevision);
        assert_eq!(watch.0.limit(watch.at(100)), NO_LIMIT);
        assert_eq!(watch.0.limit(watch.at(9000)), HEAD);
        for position in [Position::InsideRevision, SPLIT] {
            let step = watch.step(9000, behind(position));
            assert_eq!(step, Action::Read { through: HEAD }.into());
        }
        let step = watch.step(9000, behind(Position::Resumable));
        let end = watch.end(9000, false);
        assert_eq!((step.bookmark, step.action), (takes_bookmarks, end));
    }
}

#[test]
fn a_watch_that_must_leave_during_a_backlog_reads_on_past_a_split_revision() {
    for (takes_bookmarks, reason) in [(true, Some(Reason::CutOff)), (false, None)] {
        let mut watch = Story::new(takes_bookmarks);
        watch.step(60_000, Input::Due(reason));
        let step = watch.step(60_000, behind(SPLIT));
        assert_eq!(step, Action::Read { through: HEAD }.into());
        let step = watch.step(60_000, behind(Position::Resumable));
        let end = watch.end(60_000, reason.is_some());
        assert_eq!((step.bookmark, step.action), (takes_bookmarks, end));
    }
}

#[test]
fn a_watch_that_leaves_inside_a_revision_of_several_chunks_reads_on_past_it() {
    let mut watch = Story::new(true);
    watch.step(100, Input::Due(Some(Reason::CutOff)));
    watch.step(100, progress(Position::InsideRevision));
    // The read of a revision's last chunk aims no further than that revision.
    let last_chunk = Input::Read(Progress {
        has_written: true,
        is_caught_up: false,
        goal: Revision(7),
        position: SPLIT,
    });
    let through = HEAD;
    assert_eq!(watch.step(100, last_chunk), Action::Read { through }.into());
}
