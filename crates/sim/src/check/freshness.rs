//! Whether every client was fresh again in time.
//!
//! One kind of lateness is not the servers' fault: a slow reader keeps its small window after the
//! faults, and its backlog may be too large to cross that in time. So a client's clock stands still
//! in each step in which its server could not have sent it another byte. A reader that needs this
//! extra time must also show that none of it was wasted: once the servers have recovered, its open
//! stream is full in every step, with hardly anything but events, and a new one fills at once. Bytes
//! that it has to fetch again earn no time.

use std::mem::{replace, take};
use std::time::Duration;

use anyhow::{Context, ensure};

use super::log::{Record, Standing};
use super::model::Model;
use super::{Count, Revision, Tally};
use crate::network::Window;

/// Once the faults end, every client must be fresh again within this time.
const RECOVERY_LIMIT: Duration = Duration::from_secs(10);
/// A server rightly leaves room in a window once it has written the last event, and for up to a second
/// before it ends a watch. After this long, the reader has that event or that end.
const LAST_BYTES: Duration = Duration::from_millis(1500);
/// All that a late reader's connections may take, once the servers have recovered, besides the steps
/// in which they are full: the last bytes, and two of the client's own rests.
const SLACK: Duration = LAST_BYTES.saturating_add(Duration::from_millis(500));

/// Follows every client from the end of the faults.
#[derive(Default)]
pub struct Recovery {
    fresh_revision: Option<Revision>,
    elapsed: Duration,
    clocks: Vec<Clock>,
}

#[derive(Default)]
struct Clock {
    /// For how long its window has been full, on all its connections together.
    held_back: Duration,
    /// The part of that since its copy last advanced. It is taken back if the connection ends first.
    held_back_in_vain: Duration,
    /// Its copy's revision and further events, and its number of connections, after the last step.
    progress: (Option<Revision>, usize),
    connections: usize,
    /// Whether its latest connection began after the servers had recovered.
    is_on_sound_connection: bool,
    /// For how long such connections have had no full window, or one that was in vain, and an earlier
    /// connection has had room since the servers recovered.
    slack: Duration,
    /// When its present stream first had room, although the servers had recovered.
    idle_at: Option<Duration>,
    /// Its standing [`LAST_BYTES`] after that, on the same stream.
    after_idling: Option<Standing>,
    /// Its standing once it had used up the [`SLACK`].
    after_slack: Option<Standing>,
    /// Its standing after [`RECOVERY_LIMIT`], with no allowance for its window.
    at_the_limit: Option<Standing>,
    /// Its standing once its own time was up, or it had been held back for as long as the limit.
    at_the_end: Option<Standing>,
    /// As in its standing once it was fresh, or else at the end. Later bookmarks delay nothing.
    excess_marks: i64,
    is_fresh: bool,
}

impl Clock {
    fn is_running(&self) -> bool {
        !self.is_fresh && self.at_the_end.is_none()
    }

    fn step(&mut self, record: &Record, standing: &Standing, step: Duration, elapsed: Duration) {
        if !replace(&mut self.is_fresh, record.is_fresh(standing)) {
            self.excess_marks = standing.excess_marks;
        }
        let has_room = standing.window.as_ref().and_then(Window::has_room);
        let revision = standing.copy.as_ref().map(|(_, revision)| *revision);
        let progress = (revision, standing.events_beyond);
        let has_advanced = replace(&mut self.progress, progress) != progress;
        if has_advanced {
            self.held_back_in_vain = Duration::ZERO;
        }
        if replace(&mut self.connections, standing.connections) != standing.connections {
            let wasted = take(&mut self.held_back_in_vain);
            self.held_back -= wasted;
            if replace(&mut self.is_on_sound_connection, record.has_recovered()) {
                self.slack += wasted;
            }
        }
        if has_room == Some(false) {
            self.held_back += step;
            self.held_back_in_vain += if has_advanced { Duration::ZERO } else { step };
        } else if self.is_on_sound_connection || (has_room.is_some() && record.has_recovered()) {
            self.slack += step;
        }
        match has_room.filter(|_| standing.is_flowing) {
            None => self.idle_at = None,
            Some(true) if record.has_recovered() => _ = self.idle_at.get_or_insert(elapsed),
            Some(_) => {}
        }
        let note = |moment: &mut Option<Standing>, has_come: bool| {
            if has_come && moment.is_none() {
                *moment = Some(standing.clone());
            }
        };
        let has_idled = self.idle_at.is_some_and(|at| elapsed - at >= LAST_BYTES);
        note(&mut self.after_idling, has_idled);
        note(&mut self.after_slack, self.slack > SLACK);
        note(&mut self.at_the_limit, elapsed >= RECOVERY_LIMIT);
        let is_settled = self.idle_at.is_none() || has_idled;
        let has_ended = elapsed - self.held_back >= RECOVERY_LIMIT
            || (self.held_back >= RECOVERY_LIMIT && is_settled);
        note(&mut self.at_the_end, has_ended);
    }
}

