//! The histories of a run: which reads each may answer, and which of its writes may be lost.

use std::time::Duration;

use anyhow::ensure;

use super::model::Model;
use super::{Ledger, Revision, Start, Write};

/// One line of revisions, from the first boot on.
pub struct History {
    pub ledger: Ledger,
    /// After this no member has served it.
    pub served_until: Duration,
    /// The operator has given up its writes above this revision.
    pub kept_through: Revision,
}

impl History {
    /// The one that the store ends with.
    pub fn last(ledger: Ledger) -> Self {
        Self {
            ledger,
            served_until: Duration::MAX,
            kept_through: Revision::MAX,
        }
    }
}

pub(super) struct Replayed<'a> {
    history: &'a History,
    pub model: Model,
    /// When each of its confirmed writes was confirmed, in order of revision.
    confirmed: Vec<(Revision, Duration)>,
}

impl<'a> Replayed<'a> {
    pub fn new(history: &'a History, writes: &[Write], may_skip: bool) -> anyhow::Result<Self> {
        let confirmed = history
            .ledger
            .writes
            .iter()
            .filter_map(|(&revision, &number)| {
                let write = &writes[number];
                (write.acknowledged?.0 == revision).then_some((revision, write.acknowledged_at))
            });
        Ok(Self {
            history,
            model: Model::replay(writes, &history.ledger, may_skip)?,
            confirmed: confirmed.collect(),
        })
    }

    pub fn ledger(&self) -> &Ledger {
        &self.history.ledger
    }

    /// Fails unless this history may answer a consistent read from `start` at `revision`.
    pub fn require_fresh(&self, start: Start, revision: Revision) -> anyhow::Result<()> {
        let latest = self.confirmed.iter().rfind(|it| it.1 < start.at);
        let floor = latest.map_or(0, |it| it.0).max(start.floor);
        ensure!(
            revision >= floor,
            "stale answer: at {revision}, after {floor} was seen"
        );
        let ended = self.history.served_until;
        ensure!(
            start.at <= ended,
            "stale answer: at {revision}, from a history that no member has served since {ended:?}"
        );
        Ok(())
    }
}

/// How many confirmed writes the `last` ledger lacks. Fails unless the operator has given each up, in
/// every history that had it.
pub(super) fn count_lost_writes(
    writes: &[Write],
    last: &Ledger,
    witnessed: &[History],
) -> anyhow::Result<usize> {
    let mut lost = 0;
    for (number, write) in writes.iter().enumerate() {
        let Some((revision, _)) = write.acknowledged else {
            continue;
        };
        let has_it = |ledger: &Ledger| ledger.writes.get(&revision) == Some(&number);
        if has_it(last) {
            continue;
        }
        let holders = witnessed.iter().filter(|it| has_it(&it.ledger));
        let kept_through = holders.map(|it| it.kept_through).max();
        ensure!(
            kept_through.is_some_and(|it| it < revision),
            "lost write: {number} was acknowledged at revision {revision}, where the store has {:?}",
            last.writes.get(&revision)
        );
        lost += 1;
    }
    Ok(lost)
}
