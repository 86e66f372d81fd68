//! The probe that tells a cache, in one round trip, both the store's revision and how much of the
//! way there it need not wait for.

use std::sync::atomic::Ordering::Relaxed;

use tidemark_history::{Indexes, KeyRange, Revision, View};
use tidemark_kv::{StoreKind, validate};
use tidemark_proto::tidemark::v1::{ProbeRequest, ProbeResponse};
use tonic::{Code, Status};

use crate::backend::Backend;
use crate::call::Call;
use crate::front::Front;
use crate::grpc::Reply;

/// About 0.1 ms. A cache that is further behind asks its watch for progress.
const MAX_SEARCHED_EVENTS: usize = 2048;

pub async fn probe<B: Backend>(mut call: Call<B>) -> Reply {
    let request: ProbeRequest = call.request().await?;
    validate::key(&request.key)?;
    let keys = KeyRange::from_etcd(&request.key, &request.range_end);
    call.check_secrets(&keys)?;
    let answer = match call.front.upstream_for(&keys) {
        _ if request.is_greeting => ProbeResponse {
            is_cache: call.front.is_cache(),
            header: call.front.header(call.front.view().identity, Revision(0)),
            has_same_prefix: call.front.is_cache() && call.front.backend.keys() == keys,
            has_right_prefix: call.front.backend.has_right_prefix(),
            era: call.front.backend.era(),
            run_id: call.front.backend.run_id(),
            is_sick: call.front.backend.is_sick(),
            edge_number: (request.is_new_edge).then(|| call.front.new_edges.fetch_add(1, Relaxed)),
            ..ProbeResponse::default()
        },
        None => own_answer(&call.front, &request, Some(&keys)).await?,
        // The caller has to learn of this cache's histories, so the answer is still its own. Upstream
        // only adds since when the keys have been quiet.
        Some(upstream) => {
            let mut answer = own_answer(&call.front, &request, None).await?;
            let asking = call.ask_upstream(&*upstream, call.method.path, request);
            match asking.await {
                Ok(ProbeResponse {
                    header: Some(theirs),
                    quiet_after,
                    ..
                }) if answer.header.is_some_and(|own| {
                    own.cluster_id == theirs.cluster_id && own.revision <= theirs.revision
                }) =>
                {
                    answer.quiet_after = answer.quiet_after.min(quiet_after);
                }
                Err(failure) if failure.code() != Code::Unimplemented => return Err(failure),
                _ => {}
            }
            answer
        }
    };
    call.reply(answer).await
}

/// `held` is the request's range, if this server holds those keys.
async fn own_answer<B: Backend>(
    front: &Front<B>,
    request: &ProbeRequest,
    held: Option<&KeyRange>,
) -> Result<ProbeResponse, Status> {
    // Only the window is read, so a cache that is starting can answer.
    front.backend.barrier_for_watches().await?;
    let view = front.view();
    let quiet = held.map(|keys| quiet_after(&view, keys, Revision(request.known)));
    let timelines = front.backend.timelines(view.identity);
    let predecessors = front.backend.predecessors();
    Ok(ProbeResponse {
        header: front.header(view.identity, view.revision()),
        quiet_after: quiet.unwrap_or(view.revision()).0,
        skipped_revision: front.backend.skipped_revision(&view).map_or(0, |it| it.0),
        names_history: front.backend.store_kind() == StoreKind::Tidemark,
        era: front.backend.era(),
        run_id: front.backend.run_id(),
        has_timelines: timelines.is_some(),
        timelines: timelines.map_or(Vec::new(), |it| it.since(request.timeline)),
        predecessors: predecessors.keys().copied().collect(),
        discarded_in: predecessors
            .into_iter()
            .filter(|(_, round)| *round > 0)
            .collect(),
        is_cache: front.is_cache(),
        has_same_prefix: false,
        has_right_prefix: false,
        is_sick: front.backend.is_sick(),
        edge_number: None,
    })
}

/// A revision after which `keys` did not change. It reads events, since a deletion leaves no trace
/// in the state, and vouches for nothing from before the window.
fn quiet_after<I: Indexes>(view: &View<I>, keys: &KeyRange, known: Revision) -> Revision {
    let from = known.clamp(view.floor, view.revision());
    let newest_first = view.events(from, view.revision()).rev();
    newest_first
        .enumerate()
        .find(|(searched, event)| {
            *searched == MAX_SEARCHED_EVENTS || keys.contains(&event.record.key)
        })
        .map_or(from, |(_, event)| event.revision)
}
