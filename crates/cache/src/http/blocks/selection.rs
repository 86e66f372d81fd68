//! Cuts a list or an initial state into blocks, and has them made ahead of its reader.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::{FutureExt, Stream, StreamExt};
use tidemark_kube::{Renderer, Selector};
use tidemark_mirror::selection::{SCAN_STEP, Selection};
use tidemark_net::threads;
use tokio::time::{Instant, sleep};

use super::convoy::PAUSE;
use super::plans::{Plan, Step};
use super::{Block, FutureBlock, ends_block, find, find_or_make_named, room};
use crate::http::HttpApi;
use crate::http::objects::Framing;
use crate::http::transfers::Transfer;

/// How much is being compressed ahead of a reader, for each core. Blocks differ in length and are
/// sent in order, so it takes several to keep a core busy.
const COMPRESSED_AHEAD_PER_CORE: usize = 512 << 10;
/// The least and the most for one reader. The most keeps up with any one connection.
const COMPRESSED_AHEAD: (usize, usize) = (1 << 20, 8 << 20);
/// A reader that stalls keeps what lies ahead of it, so many readers divide this among themselves.
const COMPRESSED_AHEAD_OF_ALL: usize = 128 << 20;
/// A reader that finds its block being rendered by another renders a later one, instead of waiting.
const PLAIN_LOOKAHEAD: usize = 4;
/// More readers than this share the rendering among themselves, and need no help.
const MAX_HELPED_READERS: usize = 2;
/// One job for another core. A single block is rendered in less time than waking a thread takes.
const JOB_BYTES: usize = 1 << 20;
/// Rendering takes about twice as long as sending, so three jobs keep ahead of the socket.
const AHEAD_BYTES: usize = 3 * JOB_BYTES;

/// An answer that is made of shared blocks.
pub struct Answer {
    pub selection: Selection,
    pub selector: Selector,
    /// About the length of its values.
    pub bytes: usize,
    pub plan: Option<Arc<Plan>>,
    pub renderer: Renderer,
    pub framing: Framing,
    pub is_deflated: bool,
}

impl Answer {
    pub fn blocks(self, api: &HttpApi, transfer: &Arc<Transfer>) -> impl Stream<Item = Arc<Block>> {
        let (is_deflated, blocks) = (self.is_deflated, cut(api, transfer, self));
        match is_deflated {
            true => compress_ahead(&api.blocks.deflated_readers, blocks).left_stream(),
            false => render_ahead(api, transfer, blocks)
                .buffered(PLAIN_LOOKAHEAD)
                .right_stream(),
        }
    }
}

/// Each block, and the length of its values.
fn cut(
    api: &HttpApi,
    transfer: &Arc<Transfer>,
    answer: Answer,
) -> impl Stream<Item = (FutureBlock, usize)> {
    let Answer {
        selection,
        plan,
        renderer,
        framing,
        is_deflated,
        ..
    } = answer;
    let (candidates, kept_bytes) = (selection.candidates(), room(api, is_deflated));
    let kept_candidates = kept_bytes.saturating_mul(candidates) / answer.bytes.max(1);
    let route = (answer.selector, renderer.format(), framing);
    let mut place = (!is_deflated && kept_candidates < candidates)
        .then(|| api.blocks.convoys.join(route, candidates));
    async_stream::stream! {
        // Borrowed, since readers that go side by side would fight over the reference counts.
        let (mut parts, mut tested) = (Vec::new(), 0);
        // Where the plan has led, if that is beyond `tested`.
        let mut planned_through = None;
        for nth in 0.. {
            if let Some(plan) = &plan {
                if plan.length.get() == Some(&nth) {
                    return;
                }
                if let Some(step) = plan.step(nth)
                    && let Some(block) = find(api, transfer, &step.name, is_deflated)
                {
                    planned_through = Some(step.last_key);
                    yield (block, step.value_bytes);
                    continue;
                }
            }
            if let Some(key) = planned_through.take() {
                tested = selection.candidates_through(&key);
            }
            while let Some(place) = &mut place
                && place.should_pause(candidates - tested, kept_candidates)
            {
                let began = Instant::now();
                sleep(PAUSE).await;
                place.has_paused(began.elapsed());
            }
            let (mut bytes, mut is_complete) = (0, false);
            let mut next_framing = if nth == 0 { framing.first() } else { framing };
            parts.clear();
            loop {
                tested += selection.look_at(tested..tested + SCAN_STEP, |record| {
                    parts.push((record, std::mem::replace(&mut next_framing, framing)));
                    bytes += record.value.len();
                    is_complete = ends_block((record, framing), bytes);
                    !is_complete
                });
                if is_complete || tested == candidates {
                    break;
                }
                tidemark_net::threads::end_step().await;
            }
            let Some((last, _)) = parts.last() else {
                plan.inspect(|plan| _ = plan.length.set(nth));
                return;
            };
            let (block, name) = find_or_make_named(api, transfer, &parts, &renderer, is_deflated);
            if let Some(plan) = &plan {
                plan.note(nth, Step { name, last_key: last.key.clone(), value_bytes: bytes });
            }
            if let Some(place) = &mut place {
                place.has_sent(bytes);
            }
            yield (block, bytes);
        }
    }
}

