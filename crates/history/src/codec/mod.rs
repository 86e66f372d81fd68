//! Packs a value against a fixed base, and unpacks that or what earlier releases packed.
//!
//! A code's length shows in answers and metrics. If it depended on another value, a caller could read
//! that value by writing guesses at it. So the packer takes no base from its caller.
//!
//! A code is a list of steps, and then the literal bytes that they consume:
//!
//! ```text
//! number of steps u24 | number of the fixed base u8 | steps | literals
//! step: literal length u8 | copy length u8 | copy source u16
//! ```
//!
//! A step appends its literals, and then copies from the base or from what has been unpacked so far.
//! Runs of hexadecimal digits, which are most of what is unique to an object, take half the room
//! (journal/records.md has the figures).

mod fixed;
mod pack;

use std::sync::{Arc, OnceLock};

use sha2::{Digest, Sha256};

pub use self::fixed::KnownBases;
use self::pack::WordIndex;
pub(crate) use self::pack::pack;

/// As in 0.6.0. A base's id depends on it.
const MAX_BASE_BYTES: usize = 16 << 10;
/// Set in a literal length if the literals are hexadecimal digits. The length then counts pairs.
const IS_HEX: u8 = 0x80;
/// Set in a source if the rest of it is a distance back in the value, and not a position in the base.
const IS_OWN: u16 = 0x8000;
/// Unpacking copies this many bytes at a time, and lets the next step overwrite the excess.
const STRIDE: usize = 32;

/// The text that a code refers to. It is a fixed one, or for a code of 0.6.0 the start of an earlier value.
#[derive(Clone)]
pub struct Base(Arc<Text>);

/// Names a base by its text, alike in every process and every history.
pub type BaseId = u64;

struct Text {
    /// It ends in [`STRIDE`] zeros that are no part of it.
    padded: Box<[u8]>,
    id: OnceLock<BaseId>,
    /// What its codes name it by. Zero unless it is a fixed base.
    number: u8,
    words: OnceLock<WordIndex>,
}

type Step = [u8; 4];

impl Base {
    /// The base that 0.6.0 took from `sample`.
    pub fn new(sample: &[u8]) -> Self {
        Self::numbered(0, &sample[..sample.len().min(MAX_BASE_BYTES)])
    }

    fn numbered(number: u8, text: &[u8]) -> Self {
        Self(Arc::new(Text {
            padded: [text, &[0; STRIDE]].concat().into(),
            id: OnceLock::new(),
            number,
            words: OnceLock::new(),
        }))
    }

