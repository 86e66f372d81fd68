//! The bases that values are packed against when they arrive unpacked.

use parking_lot::Mutex;
use tidemark_history::{Base, Value};
use tidemark_kube::{Catalog, Collection};

/// One for each collection, and a last one for all other keys.
pub struct Bases(Box<[Mutex<Current>]>);

#[derive(Default)]
struct Current {
    base: Base,
    offered: u64,
}

impl Bases {
    pub fn new(catalog: &Catalog) -> Self {
        let slots = 0..=catalog.collections().len();
        Self(slots.map(|_| Mutex::default()).collect())
    }

    /// A copy of `bytes`, packed if that pays.
    pub fn pack(&self, collection: Option<&Collection>, bytes: &[u8]) -> Value {
        if !Base::suits(bytes.len()) {
            return bytes.into();
        }
        let mut current = self.0[collection.map_or(self.0.len() - 1, |it| it.index)].lock();
        current.offered += 1;
        // A base stays in memory while one value refers to it, so they change ever more rarely.
        if current.offered.is_power_of_two() {
            current.base = Base::new(bytes);
        }
        let base = current.base.clone();
        drop(current);
        base.pack(bytes)
    }
}
