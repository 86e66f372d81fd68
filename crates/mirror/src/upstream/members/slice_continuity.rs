//! Compares a server's history with the slices that an edge holds.
//!
//! Whatever the outcome, the edge fetches their states again, so its lists do not depend on this. Its
//! watchers do: they have to list again if they were told of something that did not happen, or were
//! not told of something that did.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use anyhow::Context;
use tidemark_history::{KeyRange, Revision};
use tidemark_net::held_open;
use tidemark_proto::tidemark::v1::slices_client::SlicesClient;
use tidemark_slices::{Join, Refusal, Request, Slice, State, Update, read_update};
use tokio::time::sleep;

use super::connection::Connection;
use super::continuity::Digest;
use super::witness::Witness;
use crate::index::{Record, Snapshot, View, admit_as};
use crate::slices::Held;
use crate::timing::NOT_YET_PAUSE;
use crate::upstream::revision_in;

const JOINS_AT_ONCE: usize = 256;
/// How often a slice is asked for, while the server builds its index or has only a shorter past.
const ATTEMPTS: usize = 10;

/// What the server says of one slice.
#[derive(Default)]
struct Fetched {
    /// Where `past` begins.
    after: Revision,
    state: Vec<Arc<Record>>,
    past: Vec<Arc<Record>>,
}

struct Comparison<'a> {
    connection: &'a Connection,
    window: &'a View,
    max_bytes: usize,
}

/// Whether the server contradicts a state in `held`, the `window`, or the latest events. No slice
/// may take more than `max_bytes`.
pub async fn contradicts_slices(
    connection: &Connection,
    window: &View,
    witness: &Witness,
    held: Vec<Held>,
    max_bytes: usize,
) -> anyhow::Result<bool> {
    let comparison = Comparison {
        connection,
        window,
        max_bytes,
    };
    let events = window.events(window.floor, window.revision());
    let events = events.map(|event| &event.record).chain(&witness.events);
    let events = Vec::from_iter(events.map(|record| (Digest::of(record), record)));
    let known = HashSet::<_>::from_iter(events.iter().map(|it| it.0));
    let (mut confirmed, mut differs) = (HashSet::new(), false);
    let complete_after = |held: &Held| held.since.max(window.floor);
    let asked = held.iter().map(|held| {
        let state_at = held.state.as_ref().map(|state| state.revision);
        let after = complete_after(held).min(state_at.unwrap_or(window.revision()));
        ((*held.slice).clone(), state_at.is_some(), after)
    });
    let check = |at: usize, theirs: Fetched| {
        let complete = complete_after(&held[at]) + 1..=window.revision();
        for record in &theirs.past {
            let digest = Digest::of(record);
            differs |= complete.contains(&record.mod_revision) && !known.contains(&digest);
            confirmed.insert(digest);
        }
        differs |= (held[at].state.as_ref()).is_some_and(|own| !leads_to(own, &theirs));
    };
    comparison.fetch(asked.collect(), check).await?;
    if differs {
        return Ok(true);
    }
    // The rest are of slices that have been left, are older than the window, or never happened.
    let rest = Vec::from_iter(events.iter().filter(|it| confirmed.insert(it.0)));
    let asked = rest.iter().map(|(_, record)| {
        let (keys, filter) = (KeyRange::key(&record.key), None);
        (Slice { keys, filter }, false, record.mod_revision - 1)
    });
    let check = |at: usize, theirs: Fetched| {
        let (digest, record) = rest[at];
        differs |= theirs.after < record.mod_revision
            && !theirs.past.iter().any(|it| Digest::of(it) == *digest);
    };
    comparison.fetch(asked.collect(), check).await?;
    Ok(differs)
}

