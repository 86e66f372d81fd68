//! Gets and lists: answers from one snapshot.

use std::sync::Arc;

use axum::body::Body;
use futures::StreamExt;
use http::Response;
use tidemark_history::HistoryId;
use tidemark_kube::{Continue, Decoded, Freshness, ListMeta, Status, Subresource};
use tidemark_mirror::Record;
use tidemark_mirror::selection::{SCAN_STEP, Selection, Unreadable};
use tidemark_mirror::source::State;

use super::objects::{self, CHUNK_BYTES, Framing, Objects, stored, unix_time};
use super::rights::{Rights, not_its_own};
use super::{Call, describe, encoding, prepare, response};
use crate::http::transfers::OpenTransfer;

pub async fn get(call: &Call, freshness: Freshness) -> Result<Response<Body>, Status> {
    let State { view, snapshot, .. } = call.state(freshness).await?;
    let (collection, key) = (call.read.collection(), &call.read.keys.start);
    let found = snapshot.get(key);
    if let Rights::ObjectOf(caller) = &call.rights
        && let Some(node) = caller.node()
        && !found
            .and_then(|record| record.note.as_ref())
            .is_some_and(|object| object.is_owned_by(collection, key, node))
    {
        return Err(not_its_own(caller, collection));
    }
    Unreadable::rule_out_foreign(&view, &snapshot, &call.read)
        .map_err(|bad| call.unreadable(&bad))?;
    if let Some(bad) = found.filter(|it| matches!(it.note, Some(Decoded::Malformed(_)))) {
        return Err(call.unreadable(bad));
    }
    let (found, revision) = (found.cloned(), snapshot.revision);
    drop((view, snapshot));
    let mut renderer = call.read.renderer();
    // A Scale converts even if its workload does not.
    let is_scale = call.read.subresource == Some(Subresource::Scale);
    if !is_scale {
        prepare::few(found.as_slice(), &mut renderer)?;
    }
    let encoding = renderer.format().encoding;
    let mut response = match &found {
        Some(record) if is_scale => Box::pin(scale(call, record.clone())).await?,
        Some(record) if record.value.len() > CHUNK_BYTES => {
            // Boxed, because few gets come here and all would pay for its size.
            let pieces = Box::pin(objects::large_object(call, renderer, record)).await?;
            let transfer = OpenTransfer::new(&call.api, &call.transfer);
            encoding::streamed(transfer, encoding.content_type(), false, Box::pin(pieces))
        }
        Some(record) => {
            let mut body = Vec::with_capacity(record.value.len() + 128);
            renderer.object(&mut body, stored(record, record.mod_revision), unix_time())?;
            response(encoding.content_type(), body)
        }
        None => call.api.refuse(
            &Status::not_found(collection, key),
            call.read.error_encoding,
        ),
    };
    describe(&mut response, revision, None);
    Ok(response)
}

/// It parses the whole object, so it leaves the threads that deliver events.
async fn scale(call: &Call, record: Arc<Record>) -> Result<Response<Body>, Status> {
    let read = call.read.clone();
    let showing = move || read.scale((&record.value.read(), record.mod_revision));
    let (body, encoding) = call.api.on_other_cores(&call.transfer, showing).await?;
    Ok(response(encoding.content_type(), body))
}

/// `continued` is the history that the first page came from, if this is a later one.
pub async fn list(
    call: &Call,
    freshness: Freshness,
    limit: Option<u64>,
    continued: Option<HistoryId>,
) -> Result<Response<Body>, Status> {
    let State { view, snapshot, .. } = match freshness {
        Freshness::Exact(revision) => call.exact_state(revision, continued).await?,
        _ => call.state(freshness).await?,
    };
    let (identity, revision) = (view.identity, snapshot.revision);
    let bad =
        Unreadable::find(&view, &snapshot, &call.read).map_err(|bad| call.unreadable(&bad))?;
    let selection = Selection::new(&view, snapshot, &call.read);
    drop(view);

    let limit = limit.map_or(usize::MAX, |limit| limit as usize);
    let meta = ListMeta {
        revision,
        shard_selector: call.read.shard_info(),
        ..ListMeta::default()
    };
    let tiny = selection.if_tiny();
    let mut response = match tiny.filter(|all| all.len() <= limit && bad.selected.is_none()) {
        Some(records) => at_once(call, meta, &records)?,
        None => {
            in_turn(
                call,
                identity,
                meta,
                selection,
                limit,
                continued.is_some(),
                bad.selected,
            )
            .await?
        }
    };
    describe(
        &mut response,
        revision,
        bad.passed_over
            .as_deref()
            .filter(|_| call.may_name_others()),
    );
    Ok(response)
}