    /// The base of values that refer to nothing but themselves.
    pub fn empty() -> &'static Self {
        Self::fixed(0).expect("it is the first")
    }

    /// The fixed base that `code` names, if this release has it.
    pub(crate) fn of_code(code: &[u8]) -> Option<&'static Self> {
        Self::fixed(split(code)?.0)
    }

    fn number(&self) -> u8 {
        self.0.number
    }

    /// The start of its text's SHA-256. With a faster hash, a writer could craft a value whose id
    /// is that of another directory's base. Logs hold these, so this must never change.
    pub fn id(&self) -> BaseId {
        *self.0.id.get_or_init(|| {
            let digest = Sha256::digest(self.text());
            u64::from_le_bytes(*digest.first_chunk().expect("it has 32 bytes"))
        })
    }

    /// What values refer to.
    pub fn text(&self) -> &[u8] {
        &self.0.padded[..self.0.padded.len() - STRIDE]
    }

    /// The length that `code` unpacks to, or `None` if it is not a code for this base.
    pub(crate) fn check(&self, code: &[u8]) -> Option<usize> {
        let (number, steps, literals) = split(code)?;
        let base_length = self.text().len();
        let (mut length, mut consumed, mut fits) = (0, 0, number == self.number());
        for &step in steps {
            let (literal, is_hex, copy, source, is_own) = parse(step);
            consumed += literal;
            length += literal << usize::from(is_hex);
            // No branch, since the kinds of step follow no pattern.
            fits &= (is_own & (copy <= source) & (source <= length))
                | (!is_own & (source + copy <= base_length));
            length += copy;
        }
        (fits && consumed == literals.len()).then_some(length)
    }

    /// Appends the `length` bytes of a code that was packed against this base, or has passed
    /// [`Base::check`].
    pub(crate) fn unpack(&self, code: &[u8], length: usize, out: &mut Vec<u8>) {
        let (_, steps, mut literals) = split(code).expect("the code was checked");
        let start = out.len();
        out.resize(start + length + STRIDE, 0);
        let (value, mut end) = (&mut out[start..], 0);
        for &step in steps {
            let (literal, is_hex, copy, source, is_own) = parse(step);
            if is_hex {
                spell_hex(&literals[..literal], &mut value[end..]);
                end += literal;
            } else if literal + STRIDE <= literals.len() {
                copy_in_strides(literals, &mut value[end..], literal);
            } else {
                value[end..end + literal].copy_from_slice(&literals[..literal]);
            }
            (literals, end) = (&literals[literal..], end + literal);
            if !is_own {
                copy_in_strides(&self.0.padded[source..], &mut value[end..], copy);
            } else {
                for done in (0..copy).step_by(STRIDE) {
                    let from = end - source + done;
                    value.copy_within(from..from + STRIDE, end + done);
                }
            }
            end += copy;
        }
        assert_eq!(end, length, "a packed value was damaged in memory");
        out.truncate(start + length);
    }
}

/// The number of its base, its steps and its literals. 0.7.0 reads that number as part of the count, and
/// so refuses a code that names a fixed base.
fn split(code: &[u8]) -> Option<(u8, &[Step], &[u8])> {
    let (&[low, middle, high, number], rest) = code.split_first_chunk()?;
    let length = u32::from_le_bytes([low, middle, high, 0]) as usize * size_of::<Step>();
    let (steps, literals) = rest.split_at_checked(length)?;
    Some((number, steps.as_chunks().0, literals))
}

/// The literal length, whether that counts pairs of digits, the copy length, its source, and whether
/// that is a distance.
#[inline(always)]
fn parse([literal, copy, low, high]: Step) -> (usize, bool, usize, usize, bool) {
    let source = u16::from_le_bytes([low, high]);
    (
        usize::from(literal & !IS_HEX),
        literal & IS_HEX != 0,
        usize::from(copy),
        usize::from(source & !IS_OWN),
        source & IS_OWN != 0,
    )
}

/// Copies at least `length` bytes, and at most a stride more.
#[inline(always)]
fn copy_in_strides(from: &[u8], to: &mut [u8], length: usize) {
    let mut done = 0;
    loop {
        to[done..done + STRIDE].copy_from_slice(&from[done..done + STRIDE]);
        done += STRIDE;
        if done >= length {
            return;
        }
    }
}

/// Writes two digits for each of `pairs`, eight digits at a time.
fn spell_hex(pairs: &[u8], to: &mut [u8]) {
    const ONES: u64 = u64::MAX / 0xff;
    let (pairs, rest) = pairs.as_chunks::<4>();
    let last = std::array::from_fn(|at| rest.get(at).copied().unwrap_or(0));
    let groups = pairs.iter().chain((!rest.is_empty()).then_some(&last));
    for (group, to) in groups.zip(to.as_chunks_mut::<8>().0) {
        let word = u64::from(u32::from_le_bytes(*group));
        let word = (word | word << 16) & 0x0000_ffff_0000_ffff;
        let word = (word | word << 8) & 0x00ff_00ff_00ff_00ff;
        let digits = (word | word << 4) & (ONES * 0x0f);
        let is_letter = (digits + ONES * 6) >> 4 & ONES;
        *to = (digits + ONES * u64::from(b'0') + is_letter * u64::from(b'a' - b'9' - 1))
            .to_le_bytes();
    }
}
