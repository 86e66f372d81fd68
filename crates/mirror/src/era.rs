//! A mirror's own count of the histories that it has followed.

/// Revisions compare only within one era. The store's identity does not do for that, since etcd can
/// keep it through a restore.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Era(pub u64);

impl Era {
    /// Before the first probe is answered.
    pub const NONE: Self = Self(0);
    /// That of the history which the mirror found when it started.
    pub const FIRST: Self = Self(1);

    /// That of the history which replaces this one.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}
