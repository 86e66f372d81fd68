//! The etcd v3 front end, written once for the store and the cache.

mod backend;
pub mod block;
mod error;
pub mod query;
pub mod validate;

pub use backend::{Authority, Backend, Responder, Store, Upstream};
pub use error::Error;
