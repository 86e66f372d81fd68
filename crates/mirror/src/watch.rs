//! A watcher's position: first in its slice's past, if it starts there, and then in the window.

use std::task::{Context, Poll};

use tidemark_history::{Cursor, Flow, Replay, Revision, TooOld};

use crate::index::{Event, Index};
use crate::slices::Lease;

/// Gives a watcher's events in order. Its methods mean what those of [`Cursor`] do.
pub struct Watch {
    /// It ends where `window` begins.
    past: Option<Box<Replay<Index>>>,
    window: Cursor<Index>,
    /// Keeps an edge following the slice.
    lease: Option<Lease>,
}

impl From<Cursor<Index>> for Watch {
    fn from(window: Cursor<Index>) -> Self {
        Self::new(None, window, None)
    }
}

#[allow(missing_docs)]
impl Watch {
    pub(crate) fn new(
        past: Option<Replay<Index>>,
        window: Cursor<Index>,
        lease: Option<Lease>,
    ) -> Self {
        // A past keeps its own lease on the slice's contents, for as long as it is being read.
        let lease = lease.map(|lease| Lease {
            contents: None,
            ..lease
        });
        Self {
            past: past.map(Box::new),
            window,
            lease,
        }
    }

    pub fn position(&self) -> Revision {
        (self.past.as_ref()).map_or(self.window.position(), |past| past.position())
    }

    /// Whether an edge has stopped following its slice. Its client may well be able to resume.
    pub fn is_dropped(&self) -> bool {
        self.lease.as_ref().is_some_and(|it| !it.is_followed())
    }

    pub fn is_orphaned(&self) -> bool {
        self.window.is_orphaned()
    }

    pub fn audience(&self) -> usize {
        self.window.audience()
    }

    pub fn has_deferred(&self) -> bool {
        (self.past.as_ref()).map_or(self.window.has_deferred(), |past| past.has_deferred())
    }

    pub fn take_deferred(&mut self) -> Option<Event> {
        match &mut self.past {
            Some(past) => past.take_deferred(),
            None => self.window.take_deferred(),
        }
    }

    pub fn note_busy(&self) {
        self.window.note_busy();
    }

    pub fn poll_ready(&self, cx: &mut Context<'_>) -> Poll<()> {
        match self.past {
            Some(_) => Poll::Ready(()),
            None => self.window.poll_ready(cx),
        }
    }

    /// Returns a revision that the position is below only if there is more to read.
    pub fn read_through(
        &mut self,
        limit: Revision,
        mut visit: impl FnMut(&Event) -> Flow,
    ) -> Result<Revision, TooOld> {
        if let Some(past) = &mut self.past {
            let wants_more = past.read_through(limit, &mut visit) == Flow::More;
            if !wants_more || past.position() < self.window.position() {
                return Ok(self.window.position() + 1);
            }
            self.past = None;
        }
        self.window.read_through(limit, visit)
    }
}
