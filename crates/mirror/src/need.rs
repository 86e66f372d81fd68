//! How much of the state a request needs. A starting mirror can meet some needs before others.

use tidemark_kube::Read;

/// The part of the state that a view must hold to answer a request.
#[derive(Clone, Copy)]
pub enum Need<'a> {
    /// Only the window. An edge's holds just the changes that its other readers follow.
    Changes,
    /// Every change that this read could select, after the view's floor.
    EventsOf(&'a Read),
    /// Those changes, and every object that it could select. The view may lack all others.
    ObjectsOf(&'a Read),
    /// Every key, also at the past revisions of the window.
    Everything,
}

impl<'a> Need<'a> {
    /// Whether a view must have a state to meet it.
    pub fn has_state(self) -> bool {
        matches!(self, Self::ObjectsOf(_) | Self::Everything)
    }

    /// The read whose slice would meet it.
    pub(crate) fn read(self) -> Option<&'a Read> {
        match self {
            Self::EventsOf(read) | Self::ObjectsOf(read) => Some(read),
            Self::Changes | Self::Everything => None,
        }
    }
}
