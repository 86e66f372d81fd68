//! A value that a member keeps as 0.6.0 packed it, against a base.
//!
//! That release has filled its history by those sizes. Packed anew, the same events can take eight times
//! the memory, and only a leader may compact them. The length of such a code tells of its base's text, so
//! every count, block and feed gets the form that the value has by itself.

use std::borrow::Cow;
use std::sync::Arc;

use super::{Form, MAX_PACKED_BYTES, Value};
use crate::{Base, KnownBases};

#[derive(Clone)]
pub(super) struct Inherited {
    pub base: Base,
    pub code: Box<[u8]>,
    pub outline: Box<[u8]>,
    /// What the value would take by itself, without its outline.
    pub own_length: usize,
}

impl Value {
    /// Takes a code of 0.6.0, if it can be unpacked. It is packed anew, unless that would make it longer.
    pub(super) fn inheriting(base: &Base, code: &[u8], outline: &[u8]) -> Option<Self> {
        let length = base.check(code).filter(|&it| it <= MAX_PACKED_BYTES)?;
        let inherited = |own_length| {
            let held = Inherited {
                base: base.clone(),
                code: code.into(),
                outline: outline.into(),
                own_length,
            };
            Form::Inherited(Arc::new(held))
        };
        let own = Self::new(length, inherited(0).packed_anew(length, KnownBases::ALL));
        match own.held_len() - outline.len() {
            own_length if own_length <= code.len() => Some(own),
            own_length => Some(Self::new(length, inherited(own_length))),
        }
    }

    /// Gives it the form that it has by itself, which is quicker to send. One that is being read is left as it is.
    pub fn leave_base(&self) {
        let own = match self.form.read().for_reader(self.length, KnownBases::ALL) {
            Cow::Owned(own) => own,
            Cow::Borrowed(_) => return,
        };
        self.try_set(own);
    }
}
