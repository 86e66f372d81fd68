//! How much of the state a request needs. A starting mirror can meet one need before the other.

/// The part of the state that a view of the whole mirror must hold.
#[derive(Clone, Copy)]
pub enum Need {
    /// Only the window. An edge's holds just the changes that its readers follow.
    Changes,
    /// Every key, also at the past revisions of the window.
    Everything,
}
