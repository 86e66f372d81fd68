//! All that the HTTP side asks about the store as a whole. Objects and changes come from a call's source.

use futures::future::BoxFuture;
use tidemark_mirror::restores::Verdict;
use tidemark_mirror::{Keeper, Mirror};

pub trait Store: Send + Sync {
    /// Which collections it has, and since when.
    fn definitions(&self) -> &Keeper;

    /// Whether a client's revision may be one of a replaced history. Ask after getting a view.
    fn restore_verdict(&self) -> Verdict;

    /// See [`Mirror::checked_restore_verdict`].
    fn checked_restore_verdict(&self) -> BoxFuture<'_, Verdict>;

    /// Whether it takes a new identity for every new history, and so tells their revisions apart.
    fn names_histories(&self) -> bool;

    /// Whether the cache is following its present history.
    fn is_followed(&self) -> bool;

    /// Whether it has objects that lie in none of the cache's collections.
    fn has_misplaced_objects(&self) -> bool;
}

impl Store for Mirror {
    fn definitions(&self) -> &Keeper {
        Mirror::definitions(self)
    }

    fn restore_verdict(&self) -> Verdict {
        Mirror::restore_verdict(self)
    }

    fn checked_restore_verdict(&self) -> BoxFuture<'_, Verdict> {
        Box::pin(Mirror::checked_restore_verdict(self))
    }

    fn names_histories(&self) -> bool {
        !self.store_kind().is_etcd()
    }

    fn is_followed(&self) -> bool {
        self.has_window()
    }

    fn has_misplaced_objects(&self) -> bool {
        self.misses_objects()
    }
}
