//! The kinds of a cache that has only the Kubernetes API. Each is a history of its own, whose revisions
//! need not compare with another's.
//!
//! The [`follower`] feeds the [`writer`], and a read waits at the kind's [`source`].

mod follower;
mod memory;
mod past;
mod source;
mod store;
#[cfg(test)]
mod tests;
mod writer;

pub use self::memory::ApiOnlyMemory;
pub use self::store::ReflectedKinds;
