//! Watches: an initial state if one was asked for, then every later change.

mod change;
mod follower;
mod lifecycle;
mod live;
mod output;
mod relist;
mod resume;

use std::sync::Arc;

use axum::body::Body;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use http::Response;
use tidemark_history::Revision;
use tidemark_kube::WatchStart;
use tidemark_kube::{EventType, Renderer, Status};
use tidemark_mirror::selection::{Selection, Unreadable, watch_topic};
use tidemark_mirror::source::{Age, State};
use tidemark_mirror::{Record, View};
use tidemark_replica::CheckedRevision;

use self::change::Change;
pub use self::change::concerns;
use self::follower::{Follower, Start};
use self::live::Watcher;
use self::output::Output;
use self::resume::resume;
use super::encoding::Piece;
use super::objects::{Framing, Objects, stored, unix_time};
use super::transfers::OpenTransfer;
use super::{Call, describe, encoding, prepare, response};

pub async fn watch(
    call: &Arc<Call>,
    start: WatchStart,
    bookmarks: bool,
) -> Result<Response<Body>, Status> {
    let outcome = match start {
        WatchStart::State {
            not_older_than,
            end_bookmark,
        } => Box::pin(with_state(call, not_older_than, end_bookmark, bookmarks)).await,
        WatchStart::Now => Box::pin(from_now(call, bookmarks)).await,
        WatchStart::After(revision) => resume(call, revision, bookmarks).await,
    };
    match outcome {
        // Clients act on these only as events: kube-rs retries an HTTP 410 for ever.
        Err(status) if matches!(status.code, 410 | 504) => {
            call.api.metrics.count_refusal(&status);
            let (renderer, mut event) = (call.read.renderer(), Vec::new());
            renderer.error(&mut event, &status);
            let mut response = response(content_type(&renderer), event);
            response.extensions_mut().insert(status);
            Ok(response)
        }
        outcome => outcome,
    }
}

/// A consistent state as ADDED events, and then the changes after it.
async fn with_state(
    call: &Arc<Call>,
    not_older_than: Revision,
    end_bookmark: bool,
    bookmarks: bool,
) -> Result<Response<Body>, Status> {
    relist::give_way_to_dials(call).await?;
    let latest = call.state_from(Age::Fresh, not_older_than).await?;
    let State { view, snapshot, .. } = call.resumable_state(latest).await;
    let (transfer, revision) = (open_transfer(call)?, snapshot.revision);
    let bad =
        Unreadable::find(&view, &snapshot, &call.read).map_err(|bad| call.unreadable(&bad))?;
    if let Some(record) = bad.selected {
        return Err(call.unreadable(&record));
    }
    let start = start_at(call, &view, revision);
    let cursor = call.cursor(&view, CheckedRevision::of_own(&snapshot))?;
    let selection = Selection::new(&view, snapshot, &call.read);
    drop(view);

    let (mut renderer, end) = (call.read.renderer(), end_bookmark.then_some(revision));
    let (state, is_gzipped) = match selection
        .if_tiny()
        .filter(|_| call.read.selector.is_narrow())
    {
        Some(records) => (tiny_state(&records, &mut renderer, end)?, false),
        // Boxed, because most of a fleet's states are tiny, and all would pay for its size.
        None => {
            let hold = call.source.hold_window(revision);
            let state = Box::pin(large_state(call, selection, &mut renderer, end));
            let (pieces, is_gzipped) = state.await?;
            (pieces.inspect(move |_| _ = &hold).boxed(), is_gzipped)
        }
    };
    let content_type = content_type(&renderer);
    let passed_over = bad.passed_over.filter(|_| call.may_name_others());
    let output = Output::new(call.clone(), renderer, is_gzipped);
    let follower = Follower::new(cursor, output, revision, start);
    let pieces = Watcher::new(Some(state), follower, bookmarks);
    let mut response = encoding::streamed(transfer, content_type, is_gzipped, pieces);
    describe(&mut response, revision, passed_over.as_deref());
    Ok(response)
}

/// A few objects as ADDED events, and a bookmark if they are to `end` with one.
fn tiny_state(
    records: &[Arc<Record>],
    renderer: &mut Renderer,
    end: Option<Revision>,
) -> Result<BoxStream<'static, Piece>, Status> {
    prepare::few(records, renderer)?;
    let lengths = records.iter().map(|record| record.value.len() + 128);
    let mut events = Vec::with_capacity(384 + lengths.sum::<usize>());
    (records.iter()).for_each(|record| Framing::Event.write(&mut events, renderer, record));
    if let Some(revision) = end {
        renderer.initial_events_end(&mut events, revision);
    }
    Ok(stream::iter([Piece::Live(events)]).boxed())
}

