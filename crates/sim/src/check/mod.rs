//! Holds every answer to the promises. It shares no code with the servers.
//!
//! Clients note what they ask and get in a [`Log`]. Every write also puts a ledger key of its own,
//! so at the end the store's ledger says which writes took effect, and at what revision. Replaying
//! those writes gives the true history, which every answer is then compared with.
//! A run with restores or overrules has several such histories, each with a ledger of its own.

mod definitions;
mod freshness;
mod histories;
mod judge;
mod log;
mod model;
mod tally;

pub use definitions::Definitions;
pub use freshness::Recovery;
pub use histories::History;
pub use judge::judge;
pub use log::{Client, Demand, Log, Message, Page, Source, Start};
pub use model::{
    Change, ChangeKind, Flaw, Item, LEAST_SKIP, Ledger, Object, Operation, Protocol, Query,
    Revision, Write,
};
pub use tally::{Count, Tally};
