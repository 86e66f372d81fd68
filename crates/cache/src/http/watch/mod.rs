//! Watches: an initial state if one was asked for, then every later change.

mod live;
mod output;
mod referral;

use std::sync::Arc;

use axum::body::Body;
use futures::StreamExt;
use http::Response;
use tidemark_history::Revision;
use tidemark_kube::{EventType, Format, Status, WatchStart};
use tidemark_mirror::selection::{Selection, Unreadable, watch_topic};
use tidemark_mirror::{Need, View};

use self::live::Watcher;
use self::output::Output;
use super::objects::{Framing, Objects, stored, unix_time};
use super::{Call, LongLived, describe, encoding, json};
use crate::outflow::Registered;

pub async fn watch(
    call: Call,
    start: WatchStart,
    bookmarks: bool,
) -> Result<Response<Body>, Status> {
    let cache = call.cache.clone();
    if let WatchStart::After(revision) = start
        && let Some(pause) = cache.referral(Revision(revision))
    {
        return Ok(referral::send_off(call, Revision(revision), bookmarks, pause).await);
    }
    match begin(call, start, bookmarks).await {
        // Clients act on these only as events: kube-rs retries an HTTP 410 for ever.
        Err(status) if matches!(status.code, 410 | 504) => {
            cache.count_refusal(&status);
            let mut event = Vec::new();
            status.event(&mut event);
            Ok(json(event))
        }
        outcome => outcome,
    }
}

async fn begin(call: Call, start: WatchStart, bookmarks: bool) -> Result<Response<Body>, Status> {
    let objects = Need::ObjectsOf(&call.read);
    let (view, after) = match start {
        WatchStart::State { not_older_than, .. } => (
            call.view_from(
                call.fresh_view(objects).await?,
                Revision(not_older_than),
                objects,
            )
            .await?,
            None,
        ),
        WatchStart::Now => (call.fresh_view(Need::Changes).await?, None),
        WatchStart::After(revision) => (
            resume(&call, Revision(revision)).await?,
            Some(Revision(revision)),
        ),
    };
    if !call.cache.outflows.has_room_for_watch(call.outflow.client) {
        return Err(
            call.retry_later("too many watches are open; the limit is set by --max-watches")
        );
    }
    let outflow = Registered::new(&call.cache, call.outflow.clone());
    let (identity, revision) = (view.identity, view.revision());
    let bad =
        Unreadable::find(&view, &view.head, &call.read).map_err(|bad| call.unreadable(&bad))?;
    let after = after.unwrap_or(revision);
    let topic = watch_topic(&view, &call.read, after);
    let cursor = call.cache.mirror.history().watch(identity, topic, after);
    let passed_over = bad.passed_over.filter(|_| call.may_name_others);
    let mut renderer = call.read.renderer();
    let mut response = if let WatchStart::State { end_bookmark, .. } = start {
        if let Some(record) = bad.selected {
            return Err(call.unreadable(&record));
        }
        let selection = Selection::new(&view, view.head.clone(), &call.read);
        drop(view);
        let mut objects = Objects::admit(&call, selection, usize::MAX).await?;
        // The first event of a table names the columns, so the live renderer must be the one to
        // write it.
        let (mut head, mut tail) = (Vec::new(), Vec::new());
        if let Format::Table(_) = call.read.format
            && let Some(first) = objects.selection.take_one().await
        {
            renderer.event(
                &mut head,
                EventType::Added,
                stored(&first, first.mod_revision),
                unix_time(),
            )?;
        }
        if end_bookmark {
            renderer.initial_events_end(&mut tail, revision.0);
        }
        let is_gzipped = objects.is_gzipped;
        // Boxed, so that its memory is freed for the long life of the watch.
        let state = objects
            .pieces(&call, renderer.clone(), Framing::Event, head, tail)
            .boxed();
        let output = Output::new(call, renderer, is_gzipped);
        let changes = Watcher::new(cursor, output, bookmarks).after(Some(state));
        encoding::streamed(outflow, is_gzipped, changes)
    } else {
        let output = Output::new(call, renderer, false);
        let changes = Watcher::new(cursor, output, bookmarks).after(None);
        encoding::streamed(outflow, false, changes)
    };
    describe(&mut response, after, passed_over.as_deref());
    response.extensions_mut().insert(LongLived);
    Ok(response)
}

/// A view from which the changes after `revision` can be followed.
async fn resume(call: &Call, revision: Revision) -> Result<Arc<View>, Status> {
    let view = call.any_view(Need::Changes).await?;
    if call.cache.mirror.is_cut_off() {
        call.outflow.connection.close_gracefully();
        return Err(call.retry_later(crate::Unproven::Stale));
    }
    // First, because the history may be replaced while this waits.
    let mut view = call.view_back_to(view, revision).await?;
    // Other caches may have followed a replaced history further than this one did.
    if view.revision() < revision && call.cache.mirror.replacements() > 0 {
        view = call.fresh_view(Need::Changes).await?;
        if view.revision() < revision {
            return Err(Status::expired(format!(
                "too old resource version: {revision} is from a replaced history"
            )));
        }
    }
    call.cache.rebalancer.lock().note_resume();
    Ok(view)
}
