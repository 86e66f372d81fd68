//! Lines up the writes to a key that is contended. If N of them kept racing, the store would get about
//! N²/2 transactions, and an unlucky one might never win. See journal/writes-over-http.md.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use tokio::sync::{Mutex, OwnedMutexGuard};

type Line = Mutex<()>;
pub type Turn = OwnedMutexGuard<()>;

/// A line ends with its last write.
#[derive(Default)]
pub struct ContendedKeys(parking_lot::Mutex<HashMap<Bytes, Weak<Line>>>);

impl ContendedKeys {
    /// The line of `key`, if it has one. A write that `has_lost_race` begins it.
    pub fn line(&self, key: &Bytes, has_lost_race: bool) -> Option<Arc<Line>> {
        let mut lines = self.0.lock();
        let mut line = lines.get(key).and_then(Weak::upgrade);
        if line.is_none() && has_lost_race {
            lines.retain(|_, it| it.strong_count() > 0);
            lines.insert(key.clone(), Arc::downgrade(line.insert(Arc::default())));
        }
        line
    }
}