/// Whether the server's later state can have come from `own`.
fn leads_to(own: &Snapshot, theirs: &Fetched) -> bool {
    let is_later = |record: &&Arc<Record>| record.mod_revision > own.revision;
    let unchanged = theirs.state.iter().filter(|it| !is_later(it));
    let is_held = |it: &Arc<Record>| own.get(&it.key).map(Digest::of) == Some(Digest::of(it));
    let accounted = unchanged.clone().chain(theirs.past.iter().filter(is_later));
    let accounted = HashSet::<&[u8]>::from_iter(accounted.map(|it| &*it.key));
    // Without all events since, an object that is gone may have been deleted.
    let has_all_events = theirs.after <= own.revision;
    unchanged.clone().all(is_held)
        && (!has_all_events || own.records().iter().all(|it| accounted.contains(&*it.key)))
}

impl Comparison<'_> {
    /// Fetches each slice's past after a revision, and its state if that is wanted. `check` gets the
    /// position of each that the server can give.
    async fn fetch(
        &self,
        asked: Vec<(Slice, bool, Revision)>,
        mut check: impl FnMut(usize, Fetched),
    ) -> anyhow::Result<()> {
        let joins = (0..).zip(asked).map(|(id, (slice, state, after))| Join {
            id,
            slice,
            state: if state {
                State::Wanted
            } else {
                State::Unneeded
            },
            after: Some(after),
            max_bytes: self.max_bytes,
            spares_previous: false,
        });
        let mut joins = Vec::from_iter(joins);
        for attempt in 0..ATTEMPTS {
            if joins.is_empty() {
                break;
            } else if attempt > 0 {
                sleep(NOT_YET_PAUSE).await;
            }
            for some in std::mem::take(&mut joins).chunks(JOINS_AT_ONCE) {
                joins.extend(self.fetch_together(some, &mut check).await?);
            }
        }
        Ok(())
    }

    /// Returns the joins that are worth another attempt.
    async fn fetch_together(
        &self,
        joins: &[Join],
        check: &mut impl FnMut(usize, Fetched),
    ) -> anyhow::Result<Vec<Join>> {
        let (connection, window) = (self.connection, self.window);
        let request = Request {
            reach: window.revision(),
            joins: joins.to_vec(),
            leaves: Vec::new(),
        };
        let (requests, _open) = held_open([request.into()]);
        let mut client =
            SlicesClient::new(connection.channel.clone()).max_decoding_message_size(usize::MAX);
        let opening = async { Ok(client.follow(requests).await?.into_inner()) };
        let mut responses = connection.step(opening).await?;
        let pending = joins.iter().map(|it| (it.id, (it, Fetched::default())));
        let (mut pending, mut again) = (BTreeMap::from_iter(pending), Vec::new());
        while !pending.is_empty() {
            // Heartbeats and live events do not show that the joins are getting anywhere.
            let answering = async {
                loop {
                    let message = responses.message().await?.context("the stream ended")?;
                    if !message.answers.is_empty() {
                        return Ok(message);
                    }
                }
            };
            let message = connection.step(answering).await?;
            revision_in(message.header.as_ref(), window.identity)?;
            let catalog = &window.indexes.catalog;
            for update in read_update(&message, |entry, value| admit_as(catalog, entry, value))? {
                let piece = match update {
                    Update::Changes { .. } => continue,
                    Update::Joined { piece, .. } | Update::More(piece) => piece,
                    Update::Refused(id, why) => {
                        let (join, _) = pending.remove(&id).context("it refused another slice")?;
                        let after = match why {
                            Refusal::NotYet => join.after,
                            Refusal::TooOld(oldest) if oldest <= window.revision() => Some(oldest),
                            _ => continue,
                        };
                        let join = join.clone();
                        again.push(Join { after, ..join });
                        continue;
                    }
                };
                let (join, fetched) =
                    (pending.get_mut(&piece.id)).context("it sent another slice")?;
                fetched.after = join.after.expect("each asks for a past");
                fetched.state.extend(piece.state);
                (fetched.past).extend(piece.past.into_iter().map(|it| it.record));
                if piece.is_last {
                    let (_, fetched) = pending.remove(&piece.id).expect("it was just seen");
                    check(piece.id as usize, fetched);
                }
            }
        }
        Ok(again)
    }
}
