//! Sends bases over a stream whose values come in their [portable] form.
//!
//! A base is the start of an earlier value, which may have been deleted since, or lie outside what the
//! stream may read. So the stream gets only those bytes of a base that its own values contain, with
//! zeros in place of the rest. It gets the base again whenever a value needs more of it.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidemark_history::{Base, BaseId, Value, portable};
use tidemark_proto::etcdserverpb::{RevealedBase, RevealedBases};

/// A stream that knows more bases than this starts afresh. Each costs the sender up to 2 KiB.
/// All the bases in use must fit, or each value would bring a copy of its own for the receiver to keep.
const MAX_KNOWN_BASES: usize = 2 * crate::MAX_DIRECTORIES;

/// One bit for each byte of a base.
type Bits = Vec<u64>;

/// The parts of their bases that some values contain.
#[derive(Default)]
pub struct UsedParts(Vec<(Base, Bits)>);

impl UsedParts {
    /// The portable form of `value`, whose parts it adds to itself.
    pub fn write(&mut self, value: &Value) -> Bytes {
        let mut bytes = Vec::with_capacity(16 + value.held_len());
        portable::write(value, &mut bytes, |packed| {
            let known = self.0.iter().position(|(base, _)| base == packed.base);
            let position = known.unwrap_or_else(|| {
                let words = packed.base.text().len().div_ceil(64);
                self.0.push((packed.base.clone(), vec![0; words]));
                self.0.len() - 1
            });
            let bits = &mut self.0[position].1;
            for (mut start, length) in Base::parts_used(packed.code) {
                let end = start + usize::from(length);
                while start < end {
                    let count = (64 - start % 64).min(end - start);
                    bits[start / 64] |= u64::MAX >> (64 - count) << (start % 64);
                    start += count;
                }
            }
        });
        bytes.into()
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        self.0.iter().map(|(_, bits)| size_of_val(&bits[..])).sum()
    }
}

/// The sender's record of what a stream has been sent of each base.
#[derive(Default)]
pub struct SentBases(BTreeMap<BaseId, Bits>);

impl SentBases {
    /// What has to be sent before the values that `used` has written, if anything.
    pub fn reveal(&mut self, used: &UsedParts) -> Option<RevealedBases> {
        let starts_afresh = self.0.len() > MAX_KNOWN_BASES;
        if starts_afresh {
            self.0.clear();
        }
        let mut bases = Vec::new();
        for (base, needed) in &used.0 {
            let is_new = !self.0.contains_key(&base.id());
            let sent = self.0.entry(base.id()).or_default();
            sent.resize(needed.len(), 0);
            if !is_new
                && needed
                    .iter()
                    .zip(&*sent)
                    .all(|(needed, sent)| needed & !sent == 0)
            {
                continue;
            }
            sent.iter_mut()
                .zip(needed)
                .for_each(|(sent, needed)| *sent |= needed);
            let shown = |(at, byte): (usize, &u8)| byte * (sent[at / 64] >> (at % 64) & 1) as u8;
            bases.push(RevealedBase {
                id: base.id(),
                text: base.text().iter().enumerate().map(shown).collect(),
            });
        }
        (starts_afresh || !bases.is_empty()).then_some(RevealedBases {
            starts_afresh,
            bases,
        })
    }
}

/// The receiver's bases, by the sender's ids.
#[derive(Default)]
pub struct ReceivedBases(BTreeMap<BaseId, Base>);

impl ReceivedBases {
    /// Takes what [`SentBases::reveal`] gave.
    pub fn learn(&mut self, revealed: RevealedBases) {
        if revealed.starts_afresh {
            self.0.clear();
        }
        (self.0).extend(revealed.bases.iter().map(|it| (it.id, Base::new(&it.text))));
    }

    /// Reads what [`UsedParts::write`] gave.
    pub fn read(&self, bytes: &[u8]) -> Option<Value> {
        portable::read(bytes, |id| self.0.get(&id))
    }
}
