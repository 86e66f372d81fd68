//! The commands by which an operator gains trust before any client uses a cache. They only read.

mod client;
pub mod verify;

pub use self::client::{Access, Client, status_of};
pub use crate::apiservers::connect_unverified;
