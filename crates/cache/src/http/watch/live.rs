//! A watch under way: when it writes, when it bookmarks, and when it ends.

use std::pin::pin;
use std::time::Duration;

use futures::{FutureExt, Stream};
use tidemark_history::{Cursor, Flow, Revision};
use tidemark_kube::Status;
use tidemark_mirror::Index;
use tidemark_mirror::selection::SCAN_STEP;
use tokio::time::{Instant, sleep, sleep_until};

use super::output::Output;
use crate::http::encoding::Piece;

/// A resume costs a restarted cache the events since the client's last bookmark, so they are frequent.
const BOOKMARK_INTERVAL: Duration = Duration::from_secs(4);
/// kube-apiserver's, for a client that names no timeout and may not expect to resume.
const DEFAULT_LIFETIME: Duration = Duration::from_secs(60 * 60);
/// client-go lists again after a watch that ends within a second and brought nothing.
pub const MIN_SILENT_LIFETIME: Duration = Duration::from_millis(1200);
/// After a write, a watcher rests this long for each one that shares its topic. That bounds a
/// topic's writes at 250,000 a second, and what arrives meanwhile goes out together.
const REST_PER_WATCHER: Duration = Duration::from_micros(4);
const MIN_REST: Duration = Duration::from_millis(1);

/// The live part of a watch.
pub struct Watcher {
    cursor: Cursor<Index>,
    output: Output,
    bookmarks: bool,
}

impl Watcher {
    pub fn new(cursor: Cursor<Index>, output: Output, bookmarks: bool) -> Self {
        Self {
            cursor,
            output,
            bookmarks,
        }
    }

    /// The whole stream: `state`, then changes until the watch ends.
    pub fn after(
        mut self,
        state: Option<futures::stream::BoxStream<'static, Piece>>,
    ) -> impl Stream<Item = Piece> + Send {
        let (cache, connection) = (
            self.output.call.cache.clone(),
            self.output.call.outflow.connection.clone(),
        );
        let began = Instant::now();
        let share_of_round = 0.5 + cache.random_share() / 2.0;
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
            .min(cache.settings.mirror.window_age / 4)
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
                let large = self.output.take_large();
                let is_writing = large.is_some() || !self.output.bytes.is_empty();
                has_sent |= is_writing;
                if let Some((before, event)) = large {
                    if !before.is_empty() {
                        yield Piece::Live(before);
                    }
                    yield Piece::Shared(event.await);
                }
                if !self.output.bytes.is_empty() {
                    yield Piece::Live(std::mem::take(&mut self.output.bytes));
                }
                let Ok(is_caught_up) = rendered else { return };
                // No bookmark and no close falls inside a revision.
                if self.cursor.has_deferred() {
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
                        is_moving = cache.mirror.is_cut_off()
                            || round.is_some_and(|round| now - began >= round.mul_f64(share_of_round));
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
        let Self { cursor, output, .. } = self;
        let mut is_caught_up = false;
        let mut head = cursor.position();
        if !cursor.has_deferred() {
            let (mut failure, mut visited) = (None, 0);
            let (mut revision, mut revision_start) = (Revision(0), 0);
            let read = cursor.read(|event| {
                visited += 1;
                if event.revision != revision {
                    (revision, revision_start) = (event.revision, output.bytes.len());
                }
                match output.change(event) {
                    Ok(None) => {}
                    // The revision is too large to render at once.
                    Ok(Some(_)) if output.is_full() => return Flow::Defer,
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
                output.take_back(revision_start);
                return Err(status);
            }
            is_caught_up = cursor.position() >= head;
        }
        for _ in 0..SCAN_STEP {
            if output.is_full() {
                break;
            }
            let Some(event) = cursor.take_deferred() else {
                break;
            };
            if let Some(change) = output.change(&event)? {
                output.write(&change);
            }
        }
        // After a revision of several events, a bookmark tells the client that it has them all.
        if !cursor.has_deferred()
            && (owes_bookmark || output.ends_with_several)
            && cursor.position() <= head
        {
            self.bookmark();
        }
        Ok(is_caught_up)
    }

    fn bookmark(&mut self) {
        if self.bookmarks {
            self.output.bookmark(self.cursor.position());
        }
        self.output.ends_with_several = false;
    }
}
