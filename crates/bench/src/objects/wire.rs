//! Protobuf's wire format, as far as Kubernetes' objects use it: varints and counted bytes.

use prost::encoding::{WireType, decode_key, decode_varint, encode_key, encode_varint};

/// A message that is being written. Fields come out in the order of the calls.
pub struct Message(pub Vec<u8>);

impl AsRef<[u8]> for Message {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Message {
    pub fn new() -> Self {
        // Most messages fit, and so never have to grow.
        Self(Vec::with_capacity(128))
    }

    /// Text, bytes or an inner message.
    pub fn with(mut self, number: u32, value: impl AsRef<[u8]>) -> Self {
        encode_key(number, WireType::LengthDelimited, &mut self.0);
        encode_varint(value.as_ref().len() as u64, &mut self.0);
        self.0.extend_from_slice(value.as_ref());
        self
    }

    pub fn with_each(self, number: u32, values: impl IntoIterator<Item = Self>) -> Self {
        values
            .into_iter()
            .fold(self, |message, value| message.with(number, value))
    }

    /// An integer or a boolean.
    pub fn with_number(mut self, number: u32, value: u64) -> Self {
        encode_key(number, WireType::Varint, &mut self.0);
        encode_varint(value, &mut self.0);
        self
    }
}

/// Takes a field's number and the length of its bytes, which is zero for a varint, off the front.
pub fn take_header(input: &mut &[u8]) -> Option<(u32, usize)> {
    let (number, wire_type) = decode_key(input).ok()?;
    let value = decode_varint(input).ok()?;
    match wire_type {
        WireType::Varint => Some((number, 0)),
        WireType::LengthDelimited => Some((number, value.try_into().ok()?)),
        _ => None,
    }
}

/// Takes a field off the front. Leaves the input alone if it does not begin with a whole field.
pub fn take_field<'a>(input: &mut &'a [u8]) -> Option<(u32, &'a [u8])> {
    let mut rest = *input;
    let (number, length) = take_header(&mut rest)?;
    let (value, rest) = rest.split_at_checked(length)?;
    *input = rest;
    Some((number, value))
}

/// The bytes of each field with this number.
pub fn repeated(mut message: &[u8], number: u32) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || take_field(&mut message))
        .filter_map(move |(found, value)| (found == number).then_some(value))
}

/// The bytes at a path of field numbers. As in protobuf, what is absent is empty.
pub fn at<'a>(message: &'a [u8], path: &[u32]) -> &'a [u8] {
    path.iter().fold(message, |message, &number| {
        repeated(message, number).next().unwrap_or_default()
    })
}

/// The integer in the first field with this number.
pub fn number_at(mut message: &[u8], number: u32) -> Option<u64> {
    loop {
        let mut field = message;
        if decode_key(&mut field).ok()? == (number, WireType::Varint) {
            return decode_varint(&mut field).ok();
        }
        take_field(&mut message)?;
    }
}
