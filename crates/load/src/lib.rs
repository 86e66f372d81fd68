//! Decisions under load, with no sockets, timers or threads. Time is an argument.
//!
//! A [`FairQueue`] shares one resource of a server among its clients. A [`Shedder`] compares a cache
//! with its peers, and says how many clients it should have. journal/fair-queue.md and
//! journal/shedder.md give the reasons.

mod fair;
mod shed;

pub use fair::{FairQueue, FlowId, Limits, Priority, Request, RetryAfter, Running, Ticket};
pub use shed::{Advice, Board, Cause, Load, Peers, Post, Pressure, Report, Shedder, Side};
