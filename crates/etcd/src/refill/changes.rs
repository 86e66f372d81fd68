//! Changes, with which a starting cache fetches the recent past for the watchers that resume.
//!
//! A watch would send the same events. But these blocks hold values as they are packed in memory,
//! and are compressed once for all the caches that restart together.

use std::sync::Arc;

use tidemark_history::{Event, KeyRange, Revision};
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
    // A compaction keeps the events of its own revision, as it does for a watch.
    let after = after
        .max(view.floor)
        .max(call.front.compacted(&view) - 1)
        .min(through);
    let header = call.front.header(view.identity, view.revision());
    let history_key = (view.identity.0, call.front.backend.era());
    call.leave_write_path(threads::pool);
    let (mut writer, response) = call.begin_response(bulk::CHUNK_BYTES);
    let frames = frames.join();
    threads::pool().spawn(async move {
        let in_range = |event: &&Event<_>| keys.contains(&event.record.key);
        let events = Vec::from_iter(view.events(after, through).filter(in_range).cloned());
        drop(view);
        let sending = async {
            let mut events = events.iter();
            for nth in 0.. {
                let entries = next_block(&mut events);
                let contents = contents(&keys, after, through, nth);
                let frame = frames.compress(history_key, contents, &entries).await;
                send_block(&mut writer, header, after, entries.len(), frame).await?;
                if events.len() == 0 {
                    break;
                }
                tokio::task::yield_now().await;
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

fn contents(keys: &KeyRange, after: Revision, through: Revision, nth: usize) -> Contents {
    Contents::Events {
        keys: keys.to_etcd(),
        after,
        through,
        nth,
    }
}
