//! The verdict on a run. Each error begins with the kind of promise that was broken.

use anyhow::{Context, bail, ensure};

use super::log::{Answer, Record};
use super::model::Model;
use super::{Demand, Ledger, Message, Page, Query, Revision, Tally};

pub fn judge(record: &Record, ledger: &Ledger) -> anyhow::Result<Tally> {
    let model = Model::replay(&record.writes, ledger)?;
    for (who, query, answer) in &record.answers {
        let verdict = match answer {
            Answer::State(demand, page) => judge_state(&model, query, *demand, page),
            Answer::Changes { after, messages } => judge_changes(&model, query, *after, messages),
        };
        if let Err(error) = verdict {
            bail!("{error:#} ({who}, for {query:?})");
        }
    }
    if let Some(complaint) = record.complaints.first() {
        bail!("{complaint}");
    }
    let fresh = record
        .fresh_revision
        .context("not fresh in time: no write was acknowledged")?;
    for laggard in record.laggards() {
        // A quiet watcher may only be waiting for its next bookmark.
        let misses_nothing = laggard.copy.as_ref().is_some_and(|(query, complete)| {
            let due = model
                .changes(query, *complete)
                .take_while(|change| change.item.revision <= fresh);
            due.count() <= laggard.events_beyond
        });
        ensure!(
            misses_nothing,
            "not fresh in time: {} has {:?}, and needs {fresh}",
            laggard.name,
            laggard.copy
        );
    }
    Ok(record.tally.clone())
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