/// Like a get, a tiny list costs less to answer than to admit and keep track of.
fn at_once(
    call: &Call,
    mut meta: ListMeta,
    records: &[Arc<Record>],
) -> Result<Response<Body>, Status> {
    let lengths = records.iter().map(|record| record.value.len() + 64);
    let mut body = Vec::with_capacity(256 + lengths.sum::<usize>());
    let mut renderer = call.read.renderer();
    meta.item_bytes = prepare::few(records, &mut renderer)?;
    if let [first, rest @ ..] = records {
        renderer.list_head(&mut body, &meta);
        Framing::FirstItem.write(&mut body, &mut renderer, first);
        (rest.iter()).for_each(|record| Framing::Item.write(&mut body, &mut renderer, record));
        body.extend_from_slice(renderer.list_tail());
    } else {
        renderer.empty_list(&mut body, &meta);
    }
    call.api.metrics.tallies.count_sent(body.len());
    Ok(response(renderer.format().encoding.content_type(), body))
}

/// Waits for admission, then streams one page, unless that would hold the `unreadable` record.
async fn in_turn(
    call: &Call,
    identity: HistoryId,
    mut meta: ListMeta,
    selection: Selection,
    limit: usize,
    is_later_page: bool,
    unreadable: Option<Arc<Record>>,
) -> Result<Response<Body>, Status> {
    // Already while it waits, since its snapshot counts against the allowance.
    let transfer = OpenTransfer::new(&call.api, &call.transfer);
    let hold = call.source.hold_window(meta.revision);
    let mut objects = Objects::admit(call, selection, limit, Framing::Item).await?;
    let page_end = end_page(&mut objects.selection, limit).await;
    if let Some(PageEnd { last, rest }) = &page_end {
        meta.next = Some(Continue::after(identity, meta.revision, &last.key));
        meta.remaining = rest.remaining().map(|remaining| remaining as u64);
    }
    if let Some(record) =
        unreadable.filter(|bad| page_end.as_ref().is_none_or(|end| bad.key <= end.last.key))
    {
        return Err(call.unreadable(&record));
    }

    let mut renderer = call.read.renderer();
    if renderer.marks_empty_list() && objects.selection.clone().take_one().await.is_none() {
        return at_once(call, meta, &[]);
    }
    meta.item_bytes = objects.prepare(call, &mut renderer).await?;
    // A client that has come back for one page will come back for the next.
    if let Some(end) = page_end.filter(|_| is_later_page) {
        prepare::ahead(call, &end.rest, limit, &renderer);
    }
    let content_type = renderer.format().encoding.content_type();
    let mut head = Vec::new();
    renderer.list_head(&mut head, &meta);
    let is_gzipped = objects.is_gzipped;
    let tail = renderer.list_tail().to_vec();
    let pieces = objects.pieces(call, renderer, head, tail);
    Ok(encoding::streamed(
        transfer,
        content_type,
        is_gzipped,
        Box::pin(pieces.inspect(move |_| _ = &hold)),
    ))
}

/// Where a page ends that is not the last.
struct PageEnd {
    last: Arc<Record>,
    rest: Selection,
}

/// Cuts `selection` down to `limit` matches. Returns `None` if that leaves none out.
async fn end_page(selection: &mut Selection, limit: usize) -> Option<PageEnd> {
    if selection.candidates() <= limit {
        return None;
    }
    let mut ahead = selection.clone();
    let mut taken = 0;
    let mut last = None;
    while last.is_none() && !ahead.is_exhausted() {
        if ahead.candidates() < selection.candidates() {
            tidemark_net::threads::end_step().await;
        }
        ahead.advance(SCAN_STEP, |record| {
            taken += 1;
            last = (taken == limit).then(|| record.clone());
            last.is_none()
        });
    }
    selection.end_at(&ahead);
    let rest = ahead.clone();
    ahead.take_one().await?;
    Some(PageEnd { last: last?, rest })
}
