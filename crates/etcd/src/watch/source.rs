//! Where a watch's events come from.

use std::task::{Context, Poll, Waker};

use futures::FutureExt;
use futures::future::BoxFuture;
use tidemark_history::{Cursor, Flow, Indexes, KeyRange, Revision};

use super::ending::Ending;
use super::events::{CHUNK_BYTES, Change};
use super::relay::Relay;

/// The revisions of the past that one turn searches, in well under a millisecond.
pub const SEARCH_STEP: i64 = 16_384;

pub enum Source<I: Indexes> {
    Local(Local<I>),
    Relay(Box<Relay>),
}

/// A watch on this process's history.
pub struct Local<I: Indexes> {
    pub cursor: Cursor<I>,
    pub keys: KeyRange,
    pub wants_puts: bool,
    pub wants_deletes: bool,
    pub wants_previous: bool,
    /// The head when the watch was created. Events before it have to be searched for, in steps of
    /// [`SEARCH_STEP`].
    pub created_at: Revision,
    /// Extends a cache's window back to the cursor, or gives a later cursor that has missed nothing.
    /// The watch is not read until that has been tried.
    pub reaching_back: Option<BoxFuture<'static, Option<Cursor<I>>>>,
}

impl<I: Indexes> Source<I> {
    /// Every event up to this revision has been read, and none after it.
    pub fn position(&self) -> Revision {
        match self {
            Self::Local(local) => local.cursor.position(),
            Self::Relay(relay) => relay.position(),
        }
    }

    pub fn is_relay(&self) -> bool {
        matches!(self, Self::Relay(_))
    }

    pub fn is_reaching_back(&self) -> bool {
        matches!(
            self,
            Self::Local(Local {
                reaching_back: Some(_),
                ..
            })
        )
    }

    /// The next batch of whole revisions, none above `limit`. Never waits.
    pub fn read(&mut self, limit: Revision, waker: &Waker) -> Result<Vec<Change<I::Note>>, Ending> {
        match self {
            Self::Local(local) => local.read(limit, waker),
            Self::Relay(relay) => relay.read(limit, waker),
        }
    }

    /// Moves past the events up to `through`, which another watch has read for this one.
    pub fn skip_through(&mut self, through: Revision) -> Result<(), Ending> {
        let Self::Local(local) = self else {
            unreachable!("a relay shares with nobody");
        };
        local.cursor.note_busy();
        let read = local.cursor.read_through(through, |_| Flow::More);
        read.map(drop)
            .map_err(|too_old| Ending::TooOld(too_old.floor + 1))
    }

    /// Call after a read, to have the watch woken when it has more. If the read had to wait for
    /// something, that already holds the waker.
    pub fn wake_when_ready(&self, waker: &Waker) {
        let ready = match self {
            Self::Local(local) => {
                local.reaching_back.is_none()
                    && local
                        .cursor
                        .poll_ready(&mut Context::from_waker(waker))
                        .is_ready()
            }
            Self::Relay(relay) => !relay.is_waiting(),
        };
        if ready {
            waker.wake_by_ref();
        }
    }
}

impl<I: Indexes> Local<I> {
    fn read(&mut self, limit: Revision, waker: &Waker) -> Result<Vec<Change<I::Note>>, Ending> {
        let (mut changes, mut bytes) = (Vec::new(), 0);
        if let Some(reaching_back) = &mut self.reaching_back {
            match reaching_back.poll_unpin(&mut Context::from_waker(waker)) {
                Poll::Pending => return Ok(changes),
                Poll::Ready(Some(later)) => self.cursor = later,
                Poll::Ready(None) => {}
            }
            self.reaching_back = None;
        }
        let position = self.cursor.position();
        let limit = if position < self.created_at {
            limit.min(position + SEARCH_STEP)
        } else {
            limit
        };
        let read = self.cursor.read_through(limit, |event| {
            let wanted = if event.record.is_tombstone() {
                self.wants_deletes
            } else {
                self.wants_puts
            };
            if wanted && self.keys.contains(&event.record.key) {
                let previous = event
                    .previous
                    .as_ref()
                    .filter(|_| self.wants_previous)
                    .cloned();
                let change = Change::Local {
                    record: event.record.clone(),
                    previous,
                };
                // The rest of a huge revision has to be read anyway, so it is not measured.
                if bytes < CHUNK_BYTES {
                    bytes += change.encoded_len();
                }
                changes.push(change);
            }
            if bytes < CHUNK_BYTES {
                Flow::More
            } else {
                Flow::Enough
            }
        });
        if !changes.is_empty() {
            self.cursor.note_busy();
        }
        read.map(|_| changes)
            .map_err(|too_old| Ending::TooOld(too_old.floor + 1))
    }
}
