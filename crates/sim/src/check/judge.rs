//! The verdict on a run. Each error begins with the kind of promise that was broken.

use anyhow::{bail, ensure};

use super::log::{Answer, Record};
use super::model::Model;
use super::{Demand, Ledger, Message, Page, Query, Recovery, Revision, Source, Tally};

pub fn judge(record: &Record, recovery: &Recovery, ledger: &Ledger) -> anyhow::Result<Tally> {
    let model = Model::replay(&record.writes, ledger)?;
    for (who, query, answer) in &record.answers {
        let verdict = match answer {
            Answer::State(demand, page) => judge_state(&model, query, *demand, page),
            Answer::Changes {
                after,
                source,
                messages,
            } => judge_resume(&model, query, *after, *source, messages)
                .and_then(|()| judge_changes(&model, query, *after, messages)),
            Answer::Refused(after, source) => judge_refusal(&model, query, *after, *source),
            Answer::Unreadable {
                since,
                key,
                may_be_compacted,
            } => judge_failure(&model, query, *since, key, *may_be_compacted),
            Answer::Healed { since, key, sent } => {
                judge_healing(&model, ledger, *since, key, *sent)
            }
        };
        if let Err(error) = verdict {
            bail!("{error:#} ({who}, for {query:?})");
        }
    }
    if let Some(complaint) = record.complaints.first() {
        bail!("{complaint}");
    }
    let mut tally = record.tally.clone();
    recovery.judge(&model, &mut tally)?;
    Ok(tally)
}

fn judge_state(model: &Model, query: &Query, demand: Demand, page: &Page) -> anyhow::Result<()> {
    let Page {
        revision,
        ref items,
        has_more,
        total,
    } = *page;
    match demand {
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
        revision <= model.head,
        "lost write: revision {revision} was served, and the store ends at {}",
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

/// While a value stays bad, a list fails too. The reverse is not demanded: a cache may lag.
fn judge_healing(
    model: &Model,
    ledger: &Ledger,
    since: Revision,
    key: &str,
    sent: usize,
) -> anyhow::Result<()> {
    // Nearly every key heals in the end. A lease's end is no write, and may come at any time.
    let was_sent = |revision| ledger.writes.get(&revision).is_none_or(|&it| it < sent);
    ensure!(
        model.healings(key, since).any(was_sent),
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
    for message in messages {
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
                    (position..=model.head).contains(revision),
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
