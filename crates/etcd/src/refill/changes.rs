//! Changes, with which a starting cache fetches the recent past for the watchers that resume.
//!
//! A watch would send the same events. But these blocks hold values as they are packed in memory,
//! and are compressed once for all the caches that restart together.

use std::sync::Arc;

use tidemark_history::{Event, Revision};
use tidemark_kv::block::{Entry, TARGET_BYTES};
use tidemark_net::threads;
use tidemark_proto::tidemark::v1::ChangesRequest;
use tonic::Status;

use super::frames::{Contents, SharedFrames};
use super::{authorized_keys, send_block, view_from};
use crate::backend::Backend;
use crate::bulk;
use crate::call::Call;
use crate::front::Front;
use crate::grpc::Reply;

const MAX_REVISIONS: i64 = 4096;

pub async fn changes<B: Backend>(mut call: Call<B>, frames: Arc<SharedFrames>) -> Reply {
    let request: ChangesRequest = call.request().await?;
    let keys = authorized_keys(&call, &request.key, &request.range_end)?;
    let (after, through) = (Revision(request.after), Revision(request.through));
    if !(after..=after + MAX_REVISIONS).contains(&through) {
        let excess = format!("tidemark: a call may ask for 0 to {MAX_REVISIONS} revisions");
        return Err(Status::invalid_argument(excess));
    }
    if let Some(upstream) = call.front.upstream_for(&keys) {
        return call.pipe(&*upstream, request).await;
    }
    let slot = call.take(&call.front.scans, 1).await?;
    view_from(&call.front, through).await?;
    if call.front.is_cache() {
        fetch_past(&call.front, after, through).await?;
    }
    let view = view_from(&call.front, through).await?;
    call.recheck_held_secrets(std::slice::from_ref(&keys))
        .await?;
    // A compaction keeps the events of its own revision, as it does for a watch.
    let after = after
        .max(view.floor)
        .max(call.front.compacted(&view) - 1)
        .min(through);
    let header = call.front.header(view.identity, view.revision());
    let history_key = (view.identity.0, call.front.backend.era());
    call.leave_write_path(threads::pool);
    let (mut writer, response) = call.begin_response(bulk::CHUNK_BYTES);
    let frames = frames.join(request.known_bases.into());
    threads::pool().spawn(async move {
        let in_range = |event: &&Event<_>| keys.contains(&event.record.key);
        let events = Vec::from_iter(view.events(after, through).filter(in_range).cloned());
        drop(view);
        let sending = async {
            for (positions, entries) in blocks(&events) {
                let contents = Contents::Events {
                    keys: keys.to_etcd(),
                    after,
                    through,
                    positions,
                };
                let frame = frames.compress(history_key, contents, &entries).await;
                send_block(&mut writer, header, after, entries.len(), frame).await?;
                if positions[1] < events.len() {
                    tokio::task::yield_now().await;
                }
            }
            Ok(())
        };
        let outcome = bulk::within_lifetime(sending).await;
        writer.finish(outcome).await;
        drop((slot, events));
        frames.linger().await;
    });
    Ok(response)
}

/// Has a cache fetch as much of that past as can be had. The caller takes what is missing for
/// compacted, so a mere failure to fetch it is an error.
async fn fetch_past<B: Backend>(
    front: &Front<B>,
    mut after: Revision,
    through: Revision,
) -> Result<(), Status> {
    loop {
        front.backend.reach_back(after).await;
        let reach = front.backend.reach();
        if front.view().floor <= after.max(reach) || reach >= through {
            return Ok(());
        } else if reach <= after {
            return Err(Status::aborted(
                "tidemark: the older events could not be fetched",
            ));
        }
        after = reach;
    }
}

/// Each event's version, followed by the one that it replaced unless it created its key.
fn next_block<'a, N>(events: &mut std::slice::Iter<'a, Event<N>>) -> Vec<Entry<'a>> {
    let (mut entries, mut length) = (Vec::new(), 0);
    while length < TARGET_BYTES
        && let Some(event) = events.next()
    {
        for version in event.versions() {
            let entry = Entry::from(&**version);
            length += entry.encoded_len();
            entries.push(entry);
        }
    }
    entries
}

/// Cuts `events` into at least one block. Each comes with the positions at which it begins and ends.
fn blocks<N>(events: &[Event<N>]) -> impl Iterator<Item = ([usize; 2], Vec<Entry<'_>>)> {
    let mut next_start = Some(0);
    std::iter::from_fn(move || {
        let start = next_start?;
        let mut rest = events[start..].iter();
        let entries = next_block(&mut rest);
        let end = events.len() - rest.len();
        next_start = (end < events.len()).then_some(end);
        Some(([start, end], entries))
    })
}

#[test]
fn blocks_of_one_name_hold_the_same_events_with_a_note_and_without() {
    use std::collections::BTreeMap;
    use tidemark_history::{Record, Value};

    let event = |number: i64, note_bytes: usize| {
        let note = (number == 1).then(|| vec![0; note_bytes].into());
        let record: Record = Record {
            value: Value::from(&vec![0; TARGET_BYTES / 4][..]).replacing(note),
            version: 1,
            ..Record::tombstone(number.to_string().as_bytes().into(), Revision(number))
        };
        Event::new(&(), Arc::new(record), None)
    };
    let mut shared = BTreeMap::new();
    for note_bytes in [TARGET_BYTES / 2, 0] {
        let events = Vec::from_iter((1..=8).map(|number| event(number, note_bytes)));
        let sent = blocks(&events).flat_map(|(name, entries)| {
            let revisions = Vec::from_iter(entries.iter().map(|it| it.mod_revision));
            shared.entry(name).or_insert(revisions).clone()
        });
        assert_eq!(Vec::from_iter(sent), Vec::from_iter(1..=8));
    }
}
