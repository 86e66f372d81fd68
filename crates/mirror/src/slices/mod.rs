//! Slices: the parts of the data that a mirror holds for its readers, beyond its own state and window.
//!
//! Every read maps to one slice: a key, a range, an owner or a shard. All its readers share the
//! slice's [`SliceHistory`], a small history that a source cuts once and the mirror's window carries on.
//! A starting mirror serves from slices until its copy is whole, and an edge for good.

mod contents;
mod cut;
mod streams;
mod table;

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_history::{Reader, Revision};
use tidemark_slices::Slice;
use tokio::sync::{Notify, oneshot};

pub use self::contents::{Delivered, Lease, Membership, SliceHistory};
pub use self::cut::{max_bytes, name_bytes, slice_of};
pub use self::streams::{Decline, SliceStream, Sources, fetch_slices};
pub use self::table::{Ask, Route, Table};
use crate::index::Index;

/// What a reader needs of its slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Want {
    pub state: bool,
    /// Its events after this revision. With `None`, any recent start will do.
    pub after: Option<Revision>,
    /// Of a version that an event replaced, it needs to know no more than the owner.
    pub spares_previous: bool,
}

/// Why a reader gets no slice, and so what it should do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// Only a whole copy can serve it: it is too large, or no source can cut it.
    NeedsCopy,
    /// Its events are known only after this revision, so it has to list again.
    TooOld(Revision),
    /// No source can cut it just now. It should ask again shortly.
    NotYet,
    /// The slices that others are reading fill the memory. It should come back later.
    Full,
}

pub type Outcome = Result<Lease, Refusal>;

/// The table of slices, where readers and the streams from the sources meet.
pub struct Slices {
    table: Mutex<Table>,
    /// One for each [`Route`].
    has_news: [Notify; Route::ALL.len()],
}

impl Slices {
    pub fn new(window: Reader<Index>, is_edge: bool) -> Self {
        Self {
            table: Mutex::new(Table::new(window, is_edge)),
            has_news: Default::default(),
        }
    }

    /// Changes the table, and wakes a stream if that leaves it something to send.
    pub fn with<T>(&self, change: impl FnOnce(&mut Table) -> T) -> T {
        let mut table = self.table.lock();
        let outcome = change(&mut table);
        for route in Route::ALL {
            if table.has_asks(route) || (route == Route::Feed && table.has_leaves()) {
                self.has_news[route as usize].notify_one();
            }
        }
        outcome
    }

    /// Completes when there may be something to send. Cancelling it loses nothing.
    pub async fn news(&self, route: Route) {
        tokio::task::coop::consume_budget().await;
        self.has_news[route as usize].notified().await;
    }

    /// Waits for `slice`. A reader that goes away leaves nothing behind.
    pub async fn lease(&self, slice: &Arc<Slice>, want: Want) -> Outcome {
        let (tell, told) = oneshot::channel();
        let ticket = self.with(|table| table.arrive(slice, want, tell));
        let mut waiting = Waiting {
            slices: self,
            slice,
            ticket,
        };
        let outcome = told.await.expect("the table answers every reader");
        waiting.ticket = None;
        outcome
    }
}

struct Waiting<'a> {
    slices: &'a Slices,
    slice: &'a Slice,
    ticket: Option<u64>,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        if let Some(ticket) = self.ticket {
            self.slices.table.lock().depart(self.slice, ticket);
        }
    }
}
