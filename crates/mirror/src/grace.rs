//! How far a window is trimmed for its size.

use tidemark_history::{History, Revision};

use crate::Index;

/// While it waits for idle watchers, the window may hold twice its limit, and this much more.
const GRACE_BYTES: usize = 256 << 20;

/// The floor at which the window takes `limit` bytes, unless an idle watcher has yet to have its turn at
/// those events. Only it can tell that they do not concern it. The events up to `old` have waited long enough.
pub fn floor_by_size(history: &History<Index>, limit: usize, old: Revision) -> Revision {
    let view = history.draft();
    let floor = view.floor_to_fit(limit);
    if floor <= old.max(view.floor) {
        return floor;
    }
    let Some(awaited) = history.first_awaited() else {
        return floor;
    };
    let most = limit.saturating_mul(2).saturating_add(GRACE_BYTES);
    (awaited - 1).clamp(old, floor).max(view.floor_to_fit(most))
}