impl Recovery {
    /// Call when the faults end and after each step, until every client can be judged.
    pub fn is_undecided(&mut self, record: &Record, elapsed: Duration) -> bool {
        let step = elapsed - replace(&mut self.elapsed, elapsed);
        if elapsed - step < RECOVERY_LIMIT {
            self.fresh_revision = record.fresh_revision;
        }
        self.clocks
            .resize_with(record.standings.len(), Clock::default);
        for (clock, standing) in self.clocks.iter_mut().zip(&record.standings) {
            if clock.at_the_end.is_none() {
                clock.step(record, standing, step, elapsed);
            }
        }
        self.clocks.iter().any(Clock::is_running)
    }

    pub(super) fn judge(&self, model: &Model, tally: &mut Tally) -> anyhow::Result<()> {
        let fresh = self
            .fresh_revision
            .context("not fresh in time: no write was acknowledged")?;
        // A quiet watcher may only be waiting for its next bookmark.
        let misses_nothing = |standing: &Standing| {
            standing.copy.as_ref().is_some_and(|(query, complete)| {
                let changes = model.changes(query, *complete);
                let due = changes.take_while(|change| change.item.revision <= fresh);
                due.count() <= standing.events_beyond
                    && !model.needs_relist(query, *complete, fresh)
            })
        };
        let is_behind = |it: &&Standing| !it.has_succeeded && !misses_nothing(it);
        for clock in &self.clocks {
            let Some(late) = clock.at_the_limit.as_ref().filter(is_behind) else {
                continue;
            };
            let Standing { name, copy, .. } = late;
            let finding = format!("not fresh in time: {name} has {copy:?}, and needs {fresh}");
            let is_still_behind = clock.at_the_end.as_ref().filter(is_behind).is_some();
            ensure!(
                !is_still_behind || clock.held_back >= RECOVERY_LIMIT,
                "{finding}"
            );
            ensure!(
                clock.after_idling.as_ref().filter(is_behind).is_none(),
                "{finding}; its server left room in its window"
            );
            ensure!(
                clock.after_slack.as_ref().filter(is_behind).is_none(),
                "{finding}; its new connections wasted time"
            );
            ensure!(
                late.excess_marks <= 0 && clock.excess_marks <= 0,
                "{finding}; it got more bookmarks than events"
            );
            tally.count(Count::HeldBackByWindow);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::{Ledger, Log, Message, Object, Operation, Protocol, Query, Write};

    /// Judges a slow reader that needs one event, which arrives after the last of `seconds`. In each its
    /// window is full (`F`) or has room (`i`), it has room while some server still recovers (`r`), or
    /// the reader begins a connection (`-`). A full window advances its copy, except inside an initial
    /// state (`S`). It also gets so many bookmarks, and one more in each full `B`. It may begin a
    /// connection while some server still recovers (`o`), and one with room may bring nothing (`q`).
    fn is_accepted(seconds: &str, bookmarks: usize) -> bool {
        let (log, window) = (Log::default(), Window::new(1));
        let (mut reader, query) = (log.client("reader"), Query::prefix(Protocol::Http, "/"));
        let other = log.client("other");
        reader.connect_through(Some(window.clone()));
        reader.begin_watch(&query, 1, crate::check::Source::State);
        reader.receive_initial_object();
        reader.complete_through(&query, 1, 0);
        log.lock().heal();
        log.lock().fresh_revision = Some(2);
        (0..bookmarks).for_each(|_| reader.receive(Message::Mark(1)));
        let mut recovery = Recovery::default();
        for (second, state) in (1..).zip(seconds.chars()) {
            window.sample((!"-o".contains(state)).then_some(!"FSB".contains(state)));
            match state {
                'B' => reader.receive(Message::Mark(1)),
                '-' | 'o' => reader.connect_through(Some(window.clone())),
                'F' => reader.complete_through(&query, second as Revision - 100, 0),
                _ => {}
            }
            if !"-oq".contains(state) {
                reader.receive_initial_object();
            }
            if !"ro".contains(state) {
                other.succeed(other.start());
            }
            if second == seconds.len() {
                reader.complete_through(&query, 2, 0);
            }
            if !recovery.is_undecided(&log.lock(), Duration::from_secs(second as u64)) {
                break;
            }
        }
        let write = Write {
            operations: vec![Operation::Put("/a".into(), Object::new(b"", 0, 0, false))],
            ..Write::default()
        };
        let ledger = Ledger {
            first_revision: 1,
            revision: 2,
            writes: [(2, 0)].into(),
            advances: [].into(),
        };
        let model = Model::replay(&[write], &ledger, false).unwrap();
        recovery.judge(&model, &mut Tally::default()).is_ok()
    }

    #[test]
    fn a_reader_gets_more_time_for_as_long_as_its_window_is_full() {
        assert!(is_accepted("iiiiiiiiii", 0), "it was in time");
        assert!(is_accepted("FFFFFFFFFFF", 0));
        assert!(is_accepted("rrFFFFFFFFFFF", 0));
        assert!(is_accepted("rrFFFFFFFFF", 0), "an election");
        assert!(is_accepted("FFFFF--FFFF", 0), "a reconnect");
        assert!(is_accepted("FFFFi-FFFFF", 0), "the end of a watch");
        assert!(is_accepted("FFFFFFFFFii", 0), "the last bytes");
        assert!(is_accepted("SSSSSSSSSSSS", 0), "a large state");
    }

    #[test]
    fn it_gets_no_more_time_if_any_was_wasted() {
        assert!(!is_accepted("iiiiiiiiiii", 0));
        assert!(!is_accepted("-----------", 0));
        assert!(!is_accepted("F-----FFF------", 0), "long reconnects");
        assert!(!is_accepted("iiFFFFFFFFF", 0), "a slow start");
        assert!(!is_accepted("iiFFFFFFFFFFFFF", 0), "a slow start");
        assert!(!is_accepted("FFFFiFFFFFFFFFFFFFFFFF", 0), "an idle step");
        assert!(
            !is_accepted("FFFFFFFFFiFFFFFFFFFFFF", 0),
            "a late idle step"
        );
        assert!(!is_accepted("FFFF---FFFFF", 0), "a slow reconnect");
        assert!(!is_accepted("SSSS-SSSS-SSSS", 0), "states that are cut");
        assert!(!is_accepted("FFFFFFFFFFF", 50), "needless bytes");
    }

    #[test]
    fn it_gets_no_more_time_after_silence_on_a_connection_from_before_the_recovery() {
        assert!(is_accepted("oqFFFFFFFFFF", 0));
        assert!(!is_accepted("oqqqqqqqqFFF", 0));
    }

    #[test]
    fn it_gets_no_more_time_for_needless_bookmarks_after_the_limit() {
        assert!(is_accepted("rrFFFFFFFFFF", 0));
        assert!(!is_accepted("rrFFFFFFFFBF", 0));
    }
}