/// The same for any selection, once it has been admitted. Also says whether it is to be gzipped.
async fn large_state(
    call: &Call,
    selection: Selection,
    renderer: &mut Renderer,
    end: Option<Revision>,
) -> Result<(BoxStream<'static, Piece>, bool), Status> {
    let mut objects = Objects::admit(call, selection, usize::MAX, Framing::Event).await?;
    objects.prepare(call, renderer).await?;
    let (mut head, mut tail) = (Vec::new(), Vec::new());
    // The first event of a table names the columns, so the live renderer must be the one to write it.
    if call.read.format.is_table()
        && let Some(first) = objects.selection.take_one().await
    {
        let first = stored(&first, first.mod_revision);
        renderer.event(&mut head, EventType::Added, first, unix_time())?;
    }
    if let Some(revision) = end {
        renderer.initial_events_end(&mut tail, revision);
    }
    let is_gzipped = objects.is_gzipped;
    let state = objects.pieces(call, renderer.clone(), head, tail);
    Ok((state.boxed(), is_gzipped))
}

async fn from_now(call: &Arc<Call>, bookmarks: bool) -> Result<Response<Body>, Status> {
    let view = call.ask(call.source.changes(&call.read, None)).await?;
    let start = start_at(call, &view, view.revision());
    changes_after(
        call,
        &view,
        CheckedRevision::of_own(&view.head),
        start,
        None,
        bookmarks,
    )
}

fn changes_after(
    call: &Arc<Call>,
    view: &View,
    after: CheckedRevision,
    start: Start,
    resumed_at: Option<Revision>,
    bookmarks: bool,
) -> Result<Response<Body>, Status> {
    let cursor = match start {
        Start::Unverified => call.cursor(view, after.before_its_events()),
        Start::Resumable | Start::Split => call.cursor(view, after),
    }?;
    let (transfer, revision) = (open_transfer(call)?, after.get());
    // A slice's past may come without a state, although the mirror has one.
    let latest = (!view.has_state).then(|| call.source.history().view());
    let state = latest.as_deref().filter(|it| it.has_state).unwrap_or(view);
    let bad =
        Unreadable::find(state, &state.head, &call.read).map_err(|bad| call.unreadable(&bad))?;
    let passed_over = bad.passed_over.filter(|_| call.may_name_others());
    let renderer = renderer_after(call, view, revision)?;
    let content_type = content_type(&renderer);
    // A watch of one node's objects or of one name never gets busy enough to be compressed.
    let is_gzipped = call.may_gzip && !call.read.selector.is_narrow();
    let output = Output::new(call.clone(), renderer, is_gzipped);
    let follower = Follower::new(cursor, output, revision, start).resuming_at(resumed_at);
    let mut response = encoding::streamed(
        transfer,
        content_type,
        is_gzipped,
        Watcher::new(None, follower, bookmarks),
    );
    describe(&mut response, revision, passed_over.as_deref());
    Ok(response)
}

/// A watch ends before a revision that cannot be written. So its resume begins in an encoding that
/// can write the next one. If there is none it fails, while a gateway can still pass it on.
fn renderer_after(call: &Call, view: &View, after: Revision) -> Result<Renderer, Status> {
    let (read, mut renderer) = (&call.read, call.read.renderer());
    let can_pass_on = call.source.abilities().has_fallback;
    if can_pass_on || (read.takes_both_encodings && renderer.may_fail()) {
        let events = view.events_on(watch_topic(view, read, after), after, view.revision());
        let mut first = None;
        let changes = events
            .filter_map(|event| Change::of(read, event))
            .take_while(|change| *first.get_or_insert(change.revision) == change.revision);
        let records = changes.map(|change| match change.is_readable() {
            true => Ok(change.record.clone()),
            false => Err(call.unreadable(change.record)),
        });
        prepare::few(&records.collect::<Result<Vec<_>, _>>()?, &mut renderer)?;
    }
    Ok(renderer)
}

fn content_type(renderer: &Renderer) -> &'static str {
    renderer.format().encoding.watch_content_type()
}

fn open_transfer(call: &Call) -> Result<OpenTransfer, Status> {
    let seat = call.admit_watch()?;
    Ok(OpenTransfer::new(&call.api, &call.transfer).holding(Some(seat)))
}

/// How a watch starts at a revision that the cache chose for it.
fn start_at(call: &Call, view: &View, revision: Revision) -> Start {
    match call.is_resume_point(view, revision) {
        true => Start::Resumable,
        false => Start::Split,
    }
}
