//! Proves that a client's decoder will get through an object.
//!
//! Stored bytes are spliced into lists and watches, where one damaged object would cost a client
//! the whole answer and name no key. So every nested message is walked once, when it arrives.

use std::sync::LazyLock;

use super::schema::{Count, Message, MessageId, NUMBERS, SCHEMA, Type};
use super::wire::{Invalid, Payload, Reader};

/// Far deeper than any kind nests. It bounds the recursion here and in the conversion to JSON.
const MAX_DEPTH: usize = 100;

/// What a field number must be followed by.
#[derive(Clone, Copy)]
enum Expected {
    /// The field is newer than the table. It is passed on as it is.
    Anything,
    Bytes,
    Varint,
    /// One element of a list of numbers, or several packed together.
    Varints,
    Message(MessageId),
}

type Rules = [Expected; NUMBERS];

/// The schema boiled down to one lookup for each field.
static RULES: LazyLock<Vec<Rules>> = LazyLock::new(|| SCHEMA.messages.iter().map(rules).collect());

fn rules(message: &Message) -> Rules {
    let mut rules = [Expected::Anything; NUMBERS];
    for field in &message.fields {
        rules[field.number] = match field.kind {
            Type::Message(message) => Expected::Message(message),
            Type::String | Type::Bytes => Expected::Bytes,
            _ if field.count == Count::List => Expected::Varints,
            _ => Expected::Varint,
        };
    }
    rules
}

pub(super) fn check(message: MessageId, bytes: &[u8]) -> Result<(), Invalid> {
    walk(&RULES, message, bytes, MAX_DEPTH)
}

fn walk(all: &[Rules], message: MessageId, bytes: &[u8], depth: usize) -> Result<(), Invalid> {
    let (rules, mut reader) = (&all[usize::from(message.0)], Reader(bytes));
    let depth = depth.checked_sub(1).ok_or(Invalid)?;
    while let Some((number, payload)) = reader.field()? {
        match (payload, rules.get(number).unwrap_or(&Expected::Anything)) {
            (Payload::Bytes(_), Expected::Bytes)
            | (Payload::Varint(_), Expected::Varint | Expected::Varints)
            | (Payload::Bytes([]), Expected::Message(_))
            | (_, Expected::Anything) => {}
            (Payload::Bytes(nested), Expected::Message(message)) => {
                walk(all, *message, nested, depth)?;
            }
            (Payload::Bytes(packed), Expected::Varints) => {
                let mut packed = Reader(packed);
                while !packed.0.is_empty() {
                    packed.varint()?;
                }
            }
            _ => return Err(Invalid),
        }
    }
    Ok(())
}
