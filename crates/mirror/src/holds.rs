//! Keeps the window from ageing past a state that is still being sent, since its reader will want the
//! changes after it. The window's limit in bytes applies all the same.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_history::Revision;
use tokio::time::Instant;

/// For each held revision: how many hold it, and when one last let go.
#[derive(Clone, Default)]
pub struct Holds(Arc<Mutex<BTreeMap<Revision, (usize, Instant)>>>);

/// The events from one revision on begin to age only when this is dropped.
pub struct Hold(Holds, Revision);

impl Holds {
    /// Keeps the events from `revision` on.
    pub fn hold(&self, revision: Revision) -> Hold {
        let mut held = self.0.lock();
        held.entry(revision).or_insert((0, Instant::now())).0 += 1;
        Hold(self.clone(), revision)
    }

    /// The lowest revision from `floor` on that is held, or was until less than `age` ago.
    pub fn lowest(&self, floor: Revision, age: Duration) -> Option<Revision> {
        let mut held = self.0.lock();
        loop {
            let (&revision, &(holders, released)) = held.first_key_value()?;
            if revision >= floor && (holders > 0 || released.elapsed() < age) {
                return Some(revision);
            }
            held.pop_first();
        }
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        if let Some((holders, released)) = self.0.0.lock().get_mut(&self.1) {
            (*holders, *released) = (holders.saturating_sub(1), Instant::now());
        }
    }
}
