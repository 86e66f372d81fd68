//! A value that a member keeps as 0.6.0 packed it, against a base.
//!
//! That release has filled its history by those sizes. Packed anew, the same events can take eight times
//! the memory, and only a leader may compact them. The length of such a code tells of its base's text, so
//! every count, block and feed gets the form that the value has by itself.

use std::borrow::Cow;
use std::sync::Arc;

use super::{Form, Value};
use crate::Base;

pub(super) struct Inherited {
    pub base: Base,
    pub code: Box<[u8]>,
    /// What the value would take by itself, without its outline.
    pub own_length: usize,
}

impl Value {
    /// Like [`Value::from_code`], but keeps the code if it is shorter than the value's own.
    pub(super) fn inheriting(base: &Base, code: &[u8], outline: &[u8]) -> Option<Self> {
        let own = Self::from_code(base, code, outline)?;
        let own_length = own.held_len() - outline.len();
        if own_length <= code.len() {
            return Some(own);
        }
        let held = Arc::new(Inherited {
            base: base.clone(),
            code: code.into(),
            own_length,
        });
        Some(Self::new(own.length, Form::Inherited(held, outline.into())))
    }

    /// Gives it the form that it has by itself, which is quicker to send. One that is being read is left as it is.
    pub fn leave_base(&self) {
        let own = match self.form.read().own(self.length) {
            Cow::Owned(own) => own,
            Cow::Borrowed(_) => return,
        };
        self.try_set(own);
    }
}

impl Form {
    /// The form on which no other value has a bearing.
    pub(super) fn own(&self, length: usize) -> Cow<'_, Self> {
        match self {
            Self::Inherited(held, outline) => {
                Cow::Owned(Self::repacked(&held.base, &held.code, length, outline))
            }
            _ => Cow::Borrowed(self),
        }
    }
}
