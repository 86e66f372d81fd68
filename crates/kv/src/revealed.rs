//! Reads the values that a feed brings in their [portable] form.
//!
//! A server of 0.6.0 packs them against bases. It sends the bytes of a base that the feed's values
//! contain, with zeros in place of the rest, and sends it again whenever a value needs more of it.

use std::collections::BTreeMap;

use tidemark_history::{Base, BaseId, Value, portable};
use tidemark_proto::etcdserverpb::RevealedBases;

/// The receiver's bases, by the sender's ids.
#[derive(Default)]
pub struct ReceivedBases(BTreeMap<BaseId, Base>);

impl ReceivedBases {
    /// Takes the bases that the next values need.
    pub fn learn(&mut self, revealed: RevealedBases) {
        if revealed.starts_afresh {
            self.0.clear();
        }
        (self.0).extend(revealed.bases.iter().map(|it| (it.id, Base::new(&it.text))));
    }

    /// Reads one value.
    pub fn read(&self, bytes: &[u8]) -> Option<Value> {
        portable::read(bytes, |id| self.0.get(&id))
    }
}
