//! Brings a feed that is far behind etcd up to date, with several watches side by side.
//!
//! Ten times a second, etcd reads all revisions after its oldest lagging watch, and gives each such
//! watch only a thousand. One watch then gains little on a busy etcd, and holds up its writes for long.

use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, future};
use tidemark_history::Revision;
use tonic::transport::Channel;

use super::Upstream;
use super::backfill::{SEGMENT_REVISIONS, SEGMENTS_AT_ONCE};
use super::watch::{Update, Watch, WatchOptions, is_too_large};

/// It bounds what is held ahead of its turn. From a larger segment on, one watch takes the rest.
const MAX_SEGMENT_BYTES: usize = 32 << 20;
/// How much etcd is made to read in one pass, under the lock that writes need.
const MAX_PASS_BYTES: usize = 80 << 20;
/// The same in revisions, for the largest values and for the smallest.
const MAX_PASS_REVISIONS: (i64, i64) = (20_000, 50_000);

/// Whether a refill spares etcd more than a catch-up from `after` to `head`. The events that were
/// missed are taken to be as large as the latest.
pub fn is_too_far_behind(upstream: &Upstream, after: Revision, head: Revision) -> bool {
    let (least, most) = MAX_PASS_REVISIONS;
    if head - least <= after {
        return false;
    }
    let event_bytes = upstream.members.recent.lock().mean_event_bytes();
    let fitting = (MAX_PASS_BYTES / event_bytes.max(1)) as i64;
    head - fitting.clamp(least, most) > after
}

/// Whether one watch from `after` would need several of etcd's passes.
pub fn is_far_behind(upstream: &Upstream, after: Revision) -> bool {
    upstream.proof.latest().revision - 2 * SEGMENT_REVISIONS > after
}

/// The changes after `after`, in order. It ends where one watch should go on.
pub fn catch_up(
    upstream: Arc<Upstream>,
    channel: Channel,
    options: WatchOptions,
    after: Revision,
) -> BoxStream<'static, anyhow::Result<Update>> {
    let starts = std::iter::successors(Some(after), |&start| Some(start + SEGMENT_REVISIONS));
    // Each is looked at when its turn to be read comes, so the end follows the writes.
    let starts = starts.take_while(move |&start| is_far_behind(&upstream, start));
    stream::iter(starts)
        .map(move |start| read_segment(channel.clone(), options.clone(), start))
        .buffered(SEGMENTS_AT_ONCE)
        .take_while(|read| {
            let failure = read.as_ref().err().and_then(anyhow::Error::downcast_ref);
            future::ready(!failure.is_some_and(is_too_large))
        })
        .boxed()
}

async fn read_segment(
    channel: Channel,
    options: WatchOptions,
    after: Revision,
) -> anyhow::Result<Update> {
    let mut watch = Watch::open_bounded(channel, options, after, MAX_SEGMENT_BYTES).await?;
    let (mut events, through) = (Vec::new(), after + SEGMENT_REVISIONS);
    loop {
        match watch.next_or_progress().await? {
            Update::Events {
                events: more,
                through: reached,
            } => {
                events.extend((more.into_iter()).filter(|it| it.version.mod_revision <= through.0));
                if reached >= through {
                    return Ok(Update::Events { events, through });
                }
            }
            Update::Fragment => {}
            compacted @ Update::Compacted(_) => return Ok(compacted),
        }
    }
}
