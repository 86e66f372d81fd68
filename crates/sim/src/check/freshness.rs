//! Whether every client was fresh again in time.
//!
//! One kind of lateness is not the servers' fault: a slow reader keeps its small window after the
//! faults, and its backlog may be too large to cross that in time. It is excused only on proof. Its
//! server must keep the window full for as long as the whole limit, in every step, with hardly
//! anything but events, and the reader must still be missing some. Then no server could have been in
//! time on that connection.

use std::time::Duration;

use anyhow::{Context, ensure};

use super::log::{Record, Standing};
use super::model::Model;
use super::{Count, Revision, Tally};

/// Once the faults end, every client must be fresh again within this time.
pub const RECOVERY_LIMIT: Duration = Duration::from_secs(10);

/// The clients that were not known to be fresh when their time was up.
#[derive(Default)]
pub struct Overdue {
    fresh_revision: Option<Revision>,
    clients: Vec<Late>,
}

struct Late {
    number: usize,
    at_the_limit: Standing,
    /// Its standing after its window had been full for the length of the limit.
    after_full_window: Option<Standing>,
}

impl Overdue {
    /// Call when the time is up, or everyone is fresh.
    pub fn of(record: &Record) -> Self {
        let late = |(number, standing): (usize, &Standing)| Late {
            number,
            at_the_limit: standing.clone(),
            after_full_window: None,
        };
        Self {
            fresh_revision: record.fresh_revision,
            clients: record.laggards().map(late).collect(),
        }
    }

    /// Call after each further step. Says whether some client may yet earn its excuse.
    pub fn is_undecided(&mut self, record: &Record, healed: Duration, now: Duration) -> bool {
        let mut is_undecided = false;
        for late in &mut self.clients {
            let standing = &record.standings[late.number];
            let full_since = (standing.window.as_ref()).and_then(|window| window.full_since());
            let since = full_since.filter(|&since| since <= healed + RECOVERY_LIMIT);
            match since.filter(|_| late.after_full_window.is_none()) {
                Some(since) if now - since.max(healed) >= RECOVERY_LIMIT => {
                    late.after_full_window = Some(standing.clone());
                }
                Some(_) => is_undecided = true,
                None => {}
            }
        }
        is_undecided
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
            })
        };
        for late in &self.clients {
            let Standing { name, copy, .. } = &late.at_the_limit;
            if misses_nothing(&late.at_the_limit) {
                continue;
            }
            let is_excused = (late.after_full_window.as_ref())
                .is_some_and(|then| !misses_nothing(then) && then.excess_marks <= 0);
            ensure!(
                is_excused,
                "not fresh in time: {name} has {copy:?}, and needs {fresh}"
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
    use crate::network::Window;

    /// Judges a slow reader that needs one event. Its window is full in the seconds that `is_full`
    /// names, the event arrives in second `arrives`, and it gets so many bookmarks.
    fn is_accepted(is_full: fn(u64) -> bool, arrives: u64, bookmarks: usize) -> bool {
        let (log, window) = (Log::default(), Window::new(1));
        let (mut reader, query) = (log.client("reader"), Query::prefix(Protocol::Http, "/"));
        reader.connect_through(Some(window.clone()));
        reader.begin_watch(&query, 1, crate::check::Source::State);
        log.lock().heal();
        log.lock().fresh_revision = Some(2);
        (0..bookmarks).for_each(|_| reader.receive(Message::Mark(1)));
        let mut overdue = None;
        for second in 0.. {
            let now = Duration::from_secs(second);
            window.sample(now, Some(!is_full(second)));
            reader.complete_through(&query, if second < arrives { 1 } else { 2 }, 0);
            if now >= RECOVERY_LIMIT {
                let overdue = overdue.get_or_insert_with(|| Overdue::of(&log.lock()));
                if !overdue.is_undecided(&log.lock(), Duration::ZERO, now) {
                    break;
                }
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
        let model = Model::replay(&[write], &ledger).unwrap();
        let verdict = overdue.unwrap().judge(&model, &mut Tally::default());
        verdict.is_ok()
    }

    #[test]
    fn a_late_reader_is_excused_only_if_its_backlog_alone_takes_longer_than_the_limit() {
        assert!(is_accepted(|_| false, 10, 0), "it was in time");
        assert!(is_accepted(|_| true, 11, 0));
        assert!(is_accepted(|second| second >= 2, 13, 0));
        assert!(!is_accepted(|second| second >= 2, 11, 0), "a slow start");
        assert!(!is_accepted(|second| second % 5 != 4, 99, 0), "idle steps");
        assert!(!is_accepted(|_| true, 11, 50), "needless bytes");
    }
}
