//! Reads one part of a replay, from its oldest change on, since that is forgotten first.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::Replay;
use super::pace::Pace;
use super::shares::Share;
use crate::showing::{Change, Replayed, WatchCache};

/// A segment is given up after so many watches in a row that got no further. A time would not do, since
/// an overloaded kube-apiserver takes seconds to refuse one.
const MAX_FRUITLESS_WATCHES: u32 = 4;
/// How far beyond the oldest revision that a refusal names the next watch may start, at first.
const FIRST_LEAP_REVISIONS: i64 = 2048;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub struct Segment {
    /// Its end is lowered when another reader takes over the rest.
    share: Arc<Mutex<Share>>,
    floor: i64,
    /// How much later it starts after a refusal that names no revision.
    step: i64,
    changes: VecDeque<Change>,
    /// See [`Replay::before_hole`].
    before_hole: Vec<Change>,
    /// Of both.
    bytes: usize,
    max_bytes: usize,
    /// Whether the last watch ended with the server's word that it has no more.
    has_heard_all: bool,
}

/// How one watch ended.
enum End {
    /// With the first change after the segment, if that came before a bookmark.
    Complete(Option<Change>),
    Refused,
    /// The changes up to this revision are whole, and took this long to come.
    BrokenOff(i64, Duration),
    Disordered,
}

impl Segment {
    pub fn new(share: Arc<Mutex<Share>>, step: i64, max_bytes: usize) -> Self {
        // A watch from revision 0 would begin with the present objects instead.
        let floor = share.lock().after.max(2);
        Self {
            share,
            floor,
            step,
            changes: VecDeque::new(),
            before_hole: Vec::new(),
            bytes: 0,
            max_bytes,
            has_heard_all: false,
        }
    }

    /// Returns the segment's last revision too.
    pub async fn read(mut self, source: &dyn WatchCache, pace: &Mutex<Pace>) -> (i64, Replay) {
        let (mut whole, mut fruitless, mut last_hint) = (self.floor, 0, None);
        let mut longest_leap = FIRST_LEAP_REVISIONS;
        while whole <= self.advance(whole) && fruitless < MAX_FRUITLESS_WATCHES {
            match self.watch(source, whole).await {
                End::Complete(next) => {
                    let through = self.advance(i64::MAX);
                    let (floor, changes) = (self.floor, self.changes.into());
                    return (
                        through,
                        Replay {
                            floor,
                            changes,
                            next,
                            is_unanswered: false,
                            before_hole: self.before_hole,
                        },
                    );
                }
                End::Refused => {
                    let hint = source.oldest_accepted().filter(|it| *it >= whole);
                    // By the next watch it will have forgotten as much again as between the last two.
                    let drift = hint.zip(last_hint).map_or(0, |(now, before)| now - before);
                    // Unless that was only a stall, which would otherwise be lost a second time.
                    let drift = drift.min(longest_leap);
                    longest_leap += drift;
                    whole = hint.map_or(whole + self.step, |oldest| oldest + 1 + drift);
                    last_hint = hint;
                    self.floor = whole;
                    self.before_hole.extend(self.changes.drain(..));
                }
                End::BrokenOff(reached, took) if reached > whole => {
                    let next = pace.lock().next_watch(Instant::now(), took, whole..reached);
                    if !source.is_urgent(reached) {
                        sleep_until(next).await;
                    }
                    (whole, fruitless, last_hint) = (reached, 0, None);
                }
                End::BrokenOff(..) => {
                    fruitless += 1;
                    sleep(RETRY_PAUSE).await;
                }
                End::Disordered => {
                    self.changes.clear();
                    break;
                }
            }
        }
        let through = self.advance(i64::MAX);
        let is_unanswered = fruitless == MAX_FRUITLESS_WATCHES && !self.has_heard_all;
        self.before_hole.extend(self.changes);
        (
            through,
            Replay {
                is_unanswered,
                before_hole: self.before_hole,
                ..Replay::empty(through)
            },
        )
    }

    fn advance(&self, revision: i64) -> i64 {
        self.share.lock().advance(revision)
    }

    async fn watch(&mut self, source: &dyn WatchCache, began: i64) -> End {
        let mut watch = source.replay(source.start_for(began), Some(self.advance(began) + 1));
        let (mut whole, mut first) = (began, None);
        self.has_heard_all = false;
        while let Some(replayed) = watch.next().await {
            self.has_heard_all = matches!(replayed, Replayed::Through(_));
            first.get_or_insert_with(Instant::now);
            match replayed {
                Replayed::TooOld => return End::Refused,
                Replayed::Through(revision) if revision >= self.advance(revision) => {
                    return End::Complete(None);
                }
                Replayed::Through(revision) => whole = whole.max(revision),
                Replayed::Change(change) => match change.version.revision {
                    revision if revision > self.advance(revision) => {
                        return End::Complete(Some(change));
                    }
                    revision if revision <= began => {}
                    revision if revision <= whole => return End::Disordered,
                    revision => {
                        whole = revision - 1;
                        self.push(change);
                    }
                },
            }
        }
        while let Some(partial) = self.changes.pop_back_if(|it| it.version.revision > whole) {
            self.bytes -= partial.version.object.len();
        }
        End::BrokenOff(whole, first.map_or(Duration::ZERO, |it| it.elapsed()))
    }

    fn push(&mut self, change: Change) {
        if change.version.revision > self.floor {
            self.bytes += change.version.object.len();
            self.changes.push_back(change);
        }
        while self.bytes > self.max_bytes
            && let Some(old) = self.before_hole.pop()
        {
            self.bytes -= old.version.object.len();
        }
        while self.bytes > self.max_bytes {
            self.raise_floor(self.changes[0].version.revision);
        }
    }

    fn raise_floor(&mut self, floor: i64) {
        self.floor = floor;
        while let Some(old) = self.changes.pop_front_if(|it| it.version.revision <= floor) {
            self.bytes -= old.version.object.len();
        }
    }
}
