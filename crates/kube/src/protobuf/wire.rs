//! Protobuf's wire format: fields as a number and a payload, with no meaning attached.

use crate::decoded::Defect;

const VARINT: u64 = 0;
const FIXED_64: u64 = 1;
const DELIMITED: u64 = 2;
const FIXED_32: u64 = 5;
const MAX_NUMBER: u64 = (1 << 29) - 1;

/// The bytes are not protobuf, or not of the expected message.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Invalid;

impl From<Invalid> for Defect {
    fn from(_: Invalid) -> Self {
        Self::Protobuf
    }
}

impl From<Invalid> for super::Mismatch {
    fn from(invalid: Invalid) -> Self {
        Defect::from(invalid).into()
    }
}

/// What follows a field's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Payload<'a> {
    Varint(u64),
    Bytes(&'a [u8]),
    /// Four or eight bytes. No Kubernetes type has these.
    Fixed,
}

impl<'a> Payload<'a> {
    pub fn bytes(self) -> Result<&'a [u8], Invalid> {
        match self {
            Self::Bytes(bytes) => Ok(bytes),
            _ => Err(Invalid),
        }
    }

    pub fn varint(self) -> Result<u64, Invalid> {
        match self {
            Self::Varint(number) => Ok(number),
            _ => Err(Invalid),
        }
    }

    /// Whether it is 0, false or empty.
    pub fn is_zero(self) -> bool {
        matches!(self, Self::Varint(0) | Self::Bytes([]))
    }
}

/// The fields of a message that have not been read yet.
#[derive(Clone, Copy)]
pub(crate) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    /// The next field's number and payload, or `None` at the end.
    #[inline(always)]
    pub fn field(&mut self) -> Result<Option<(usize, Payload<'a>)>, Invalid> {
        if self.0.is_empty() {
            return Ok(None);
        }
        let tag = self.varint()?;
        let payload = match tag & 7 {
            DELIMITED => {
                let length = self.varint()?;
                Payload::Bytes(self.take(length)?)
            }
            VARINT => Payload::Varint(self.varint()?),
            FIXED_64 => self.take(8).map(|_| Payload::Fixed)?,
            FIXED_32 => self.take(4).map(|_| Payload::Fixed)?,
            _ => return Err(Invalid),
        };
        match tag >> 3 {
            number @ 1..=MAX_NUMBER => Ok(Some((number as usize, payload))),
            _ => Err(Invalid),
        }
    }

    #[inline(always)]
    pub fn varint(&mut self) -> Result<u64, Invalid> {
        let (number, rest) = match *self.0 {
            [only @ ..0x80, ref rest @ ..] => (only.into(), rest),
            [low, high @ ..0x80, ref rest @ ..] => {
                (u64::from(low & 0x7f) | u64::from(high) << 7, rest)
            }
            _ => long_varint(self.0)?,
        };
        self.0 = rest;
        Ok(number)
    }

    #[inline(always)]
    fn take(&mut self, length: u64) -> Result<&'a [u8], Invalid> {
        let taken;
        (taken, self.0) = self.0.split_at_checked(length as usize).ok_or(Invalid)?;
        Ok(taken)
    }
}

fn long_varint(bytes: &[u8]) -> Result<(u64, &[u8]), Invalid> {
    let mut number = 0;
    for (nth, &byte) in bytes.iter().enumerate().take(10) {
        number |= u64::from(byte & 0x7f) << (7 * nth);
        if byte < 0x80 {
            return Ok((number, &bytes[nth + 1..]));
        }
    }
    Err(Invalid)
}

/// The payloads of the fields 1 to `N` of a small message. Of a repeated one, the last counts.
#[inline(always)]
pub(crate) fn first_fields<const N: usize>(
    message: &[u8],
) -> Result<[Option<Payload<'_>>; N], Invalid> {
    let (mut reader, mut found) = (Reader(message), [None; N]);
    while let Some((number, payload)) = reader.field()? {
        if let Some(slot) = found.get_mut(number - 1) {
            *slot = Some(payload);
        }
    }
    Ok(found)
}

/// The same for fields that hold bytes. An absent one is empty.
#[inline(always)]
pub(crate) fn first_strings<const N: usize>(message: &[u8]) -> Result<[&[u8]; N], Invalid> {
    let mut strings = [&message[..0]; N];
    for (string, payload) in strings.iter_mut().zip(first_fields::<N>(message)?) {
        if let Some(payload) = payload {
            *string = payload.bytes()?;
        }
    }
    Ok(strings)
}

#[inline]
fn put_varint(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

fn varint_length(number: usize) -> usize {
    (number | 1).ilog2() as usize / 7 + 1
}

/// The length of a field whose payload is `length` bytes.
pub(crate) fn field_length(number: usize, length: usize) -> usize {
    varint_length(number << 3) + varint_length(length) + length
}

#[inline]
pub(crate) fn put_number(out: &mut Vec<u8>, number: usize, value: u64) {
    put_varint(out, (number as u64) << 3 | VARINT);
    put_varint(out, value);
}

/// Begins a field. The caller appends its `length` bytes.
#[inline]
pub(crate) fn open_field(out: &mut Vec<u8>, number: usize, length: usize) {
    put_varint(out, (number as u64) << 3 | DELIMITED);
    put_varint(out, length as u64);
}

#[inline]
pub(crate) fn put_bytes(out: &mut Vec<u8>, number: usize, bytes: &[u8]) {
    open_field(out, number, bytes.len());
    out.extend_from_slice(bytes);
}

/// Appends a field whose length is known only once `contents` has appended them.
pub(crate) fn put_nested<T>(
    out: &mut Vec<u8>,
    number: usize,
    contents: impl FnOnce(&mut Vec<u8>) -> T,
) -> T {
    open_field(out, number, 0);
    let start = out.len();
    let outcome = contents(out);
    let length = out.len() - start;
    // One byte was set aside for the length. A longer one moves the contents.
    let further = varint_length(length) - 1;
    if further > 0 {
        out.resize(out.len() + further, 0);
        out.copy_within(start..start + length, start + further);
    }
    for nth in 0..=further {
        let continues = if nth < further { 0x80 } else { 0 };
        out[start - 1 + nth] = (length >> (7 * nth)) as u8 & 0x7f | continues;
    }
    outcome
}
