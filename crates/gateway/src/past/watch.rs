//! Reads one watch of a replay, and reports only whole revisions.

use std::sync::Arc;

use futures::StreamExt;
use tokio::sync::mpsc::UnboundedSender;

use crate::showing::{Change, Replayed, WatchCache};

const EVENTS_PER_REPORT: usize = 256;

/// A watch that is to be opened.
#[derive(Clone, Copy, Debug)]
pub struct Order {
    pub id: usize,
    pub server: usize,
    pub after: i64,
    /// It reads no further than this revision.
    pub limit: i64,
    /// Whether the kind has very likely changed after that.
    pub expects_later_change: bool,
}

/// What a watch has read since its last report.
pub struct Report {
    pub id: usize,
    /// The revisions up to this one are whole.
    pub whole: i64,
    pub changes: Vec<Change>,
    pub end: Option<End>,
}

pub enum End {
    /// It has reached its limit. With the first change after that, if it came before a bookmark.
    Complete(Option<Change>),
    /// With the oldest revision that the server would have accepted, if it names that.
    Refused(Option<i64>),
    /// With whether the server's last word was that it has no more.
    BrokenOff(bool),
    Disordered,
}

pub async fn read(server: Arc<dyn WatchCache>, order: Order, reports: UnboundedSender<Report>) {
    let Order {
        id, after, limit, ..
    } = order;
    let watch = match order.expects_later_change {
        true => server.replay_at_length(server.start_for(after), limit + 1),
        false => server.replay(server.start_for(after), Some(limit + 1)),
    };
    let mut batches = watch.ready_chunks(EVENTS_PER_REPORT);
    let (mut whole, mut unreported, mut has_heard_all) = (after, Vec::<Change>::new(), false);
    loop {
        let batch = batches.next().await;
        let mut end = batch.is_none().then_some(End::BrokenOff(has_heard_all));
        for replayed in batch.into_iter().flatten() {
            has_heard_all = matches!(replayed, Replayed::Through(_));
            match replayed {
                Replayed::TooOld => end = Some(End::Refused(server.oldest_accepted())),
                Replayed::Through(revision) if revision >= limit => {
                    (whole, end) = (limit, Some(End::Complete(None)));
                }
                Replayed::Through(revision) => whole = whole.max(revision),
                Replayed::Change(change) => match change.version.revision {
                    revision if revision > limit => {
                        (whole, end) = (limit, Some(End::Complete(Some(change))));
                    }
                    revision if revision <= after => {}
                    revision if revision <= whole => end = Some(End::Disordered),
                    revision => {
                        whole = revision - 1;
                        unreported.push(change);
                    }
                },
            }
            if end.is_some() {
                break;
            }
        }
        let count = unreported.partition_point(|it| it.version.revision <= whole);
        let has_ended = end.is_some();
        let report = Report {
            id,
            whole,
            changes: unreported.drain(..count).collect(),
            end,
        };
        if reports.send(report).is_err() || has_ended {
            return;
        }
    }
}
