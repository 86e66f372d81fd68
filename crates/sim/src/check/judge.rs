//! The verdict on a run. Each error begins with the kind of promise that was broken.

use anyhow::{anyhow, bail, ensure};

use super::histories::{Replayed, count_lost_writes};
use super::log::{Answer, Entry, Record};
use super::model::Model;
use super::{Count, Demand, History, Message, Page, Query, Recovery, Revision, Source, Tally};

/// `last` is the history that the store ends with. `witnessed` has every one, if there may be several.
pub fn judge(
    record: &Record,
    recovery: &Recovery,
    last: &History,
    witnessed: &[History],
) -> anyhow::Result<Tally> {
    let mut tally = record.tally.clone();
    for _ in 0..count_lost_writes(&record.writes, &last.ledger, witnessed)? {
        tally.count(Count::WritesGivenUp);
    }
    let replay = |history| Replayed::new(history, &record.writes, !witnessed.is_empty());
    let histories = [last].into_iter().chain(witnessed).map(replay);
    let histories = histories.collect::<anyhow::Result<Vec<_>>>()?;
    // For each answer, the histories in which it is right, and so are all that it continues.
    let mut homes: Vec<Vec<usize>> = Vec::new();
    for entry in &record.answers {
        let earlier = entry.follows.map(|it| &homes[it][..]);
        let found = find_homes(&histories, entry, earlier);
        homes.push(found.map_err(|why| anyhow!("{why:#} ({}, for {:?})", entry.who, entry.query))?);
    }
    if let Some(complaint) = record.complaints.first() {
        bail!("{complaint}");
    }
    recovery.judge(&histories[0].model, &mut tally)?;
    Ok(tally)
}

/// The positions of the histories in which `entry` is right, among the `earlier` ones if it continues another.
fn find_homes(
    histories: &[Replayed],
    entry: &Entry,
    earlier: Option<&[usize]>,
) -> anyhow::Result<Vec<usize>> {
    let (mut homes, mut faults, mut is_right_elsewhere) = (Vec::new(), Vec::new(), false);
    for (position, history) in histories.iter().enumerate() {
        let is_possible = earlier.is_none_or(|it| it.contains(&position));
        match (judge_answer(history, entry), is_possible) {
            (Ok(()), true) => homes.push(position),
            (Ok(()), false) => is_right_elsewhere = true,
            (Err(fault), true) => faults.push(format!("{fault:#}")),
            (Err(_), false) => {}
        }
    }
    faults.dedup();
    let faults = faults.join("; or in another history, ");
    match (homes.is_empty(), is_right_elsewhere) {
        (false, _) => Ok(homes),
        (true, true) => {
            bail!("crossed histories: it continues an answer from another, where it is {faults}")
        }
        (true, false) => bail!(faults),
    }
}

fn judge_answer(history: &Replayed, entry: &Entry) -> anyhow::Result<()> {
    let (model, ledger, query) = (&history.model, history.ledger(), &entry.query);
    // A lease's end is no write, and may come at any time.
    let was_sent = |revision| {
        ledger
            .writes
            .get(&revision)
            .is_none_or(|&it| it < entry.sent)
    };
    let was_redefined = |after| model.next_redefinition(query, after).is_some_and(was_sent);
    match &entry.answer {
        Answer::State(demand, page) => judge_state(history, query, *demand, page),
        Answer::Changes {
            after,
            source,
            messages,
        } => judge_resume(model, query, *after, *source, messages)
            .and_then(|()| judge_changes(model, query, *after, messages)),
        Answer::Refused(after, _) | Answer::RefusedList(after) if was_redefined(*after) => Ok(()),
        Answer::Refused(after, source) => judge_refusal(model, query, *after, *source),
        Answer::RefusedList(revision) => {
            bail!(
                "needless relist: \"too old\" for a list at {revision}, though all history is kept"
            )
        }
        Answer::Unreadable {
            since,
            key,
            may_be_compacted,
        } => judge_failure(model, query, *since, key, *may_be_compacted),
        Answer::Healed { since, key } => judge_healing(model, query, *since, key, was_sent),
    }
}

