//! Fetches the subsets that clients wait for while the mirror fills.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures::future::select_all;
use tidemark_history::{KeyRange, Revision};
use tidemark_net::threads;
use tidemark_proto::tidemark::v1::{self as pb, SelectRequest};

use super::source::Source;
use crate::Mirror;
use crate::barrier::Probed;
use crate::change::paired;
use crate::index::{Event, Index, Record, Snapshot};
use crate::own_past::SubsetEvents;
use crate::subset::{Delivery, Fetched, Subset, Waiters};

/// Each has one call under way, which bounds what a mirror's clients can cost the store.
const STREAMS: usize = 9;
const SUBSETS_PER_CALL: usize = 64;

/// Runs until it is dropped.
pub async fn fetch_subsets(mirror: &Arc<Mirror>, start: Probed) -> Infallible {
    let streams = mirror.members.rotation().take(STREAMS).map(|member| {
        let source = Source::new(mirror, start, member);
        // Threads of their own keep these ahead of the thousands of tasks that wait for them.
        Box::pin(threads::run_alone(keep_fetching(source)))
    });
    select_all(streams).await.0
}

async fn keep_fetching(mut source: Source) -> Infallible {
    loop {
        let mut batch = source.mirror.demand.take(SUBSETS_PER_CALL).await;
        while let Err(failure) = fetch(&mut source, &mut batch).await {
            source.move_on("fetch clients' objects", &failure).await;
        }
    }
}

/// Takes each subset out of `batch` as it delivers it.
async fn fetch(source: &mut Source, batch: &mut VecDeque<(Subset, Waiters)>) -> anyhow::Result<()> {
    // The window holds every event from here on, which will bring a subset up to date.
    let view = source.mirror.history.view();
    let (min_revision, index) = (view.revision(), view.indexes.clone());
    // The window has a state's index only once the mirror is filled, and nobody waits for this then.
    if view.is_whole {
        return Ok(());
    }
    drop(view);
    let request = SelectRequest {
        subsets: Vec::from_iter(
            batch
                .iter()
                .map(|(subset, _)| describe(subset, min_revision)),
        ),
        min_revision: min_revision.0,
    };
    let call = source.call(|mut client| async move { client.select(request).await });
    let Some(mut blocks) = call.await? else {
        return Ok(());
    };
    let is_backlog = batch.len() > 1;
    while let Some((subset, _)) = batch.front() {
        let block = source.patience.wait(blocks.message()).await?;
        let block = block.context("it left a subset out")?;
        if block.declined {
            batch.pop_front();
            continue;
        }
        let records = source.read_block(&block, &index.catalog)?;
        let (keys, era) = (
            KeyRange::from_etcd(&subset.key, &subset.range_end),
            source.start.era,
        );
        ensure!(
            records.iter().all(|record| keys.contains(&record.key)),
            "it sent other keys"
        );
        let delivery = match subset.events_after {
            None => Delivery::Objects(Fetched {
                era,
                catalog: index.catalog.clone(),
                objects: objects(records, Revision(block.revision), min_revision)?,
            }),
            Some(after) => Delivery::Events(SubsetEvents {
                era,
                events: events(&index, records, after, min_revision)?,
                index: index.clone(),
                through: min_revision,
            }),
        };
        let (_, waiters) = batch.pop_front().expect("it was just seen");
        for waiter in waiters {
            _ = waiter.send(delivery.clone());
        }
        source.mirror.metrics.subsets.inc();
        if is_backlog {
            source.mirror.note_backlog();
        }
    }
    // Reading to the end closes the stream without a reset, of which a server tolerates only so many.
    _ = source.patience.wait(blocks.message()).await;
    Ok(())
}

fn describe(subset: &Subset, through: Revision) -> pb::Subset {
    let owner = subset.owner.clone();
    let (owner_definition, owner) = owner.map(|it| (it.definition, it.name)).unwrap_or_default();
    let (after, through) = subset
        .events_after
        .map(|after| (after.0, through.0))
        .unwrap_or_default();
    pb::Subset {
        key: subset.key.clone(),
        range_end: subset.range_end.clone(),
        owner_definition,
        owner,
        after,
        through,
    }
}

fn objects(
    records: Vec<Arc<Record>>,
    revision: Revision,
    lowest: Revision,
) -> anyhow::Result<Snapshot> {
    ensure!(revision >= lowest, "it is still at revision {revision}");
    ensure!(
        records.is_sorted_by(|a, b| a.key < b.key),
        "it sent keys out of order"
    );
    Ok(Snapshot::from_sorted(revision, records))
}

/// Each event is paired with the version that was sent for it. A key may have changed between two of
/// them while it belonged to another owner, so the earlier event's version would not do.
fn events(
    index: &Index,
    versions: Vec<Arc<Record>>,
    after: Revision,
    through: Revision,
) -> anyhow::Result<Vec<Event>> {
    let changes = paired(versions, after + 1, through)?.into_iter();
    Ok(Vec::from_iter(
        changes.map(|it| Event::new(index, it.record, it.previous)),
    ))
}
