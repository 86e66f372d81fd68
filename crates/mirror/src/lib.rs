//! A copy of the store's keys in memory, which proves itself as fresh as the store.
//!
//! A [`Mirror`] follows its upstream with one watch and publishes what it has applied as a
//! [`tidemark_history::History`]. It offers a fresh view, any view, watches and its status. It knows
//! nothing of the clients that read it, and runs as well on a simulated network and clock.

mod barrier;
mod change;
mod cuts;
mod definitions;
mod era;
mod excerpt;
mod grace;
mod holds;
mod index;
mod ingest;
mod metrics;
mod mirror;
mod need;
mod new_kinds;
mod past_sharing;
mod peers;
mod phase;
mod proof;
mod reach;
mod refill;
mod report;
pub mod restores;
pub mod selection;
mod settings;
mod slices;
pub mod source;
mod throttle;
pub mod ticks;
mod timing;
mod trimmed;
mod upkeep;
mod upstream;
mod views;
mod watch;
mod window_clock;

pub use barrier::Unproven;
pub use definitions::{
    Admission, Definitions, Keeper, NotRecorded, ReadKeys, Stored, get_if_allowed,
};
pub use era::Era;
pub use excerpt::{Excerpt, Excerpted};
pub use grace::floor_by_size;
pub use holds::{Hold, Holds};
pub use index::{Event, Index, IndexPart, Record, Snapshot, View, foreign_topic, malformed_topic};
pub use metrics::Metrics;
pub use mirror::Mirror;
pub use need::Need;
pub use peers::Exchange;
pub use report::Report;
pub use settings::{Peers, Settings};
pub use timing::{BACKFILL_TIMEOUT, IDLE_WATCHER_GRACE};
pub use trimmed::Trimmed;
pub use upstream::{MAX_GAP_DISTANCE, MAX_REVISIONS, PastReader, PeerPort, SHARING_PATH, Transfer};
pub use upstream::{check_members, check_version};
pub use watch::Watch;
pub use window_clock::WindowClock;
