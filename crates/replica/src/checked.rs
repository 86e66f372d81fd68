//! The proof that a revision has been checked.

use tidemark_history::{Revision, Snapshot};

/// A revision that meant the same to its client as to the cache, when it was [checked](crate::Validity::check).
///
/// A restore may be found during any wait. So check before fetching a view, to spare that work, and
/// again once the view that is to be served is in hand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckedRevision(pub(crate) Revision);

impl CheckedRevision {
    /// The revision of a state that the cache has chosen itself, and that no client has named.
    pub fn of_own<N>(snapshot: &Snapshot<N>) -> Self {
        Self(snapshot.revision)
    }

    /// The number.
    pub fn get(self) -> Revision {
        self.0
    }

    /// Where to begin in order to see the events of this revision too, and not only the later ones.
    #[must_use]
    pub fn before_its_events(self) -> Self {
        Self(self.0 - 1)
    }

    /// Where to go on instead, for a client that is known to have missed nothing until `quiet_until`.
    #[must_use]
    pub fn skip_to(self, quiet_until: Revision) -> Self {
        Self(quiet_until)
    }
}
