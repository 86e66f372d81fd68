//! Watches: an initial state if one was asked for, then every later change.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use futures::{FutureExt, Stream, StreamExt};
use http::Response;
use tidemark_history::{Cursor, Flow, Revision};
use tidemark_kube::{Decoded, EventType, Format, Renderer, Status, WatchStart};
use tokio::time::{Instant, sleep, sleep_until};

use super::encoding::{self, Piece};
use super::objects::{CHUNK_BYTES, Framing, Objects, stored, unix_time};
use super::{Call, Open, describe, json};
use crate::Cache;
use crate::index::{Event, Index, Record, View};
use crate::outflow::Registered;
use crate::selection::{SCAN_STEP, Selection, Unreadable, matches, watch_topic};

/// A resume costs a restarted cache the events since the client's last bookmark, so they are frequent.
const BOOKMARK_INTERVAL: Duration = Duration::from_secs(4);
/// kube-apiserver's, for a client that names no timeout and may not expect to resume.
const DEFAULT_LIFETIME: Duration = Duration::from_secs(60 * 60);
/// client-go lists again after a watch that ends within a second and brought nothing.
const MIN_SILENT_LIFETIME: Duration = Duration::from_millis(1200);
/// After a write, a watcher rests this long for each one that shares its topic. That bounds a
/// topic's writes at 250,000 a second, and what arrives meanwhile goes out together.
const REST_PER_WATCHER: Duration = Duration::from_micros(4);
const MIN_REST: Duration = Duration::from_millis(1);

