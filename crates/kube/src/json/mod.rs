//! All that is known about JSON as a storage encoding: checking it, finding things in it, and
//! writing it out with a revision spliced in.

mod extract;
mod layout;
mod outline;
mod paths;
mod repair;
mod scanner;

pub(crate) use extract::decode;
pub(crate) use layout::{Layout, write_revision, write_type};
pub(crate) use paths::PathTree;
pub use scanner::MAX_NESTING;

/// Appends `value` as JSON.
pub(crate) fn write(out: &mut Vec<u8>, value: &(impl serde::Serialize + ?Sized)) {
    serde_json::to_writer(out, value).expect("plain data always serializes into a Vec");
}
