//! How much of the state a request needs. A starting mirror can meet some needs before others.

use tidemark_kube::Read;

/// The part of the state that a view must hold to answer a request.
#[derive(Clone, Copy)]
pub enum Need<'a> {
    /// No state at all, only the window of changes. That is enough for a watch that resumes.
    Changes,
    /// Every object that this read could select. The view's head may lack all others.
    ObjectsOf(&'a Read),
    /// Every key, also at the past revisions of the window.
    Everything,
}