pub async fn watch(
    call: Call,
    start: WatchStart,
    bookmarks: bool,
) -> Result<Response<Body>, Status> {
    let cache = call.cache.clone();
    if let WatchStart::After(revision) = start
        && let Some(pause) = cache
            .referral(Revision(revision))
            .or_else(|| referral_while_starting(&cache, Revision(revision), bookmarks))
    {
        return Ok(refer(call, Revision(revision), bookmarks, pause).await);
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

/// A client that takes no bookmarks cannot be sent off in less time than a refill takes.
fn referral_while_starting(cache: &Cache, after: Revision, bookmarks: bool) -> Option<Duration> {
    let is_starting = cache.metrics.refills.get() == 0;
    (is_starting && bookmarks && after <= cache.upstream.borrow().revision)
        .then(|| cache.evacuation.pause_while_starting())?
}

/// Ends a watch before it began, and closes its connection. After a 429 client-go would back off
/// for seconds; after this it asks again at once.
async fn refer(call: Call, after: Revision, bookmarks: bool, pause: Duration) -> Response<Body> {
    let mut body = Vec::new();
    if bookmarks {
        call.read.renderer().bookmark(&mut body, after.0);
        sleep(pause).await;
    } else {
        sleep(MIN_SILENT_LIFETIME).await;
    }
    call.outflow.connection.close_gracefully();
    let mut response = json(body);
    describe(&mut response, after, None);
    response
}

async fn begin(call: Call, start: WatchStart, bookmarks: bool) -> Result<Response<Body>, Status> {
    let (view, after) = match start {
        WatchStart::State { not_older_than, .. } => (
            call.view_from(call.fresh_view().await?, Revision(not_older_than))
                .await?,
            None,
        ),
        WatchStart::Now => (call.fresh_view().await?, None),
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
    let cursor = call.cache.history.watch(
        identity,
        watch_topic(&view, &call.read),
        after.unwrap_or(revision),
    );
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
        let changes = Watcher::new(call, cursor, renderer, bookmarks).after(Some(state));
        encoding::streamed(outflow, is_gzipped, changes)
    } else {
        encoding::streamed(
            outflow,
            false,
            Watcher::new(call, cursor, renderer, bookmarks).after(None),
        )
    };
    describe(
        &mut response,
        after.unwrap_or(revision),
        passed_over.as_deref(),
    );
    response.extensions_mut().insert(Open);
    Ok(response)
}

/// A view from which the changes after `revision` can be followed.
async fn resume(call: &Call, revision: Revision) -> Result<Arc<View>, Status> {
    let mut view = call.any_view().await?;
    if call.cache.is_cut_off() {
        call.outflow.connection.close_gracefully();
        return Err(call.retry_later(crate::Unproven::Stale));
    }
    if view.revision() < revision && revision <= call.cache.reach.borrow().replaced_head {
        view = call.fresh_view().await?;
        if view.revision() < revision {
            return Err(Status::expired(format!(
                "too old resource version: {revision} is from a replaced history"
            )));
        }
    }
    let view = call.view_back_to(view, revision).await?;
    call.cache.rebalancer.lock().note_resume();
    Ok(view)
}

/// The live part of a watch.
struct Watcher {
    cursor: Cursor<Index>,
    output: Output,
    bookmarks: bool,
    /// The rest of a revision that is too large to render at once. The cursor is past it already.
    unsent: VecDeque<Event>,
}

/// What an event means to one watcher.
struct Change<'a> {
    kind: EventType,
    record: &'a Record,
    revision: Revision,
}

struct Output {
    call: Call,
    renderer: Renderer,
    bytes: Vec<u8>,
    /// The revision of the last event, and whether the client was sent several of that revision.
    last: (Revision, bool),
}

impl Watcher {
    fn new(call: Call, cursor: Cursor<Index>, renderer: Renderer, bookmarks: bool) -> Self {
        let output = Output {
            call,
            renderer,
            bytes: Vec::new(),
            last: (Revision(0), false),
        };
        Self {
            cursor,
            output,
            bookmarks,
            unsent: VecDeque::new(),
        }
    }

    /// The whole stream: `state`, then changes until the watch ends.
    fn after(
        mut self,
        state: Option<futures::stream::BoxStream<'static, Piece>>,
    ) -> impl Stream<Item = Piece> + Send {
        let (cache, connection) = (
            self.output.call.cache.clone(),
            self.output.call.outflow.connection.clone(),
        );
        let began = Instant::now();
        let share_of_round = cache.jitter(Duration::from_millis(500)..Duration::from_secs(1));
        let longest = if self.bookmarks {
            cache.settings.rebalance_period
        } else {
            DEFAULT_LIFETIME
        };
        let lifetime = self
            .output
            .call
            .read
            .timeout
            .filter(|asked| !self.bookmarks || *asked < longest);
        let lifetime = lifetime.unwrap_or_else(|| cache.jitter(longest / 2..longest));
        let interval = BOOKMARK_INTERVAL
            .min(cache.settings.window_age / 4)
            .max(MIN_REST);
        async_stream::stream! {
            let mut has_sent = false;
            if let Some(state) = state {
                for await piece in state {
                    has_sent |= !piece.is_empty();
                    yield piece;
                }
            }
            let ends = began + lifetime;
            let mut leaves = ends;
            let mut closing = pin!(connection.closing().fuse());
            let mut timer = pin!(sleep_until(ends.min(Instant::now() + cache.jitter(interval / 2..interval))));
            let (mut is_ending, mut owes_bookmark, mut is_moving) = (false, false, false);
            loop {
                let mut rendered = self.render(owes_bookmark);
                // It was too slow to leave before the window went.
                if rendered.as_ref().is_err_and(|status| status.code == 410)
                    && cache.evacuation.began_since(self.output.call.arrived)
                {
                    self.bookmark();
                    (rendered, is_ending, is_moving) = (Ok(true), true, true);
                }
                if let Err(status) = &rendered {
                    cache.count_refusal(status);
                    status.event(&mut self.output.bytes);
                }
                let is_writing = !self.output.bytes.is_empty();
                if is_writing {
                    has_sent = true;
                    yield Piece::Live(std::mem::take(&mut self.output.bytes));
                }
                let Ok(is_caught_up) = rendered else { return };
                // No bookmark and no close falls inside a revision.
                if !self.unsent.is_empty() {
                    tokio::task::yield_now().await;
                    continue;
                }
                if is_ending {
                    break;
                }
                let rest = REST_PER_WATCHER * self.cursor.audience() as u32;
                if !is_caught_up {
                    tokio::task::yield_now().await;
                } else if rest >= MIN_REST && (is_writing || !owes_bookmark) {
                    sleep(rest).await;
                }
                (is_ending, owes_bookmark) = tokio::select! {
                    biased;
                    () = &mut closing => {
                        let is_urgent = cache.evacuation.began_since(self.output.call.arrived);
                        let drain_time = cache.rebalancer.lock().drain_time();
                        leaves = ends.min(Instant::now() + cache.jitter(Duration::ZERO..drain_time));
                        timer.as_mut().reset(leaves);
                        (is_urgent, is_urgent)
                    }
                    () = &mut timer => {
                        let now = Instant::now();
                        timer.as_mut().reset(leaves.min(now + interval));
                        let round = cache.rebalancer.lock().round().filter(|_| self.bookmarks);
                        is_moving = cache.is_cut_off()
                            || round.is_some_and(|round| now - began >= round.mul_f64(share_of_round.as_secs_f64()));
                        (now >= leaves || is_moving, true)
                    }
                    () = self.cursor.ready() => (false, false),
                };
            }
            if !has_sent {
                sleep_until(ends.min(began + MIN_SILENT_LIFETIME)).await;
            }
            // A client would otherwise send its next watch down the same connection, to this cache.
            if began.elapsed() >= longest / 2 || is_moving {
                connection.close_gracefully();
            }
        }
    }

    /// Renders about a chunk of changes. Returns whether that was all of them.
    fn render(&mut self, owes_bookmark: bool) -> Result<bool, Status> {
        let Self {
            cursor,
            output,
            unsent,
            ..
        } = self;
        let mut is_caught_up = false;
        let mut head = cursor.position();
        if unsent.is_empty() {
            let (mut failure, mut visited) = (None, 0);
            let (mut revision, mut revision_start) = (Revision(0), 0);
            let read = cursor.read(|event| {
                visited += 1;
                if event.revision != revision {
                    (revision, revision_start) = (event.revision, output.bytes.len());
                }
                match output.change(event) {
                    Ok(None) => {}
                    Ok(Some(_)) if output.is_full() => unsent.push_back(event.clone()),
                    Ok(Some(change)) => output.write(&change),
                    Err(status) => _ = failure.get_or_insert(status),
                }
                if output.is_full() || failure.is_some() || visited >= SCAN_STEP {
                    Flow::Enough
                } else {
                    Flow::More
                }
            });
            head = read.map_err(|too_old| Status::too_old(cursor.position().0, too_old.floor.0))?;
            if let Some(status) = failure {
                // A client resumes after its last event, so a revision goes whole or not at all.
                output.bytes.truncate(revision_start);
                return Err(status);
            }
            is_caught_up = cursor.position() >= head;
        }
        while let Some(event) = unsent.pop_front_if(|_| !output.is_full()) {
            output.write(&output.change(&event)?.expect("it was kept for its change"));
        }
        // After a revision of several events, a bookmark tells the client that it has them all.
        if unsent.is_empty() && (owes_bookmark || output.last.1) && cursor.position() <= head {
            self.bookmark();
        }
        Ok(is_caught_up)
    }

    fn bookmark(&mut self) {
        let output = &mut self.output;
        if self.bookmarks {
            let position = self.cursor.position();
            output.renderer.bookmark(&mut output.bytes, position.0);
        }
        output.last.1 = false;
    }
}

impl Output {
    fn is_full(&self) -> bool {
        self.bytes.len() >= CHUNK_BYTES
    }

    fn selects(&self, record: &Record) -> bool {
        let read = &self.call.read;
        let is_foreign = matches!(record.note, Some(Decoded::Foreign(_)));
        let is_in_reach = match is_foreign {
            true => record.key.starts_with(read.collection().prefix.as_bytes()),
            false => read.keys.contains(&record.key),
        };
        is_in_reach && matches(&read.selector, record)
    }

    /// What an event means to this watcher, which may be nothing.
    fn change<'a>(&self, event: &'a Event) -> Result<Option<Change<'a>>, Status> {
        let is_readable = |record: &Record| matches!(record.note, Some(Decoded::Object(_)));
        let held = event
            .previous
            .as_ref()
            .filter(|previous| self.selects(previous));
        let (kind, record) = match (held, event.current()) {
            (None, Some(current)) if self.selects(current) => (EventType::Added, current),
            (None, _) => return Ok(None),
            // An object that turns unreadable has not left the selector.
            (Some(_), Some(current)) if self.selects(current) || !is_readable(current) => {
                (EventType::Modified, current)
            }
            (Some(previous), _) => (EventType::Deleted, previous),
        };
        if !is_readable(record) {
            return Err(self.call.unreadable(record));
        }
        Ok(Some(Change {
            kind,
            record,
            revision: event.revision,
        }))
    }

    fn write(&mut self, change: &Change) {
        self.bytes.reserve(change.record.value.len() + 256);
        let object = stored(change.record, change.revision);
        self.renderer
            .event(&mut self.bytes, change.kind, object, unix_time())
            .expect("a change is readable");
        self.last = (change.revision, self.last.0 == change.revision);
    }
}
