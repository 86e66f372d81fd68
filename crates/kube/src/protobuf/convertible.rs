//! Proves that an object converts to JSON, in a third of the time that converting it takes.
//!
//! A list must know that before its first byte, because it can fail or change its encoding only until
//! then. The proof covers what Go's encoder writes. Any other object has to be converted to find out.

use std::sync::LazyLock;

use super::schema::{Count, Form, Message, MessageId, NUMBERS, SCHEMA, Type};
use super::to_json::{NANOS, SECONDS};
use super::wire::{Payload, Reader};
use crate::json;

/// What a field must hold, beyond the wire type that [`check`](super::check) has seen.
#[derive(Clone, Copy)]
enum Expected {
    Unknown,
    /// The field was retired, and older releases wrote it empty.
    Zero,
    Anything,
    Seconds,
    Nanos,
    /// Which of a number and a string the message holds.
    Choice,
    Json,
    Message(MessageId),
    Messages(MessageId),
}

type Rules = [Expected; NUMBERS];

static RULES: LazyLock<Vec<Rules>> = LazyLock::new(|| SCHEMA.messages.iter().map(rules).collect());

fn rules(message: &Message) -> Rules {
    let mut rules = [Expected::Unknown; NUMBERS];
    rules[..message.by_number.len()].fill(Expected::Zero);
    for field in &message.fields {
        rules[field.number] = match (message.form, field.number, field.kind, field.count) {
            (Form::Time | Form::MicroTime, 1, ..) => Expected::Seconds,
            (Form::Time | Form::MicroTime, ..) => Expected::Nanos,
            (Form::IntOrString, 1, ..) => Expected::Choice,
            (Form::RawJson, ..) => Expected::Json,
            (.., Type::Message(inner), Count::List | Count::Map) => Expected::Messages(inner),
            (.., Type::Message(inner), _) => Expected::Message(inner),
            _ => Expected::Anything,
        };
    }
    rules
}

/// Whether [`to_json`](super::to_json) is sure to succeed, with all on one line. `object` must have
/// passed the check of its message, which bounds the recursion.
pub(super) fn is_convertible(message: MessageId, object: &[u8]) -> bool {
    walk(&RULES, message, object)
}

fn walk(all: &[Rules], message: MessageId, bytes: &[u8]) -> bool {
    let (rules, mut reader) = (&all[usize::from(message.0)], Reader(bytes));
    let mut messages_seen = 0_u64;
    while let Ok(Some((number, payload))) = reader.field() {
        let is_expected = match (rules.get(number).unwrap_or(&Expected::Unknown), payload) {
            (Expected::Anything, _) => true,
            (Expected::Zero, _) => payload.is_zero(),
            (Expected::Seconds, Payload::Varint(it)) => SECONDS.contains(&(it as i64)),
            (Expected::Nanos, Payload::Varint(it)) => NANOS.contains(&(it as i32)),
            (Expected::Choice, Payload::Varint(it)) => it <= 1,
            (Expected::Json, Payload::Bytes(raw)) => {
                raw.is_empty() || json::require_one_value(raw) == Ok(json::Lines::One)
            }
            (&Expected::Message(inner), Payload::Bytes(nested)) => {
                let is_first = messages_seen >> number & 1 == 0;
                messages_seen |= 1 << number;
                is_first && (nested.is_empty() || walk(all, inner, nested))
            }
            (&Expected::Messages(inner), Payload::Bytes(nested)) => walk(all, inner, nested),
            _ => false,
        };
        if !is_expected {
            return false;
        }
    }
    true
}
