//! Stands in front of kube-apiserver: answers what the cache can prove, and passes on the rest.
//!
//! [`Gateway::respond`] takes every request. It answers a get, list or watch from a [`Memory`] only
//! with objects that kube-apiserver has itself shown, and only if the caller is known to be allowed.
//! Everything else goes to kube-apiserver as the caller, so that each refusal is kube-apiserver's own.

mod apiservers;
mod attributes;
mod audit;
mod body;
mod caller;
pub mod checks;
mod exemption;
mod fallback;
mod floor;
mod flow_control;
mod form;
mod forward;
mod gateway;
mod kinds;
mod memory;
mod metrics;
mod options;
mod pages;
mod passed_watch;
mod past;
pub mod protobuf;
mod redirects;
mod reflection;
mod refusal;
mod replay;
mod resume_points;
mod returned;
mod rights;
mod rounds;
mod route;
mod showing;
mod visit;
mod watch_timeout;

pub use apiservers::{Awaited, OtherCaches, Reach, ServerReport};
pub use attributes::is_long_running;
pub use audit::AuditLog;
pub use body::holding;
pub use exemption::{
    Digest, Exemption, FormsNote, Hashing, Removal, ShownForms, Verdict, Verdicts,
};
pub use fallback::WATCHES_OUTLAST_STORE;
pub use floor::FloorNote;
pub use flow_control::Seat;
pub use gateway::{Gateway, Report, Withdrawn};
pub use kinds::{KindReport, LongPast, Standbys, Way};
pub use memory::{
    HistoryEnded, Kind, KindFailing, KindName, Memory, OwnToken, Position, State, early_prefixes,
};
pub use options::{Authorizer, Options};
pub use passed_watch::passed_on_in_each_framing;
pub use past::{Replay, Replayer, replay};
pub use reflection::{News, NotProven, Reflection, Upstream};
pub use returned::mark_key;
pub use showing::{
    Archive, Change, Defaults, Ending, List, ListOffer, Loss, Recording, Replayed, Showing,
    StoredDefinition, Supply, Unfetched, Version, WatchCache,
};
pub use watch_timeout::ServerTimeout;
