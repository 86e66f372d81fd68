//! The versioned key space and event window shared by the store and the cache.
//!
//! One writer owns a [`History`] and publishes immutable [`View`]s of it. Any number of
//! [`Reader`]s take the latest view in O(1), or follow its events with a [`Cursor`]. Nothing here
//! touches a socket, a disk or a clock.

mod codec;
mod cursor;
mod forgotten;
mod gap;
mod history;
mod key_range;
mod last_changes;
mod record;
mod search;
mod snapshot;
mod subscriptions;
mod topic;
mod tree;
mod value;
mod view;

pub use codec::{Base, BaseId, KnownBases};
pub use cursor::{Cursor, Flow, Reader, Replay};
pub use forgotten::Forgotten;
pub use history::History;
pub use key_range::KeyRange;
pub use last_changes::LastChanges;
pub use record::{Event, HistoryId, Indexes, Key, Record, Revision};
pub use snapshot::{Place, Snapshot};
pub use topic::Topic;
pub use tree::{Fingerprint, Iter, Tree};
pub use value::{Contents, Packed, Value, ValueRef, portable};
pub use view::{Origin, TooOld, Unreachable, View};