/// Takes blocks well before their turn, which is what starts other cores on them.
fn compress_ahead(
    readers: &AtomicUsize,
    blocks: impl Stream<Item = (FutureBlock, usize)>,
) -> impl Stream<Item = Arc<Block>> {
    async_stream::stream! {
        let _counted = Counted::among(readers);
        let mut blocks = pin!(blocks.fuse());
        let (mut ahead, mut ahead_bytes) = (VecDeque::new(), 0);
        let (least, most) = COMPRESSED_AHEAD;
        let useful = most.min(threads::cores() * COMPRESSED_AHEAD_PER_CORE);
        loop {
            let goal = useful.min(COMPRESSED_AHEAD_OF_ALL / readers.load(Relaxed)).max(least);
            while ahead_bytes < goal && let Some((block, bytes)) = blocks.next().await {
                ahead.push_back((block, bytes));
                ahead_bytes += bytes;
            }
            let Some((block, bytes)) = ahead.pop_front() else {
                return;
            };
            ahead_bytes -= bytes;
            yield block.await;
        }
    }
}

/// Lets other cores render a lone reader's next blocks, so that its own core only sends. The reader
/// never waits for a job that has not begun: if no core is idle, it renders the block itself.
fn render_ahead(
    api: &HttpApi,
    transfer: &Arc<Transfer>,
    blocks: impl Stream<Item = (FutureBlock, usize)>,
) -> impl Stream<Item = FutureBlock> {
    let readers = &api.blocks.plain_readers;
    async_stream::stream! {
        let _counted = Counted::among(readers);
        let mut blocks = pin!(blocks.fuse());
        let (mut ahead, mut ahead_bytes) = (VecDeque::new(), 0);
        loop {
            while ahead_bytes < AHEAD_BYTES && !blocks.is_done() && readers.load(Relaxed) <= MAX_HELPED_READERS {
                let (mut job, goal) = (Vec::new(), ahead_bytes + JOB_BYTES);
                while ahead_bytes < goal && let Some((block, bytes)) = blocks.next().await {
                    job.push(block.clone());
                    ahead.push_back((block, bytes));
                    ahead_bytes += bytes;
                }
                drop(api.on_other_cores(transfer, move || {
                    for block in job {
                        block.now_or_never();
                    }
                }));
            }
            if let Some((block, bytes)) = ahead.pop_front() {
                ahead_bytes -= bytes;
                yield block;
            } else if let Some((block, _)) = blocks.next().await {
                yield block;
            } else {
                return;
            }
        }
    }
}

/// Counts as one until it is dropped.
struct Counted<'a>(&'a AtomicUsize);

impl<'a> Counted<'a> {
    fn among(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Relaxed);
        Self(count)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
