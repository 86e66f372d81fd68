//! Picks strings and messages out of Kubernetes' protobuf by their field numbers.

use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};

/// The object inside a stored value or an answer. Other encodings have none.
pub fn unwrap_envelope(value: &[u8]) -> Option<&[u8]> {
    fields(value.strip_prefix(b"k8s\0")?, 2).next()
}

/// Each occurrence of a string or message field. It ends early at bytes that are not protobuf.
pub fn fields(mut message: &[u8], number: u32) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        while !message.is_empty() {
            let (found, wire_type) = decode_key(&mut message).ok()?;
            if (found, wire_type) == (number, WireType::LengthDelimited) {
                let length = decode_varint(&mut message).ok()?;
                return message.split_off(..usize::try_from(length).ok()?);
            }
            skip_field(wire_type, found, &mut message, DecodeContext::default()).ok()?;
        }
        None
    })
}

/// The first string at a path of field numbers. It is empty if there is none.
pub fn bytes<'a>(message: &'a [u8], path: &[u32]) -> &'a [u8] {
    let inner = |message, &number| fields(message, number).next();
    path.iter().try_fold(message, inner).unwrap_or_default()
}

/// The same, with whatever is not UTF-8 replaced. Two different names can therefore give one text.
pub fn text(message: &[u8], path: &[u32]) -> String {
    String::from_utf8_lossy(bytes(message, path)).into_owned()
}

/// Whether any string at a path of field numbers, each of which may repeat, equals `wanted`.
pub fn contains(message: &[u8], path: &[u32], wanted: &str) -> bool {
    match path {
        [] => message == wanted.as_bytes(),
        [number, rest @ ..] => fields(message, *number).any(|inner| contains(inner, rest, wanted)),
    }
}

/// Builds the message that has `value` at `path` and nothing else.
#[cfg(test)]
pub fn nest(path: &[u32], value: impl AsRef<[u8]>) -> Vec<u8> {
    let wrap = |inner: Vec<u8>, number: &u32| {
        let mut outer = Vec::new();
        prost::encoding::bytes::encode(*number, &inner, &mut outer);
        outer
    };
    path.iter().rev().fold(value.as_ref().to_vec(), wrap)
}

/// The stored value of the object that has these fields.
#[cfg(test)]
pub fn envelope(fields: &[Vec<u8>]) -> Vec<u8> {
    [b"k8s\0".to_vec(), nest(&[2], fields.concat())].concat()
}
