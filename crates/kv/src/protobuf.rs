//! Encodes records as protobuf where they lie, with no `KeyValue` built on the way.
//!
//! Fields may come in any order, so a message with records in it is its other fields, encoded by
//! prost, followed by these.

use prost::encoding::{
    DecodeContext, WireType, decode_key, decode_varint, encode_key, encode_varint,
    encoded_len_varint, skip_field,
};
use tidemark_history::ValueRef;

use crate::block::Entry;

/// `KeyValue.value`.
const VALUE: u32 = 5;

/// The length of a field that holds `length` bytes. Every tag used here fits in one byte.
pub fn field_len(length: usize) -> usize {
    1 + encoded_len_varint(length as u64) + length
}

/// Begins a field that holds `length` bytes.
pub fn put_field(out: &mut Vec<u8>, tag: u32, length: usize) {
    encode_key(tag, WireType::LengthDelimited, out);
    encode_varint(length as u64, out);
}

/// The length of what [`put_key_value`] appends.
pub fn key_value_field_len(entry: &Entry) -> usize {
    field_len(key_value_len(entry))
}

/// Appends a field that holds an `mvccpb.KeyValue`.
pub fn put_key_value(out: &mut Vec<u8>, tag: u32, entry: &Entry) {
    put_key_value_head(out, tag, entry);
    entry.value.append_to(out);
}

/// The same without the bytes of the value, which come last.
pub fn put_key_value_head(out: &mut Vec<u8>, tag: u32, entry: &Entry) {
    put_field(out, tag, key_value_len(entry));
    for (tag, number) in numbers(entry) {
        encode_key(tag, WireType::Varint, out);
        encode_varint(number, out);
    }
    for (tag, bytes) in strings(entry) {
        put_field(out, tag, bytes.len());
        if tag != VALUE {
            bytes.append_to(out);
        }
    }
}

fn key_value_len(entry: &Entry) -> usize {
    let numbers: usize = numbers(entry)
        .map(|(_, number)| 1 + encoded_len_varint(number))
        .sum();
    numbers
        + strings(entry)
            .map(|(_, bytes)| field_len(bytes.len()))
            .sum::<usize>()
}

fn numbers(entry: &Entry) -> impl Iterator<Item = (u32, u64)> {
    [
        (2, entry.create_revision),
        (3, entry.mod_revision),
        (4, entry.version),
        (6, entry.lease),
    ]
    .into_iter()
    .filter(|&(_, number)| number != 0)
    .map(|(tag, number)| (tag, number as u64))
}

fn strings<'a>(entry: &Entry<'a>) -> impl Iterator<Item = (u32, ValueRef<'a>)> {
    [(1, ValueRef::Slice(entry.key)), (VALUE, entry.value)]
        .into_iter()
        .filter(|(_, bytes)| !bytes.is_empty())
}

/// The tags and contents of a message's length-delimited fields, as far as it is well formed.
pub fn fields(mut message: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    std::iter::from_fn(move || {
        loop {
            if message.is_empty() {
                return None;
            }
            let (tag, wire_type) = decode_key(&mut message).ok()?;
            if wire_type == WireType::LengthDelimited {
                let length = decode_varint(&mut message).ok()?.try_into().ok()?;
                return Some((tag, message.split_off(..length)?));
            }
            skip_field(wire_type, tag, &mut message, DecodeContext::default()).ok()?;
        }
    })
}