fn judge_state(
    history: &Replayed,
    query: &Query,
    demand: Demand,
    page: &Page,
) -> anyhow::Result<()> {
    let model = &history.model;
    let Page {
        revision,
        ref items,
        has_more,
        total,
    } = *page;
    match demand {
        Demand::Fresh(start) => history.require_fresh(start, revision)?,
        Demand::AtLeast(floor) => ensure!(
            revision >= floor,
            "stale answer: at {revision}, after {floor} was seen"
        ),
        Demand::Exactly(asked) => ensure!(
            revision == asked,
            "wrong revision: at {revision}, not {asked}"
        ),
    }
    ensure!(
        model.has(revision),
        "lost write: revision {revision} was served, and is not in the store, which ends at {}",
        model.head
    );
    let expected = model.state(query, revision);
    let length = if has_more {
        items.len()
    } else {
        items.len().max(expected.len())
    };
    for position in 0..length {
        let (got, expected) = (items.get(position), expected.get(position));
        ensure!(
            got == expected,
            "wrong contents: at {revision}, got {got:?} in place of {expected:?}"
        );
    }
    ensure!(
        total.is_none_or(|total| total == expected.len()),
        "wrong count: at {revision}, {total:?} in place of {}",
        expected.len()
    );
    Ok(())
}

/// How many events a watcher of `query` is due at exactly `revision`.
fn events_at(model: &Model, query: &Query, revision: Revision) -> usize {
    let changes = model.changes(query, revision - 1);
    changes
        .take_while(|change| change.item.revision == revision)
        .count()
}

/// A watch may take a client past a revision only if the client has all of that revision.
fn judge_resume(
    model: &Model,
    query: &Query,
    after: Revision,
    source: Source,
    messages: &[Message],
) -> anyhow::Result<()> {
    let goes_on = messages.iter().any(|message| match message {
        Message::Change(_) => true,
        Message::Mark(revision) => *revision > after,
        Message::Boundary => false,
    });
    if let (true, Source::Events(held)) = (goes_on, source) {
        let due = events_at(model, query, after);
        ensure!(
            held == due,
            "gap: a client with {held} of the {due} events of revision {after} was resumed after it"
        );
    }
    Ok(())
}

/// With all history kept, only a revision of several events may be refused, and no bookmark names one.
fn judge_refusal(
    model: &Model,
    query: &Query,
    after: Revision,
    source: Source,
) -> anyhow::Result<()> {
    ensure!(
        source != Source::Bookmark && events_at(model, query, after) > 1,
        "needless relist: \"too old\" for revision {after}, from {source:?}, though all history is kept"
    );
    Ok(())
}

/// A bad value may fail only its own readers, unless the version that it replaced is compacted.
fn judge_failure(
    model: &Model,
    query: &Query,
    since: Revision,
    key: &str,
    may_be_compacted: bool,
) -> anyhow::Result<()> {
    let is_in_range = (query.start.as_str()..query.end.as_str()).contains(&key);
    let could_be_anybodys = may_be_compacted && is_in_range && model.has_bad_overwrite(key, since);
    ensure!(
        could_be_anybodys || model.has_bad_value(query, key, since),
        "needless failure: since {since}, {key} has had no bad value that concerns this reader"
    );
    Ok(())
}

/// While a bad value concerns a reader, its list fails too. The reverse is not demanded: a cache may lag.
fn judge_healing(
    model: &Model,
    query: &Query,
    since: Revision,
    key: &str,
    was_sent: impl Fn(Revision) -> bool,
) -> anyhow::Result<()> {
    // Nearly every key heals in the end.
    ensure!(
        model.healings(query, key, since).any(was_sent),
        "needless relist: since {since}, no bad value of {key} had been mended or deleted"
    );
    Ok(())
}

fn judge_changes(
    model: &Model,
    query: &Query,
    after: Revision,
    messages: &[Message],
) -> anyhow::Result<()> {
    let mut expected = model.changes(query, after).peekable();
    let mut position = after;
    let redefined = model
        .next_redefinition(query, after)
        .unwrap_or(Revision::MAX);
    for message in messages {
        let reached = match message {
            Message::Change(change) => change.item.revision,
            Message::Mark(revision) => *revision,
            Message::Boundary => position,
        };
        ensure!(
            reached < redefined,
            "crossed definitions: a watch from {after} reached {reached}, though its selection was redefined at {redefined}"
        );
        match message {
            Message::Change(got) => {
                let mut due = expected.next();
                if let Some(due) = due.as_mut().filter(|_| got.previous.is_none()) {
                    due.previous = None;
                }
                ensure!(
                    due.as_ref() == Some(got),
                    "wrong event: after {position}, got {got:?} in place of {due:?}"
                );
                position = got.item.revision;
            }
            Message::Mark(revision) => {
                ensure!(
                    position <= *revision && model.has(*revision),
                    "wrong progress: {revision} after {position}"
                );
                position = *revision;
            }
            Message::Boundary => {}
        }
        if !matches!(message, Message::Change(_))
            && let Some(missed) = expected.next_if(|due| due.item.revision <= position)
        {
            bail!("gap: {message:?} at {position} came before {missed:?}");
        }
    }
    Ok(())
}
