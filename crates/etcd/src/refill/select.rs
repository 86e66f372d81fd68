//! Select, with which a starting cache fetches the few objects that its clients wait for.

use tidemark_history::{Indexes, KeyRange, Revision, View};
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
            false => in_range(&front.view(), keys),
        };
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
        entries.sort_by_key(|entry| entry.key);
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
