//! Where in memory a history is growing, so that pages can be mapped ahead of it.

use crate::{Indexes, Reader, Revision, ValueRef};

const SAMPLES: usize = 64;

impl<I: Indexes> Reader<I> {
    /// A function that gives the addresses of the newest values, or none unless the history is
    /// larger than at any earlier call: otherwise new values take the place of old ones.
    pub fn growing_edge(&self) -> impl FnMut() -> Vec<usize> + use<I> {
        let (hub, mut seen, mut peak_bytes) = (self.hub.clone(), Revision(0), 0);
        move || {
            let view = hub.view.load_full();
            let since = std::mem::replace(&mut seen, view.revision()).min(seen);
            let bytes = view.head.bytes() + view.window_bytes;
            if bytes <= peak_bytes {
                return Vec::new();
            }
            peak_bytes = bytes;
            let newest = view.events(since, seen).rev().take(SAMPLES);
            let values = newest.map(|event| &event.record.value);
            values
                .filter(|value| !value.is_empty())
                .map(|value| ValueRef::Value(value).as_held(|_, held| held.as_ptr().addr()))
                .collect()
        }
    }
}
