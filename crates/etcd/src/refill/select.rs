//! Select, with which a starting cache fetches the few objects that its clients wait for.

use tidemark_history::{Indexes, KeyRange, Revision};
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
use crate::grpc::{Outlet, Reply};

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
    let (mut outlet, response) = call.outlet(bulk::CHUNK_BYTES);
    let front = call.front.clone();
    threads::pool().spawn(async move {
        let outcome = bulk::within_lifetime(send_subsets(&mut outlet, &front, subsets)).await;
        outlet.finish(outcome).await;
        drop(slot);
    });
    Ok(response)
}

async fn send_subsets<B: Backend>(
    outlet: &mut Outlet,
    front: &Front<B>,
    subsets: Vec<(KeyRange, Subset)>,
) -> Result<(), Status> {
    let mut scratch = Vec::new();
    for (keys, subset) in subsets {
        let Some(found) = find(front, &keys, &subset).await else {
            let declined = Block {
                declined: true,
                ..Block::default()
            };
            outlet.put(&declined).await?;
            continue;
        };
        let entries = Vec::from_iter(found.records.iter().map(|record| Entry::from(&**record)));
        let frame = Frame::new(&entries, &mut scratch);
        let header = front.header(found.identity, found.revision);
        send_block(outlet, header, found.revision, entries.len(), frame).await?;
        tokio::task::yield_now().await;
    }
    Ok(())
}

async fn find<B: Backend>(
    front: &Front<B>,
    keys: &KeyRange,
    subset: &Subset,
) -> Option<Found<<B::Indexes as Indexes>::Note>> {
    if front.upstream_for(keys).is_some() {
        return None;
    }
    let found = if subset.owner_definition.is_empty() {
        let view = front.view();
        let records = Some(view.head.range(keys)).filter(|records| records.len() <= MAX_KEYS)?;
        Found {
            identity: view.identity,
            revision: view.revision(),
            records: records.cloned().collect(),
        }
    } else {
        let owned = (front.backend).owned(&subset.owner_definition, &subset.owner, MAX_KEYS);
        let mut found = owned.await?;
        // Only these keys were authorized.
        found.records.retain(|record| keys.contains(&record.key));
        found
    };
    let bytes: usize = found.records.iter().map(|record| record.bytes()).sum();
    (bytes <= MAX_BYTES).then_some(found)
}
