//! Select, with which a starting cache fetches the few objects that its clients wait for.

use tidemark_history::{Indexes, KeyRange, Revision, Topic, View};
use tidemark_kv::block::Entry;
use tidemark_net::threads;
use tidemark_proto::tidemark::v1::{Block, SelectRequest, Subset};
use tonic::Status;

use super::frames::Frame;
use super::{authorized_keys, send_block, view_from};
use crate::backend::{Backend, Found};
use crate::bulk;
use crate::call::Call;
use crate::front::Front;
use crate::grpc::{Reply, ResponseWriter};

const MAX_SUBSETS: usize = 256;
/// A larger subset is declined, and its readers wait for the cache's whole copy.
const MAX_KEYS: usize = 4096;
const MAX_BYTES: usize = 8 << 20;
/// A whole fleet may watch one range of keys, and each watcher would get its own copy of the past.
/// So a past that is longer or larger than this is left to the backfill, which fetches it once for all.
const MAX_RANGE_EVENTS: usize = 8;
const MAX_RANGE_EVENT_BYTES: usize = 256 << 10;

pub async fn select<B: Backend>(mut call: Call<B>) -> Reply {
    let request: SelectRequest = call.request().await?;
    if request.subsets.len() > MAX_SUBSETS {
        let excess = format!("tidemark: a call may select at most {MAX_SUBSETS} subsets");
        return Err(Status::invalid_argument(excess));
    }
    let authorize = |subset: Subset| {
        authorized_keys(&call, &subset.key, &subset.range_end).map(|keys| (keys, subset))
    };
    let subsets: Vec<_> = request
        .subsets
        .into_iter()
        .map(authorize)
        .collect::<Result<_, _>>()?;
    let slot = call.front.scans.take(&call.peer, 1).await?;
    view_from(&call.front, Revision(request.min_revision)).await?;
    let (mut writer, response) = call.begin_response(bulk::CHUNK_BYTES);
    let front = call.front.clone();
    threads::pool().spawn(async move {
        let outcome = bulk::within_lifetime(send_subsets(&mut writer, &front, subsets)).await;
        writer.finish(outcome).await;
        drop(slot);
    });
    Ok(response)
}

async fn send_subsets<B: Backend>(
    writer: &mut ResponseWriter,
    front: &Front<B>,
    subsets: Vec<(KeyRange, Subset)>,
) -> Result<(), Status> {
    let has_owner = |subset: &Subset| !subset.owner_definition.is_empty();
    let by_owner = Vec::from_iter(
        subsets
            .iter()
            .map(|(_, subset)| subset)
            .filter(|it| has_owner(it)),
    );
    let mut owned = front.backend.owned(&by_owner, MAX_KEYS).await.into_iter();
    let mut scratch = Vec::new();
    for (keys, subset) in &subsets {
        let found = match has_owner(subset) {
            true => owned.next().flatten(),
            false if subset.through == 0 => in_range(&front.view(), keys),
            false => events_in_range(&front.view(), keys, subset),
        };
        // A compaction keeps the events of its own revision, as it does for a watch.
        let is_compacted =
            subset.through != 0 && Revision(subset.after) + 1 < front.compacted(&front.view());
        let found = found.filter(|_| !is_compacted);
        let is_small = |found: &Found<_>| {
            found.records.iter().map(|it| it.bytes()).sum::<usize>() <= MAX_BYTES
        };
        let Some(found) =
            found.filter(|found| front.upstream_for(keys).is_none() && is_small(found))
        else {
            let declined = Block {
                declined: true,
                ..Block::default()
            };
            writer.put(&declined).await?;
            continue;
        };
        // An owner's records may lie outside the keys that were authorized.
        let entries = found.records.iter().map(|record| Entry::from(&**record));
        let mut entries = Vec::from_iter(entries.filter(|entry| keys.contains(entry.key)));
        if subset.through == 0 {
            entries.sort_by_key(|entry| entry.key);
        }
        let frame = Frame::new(&entries, &mut scratch);
        let header = front.header(found.identity, found.revision);
        send_block(writer, header, found.revision, entries.len(), frame).await?;
        tokio::task::yield_now().await;
    }
    Ok(())
}

fn in_range<I: Indexes>(view: &View<I>, keys: &KeyRange) -> Option<Found<I::Note>> {
    let records = view.head.range(keys);
    (records.len() <= MAX_KEYS).then(|| Found {
        identity: view.identity,
        revision: view.revision(),
        records: records.cloned().collect(),
    })
}

fn events_in_range<I: Indexes>(
    view: &View<I>,
    keys: &KeyRange,
    subset: &Subset,
) -> Option<Found<I::Note>> {
    let (after, through) = (Revision(subset.after), Revision(subset.through));
    let on_topic = view.events_on(Topic::of_range(keys), after, through);
    let in_range = on_topic.filter(|event| keys.contains(&event.record.key));
    let events = Vec::from_iter(in_range.take(MAX_RANGE_EVENTS + 1));
    let is_known = view.floor <= after && through <= view.revision();
    let versions = || events.iter().flat_map(|event| event.versions());
    let is_small = events.len() <= MAX_RANGE_EVENTS
        && versions().map(|version| version.bytes()).sum::<usize>() <= MAX_RANGE_EVENT_BYTES;
    (is_known && is_small).then(|| Found {
        identity: view.identity,
        revision: view.revision(),
        records: versions().cloned().collect(),
    })
}
