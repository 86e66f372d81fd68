//! Converts an object from JSON to the protobuf that Go writes for it.

use std::ops::Range;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use super::Mismatch;
use super::schema::{Count, Field, Form, Message, MessageId, Type};
use super::wire;
use crate::decoded::Text;
use crate::json::Scanner;

type Outcome<T = ()> = Result<T, Mismatch>;

/// Go's zero time, 0001-01-01T00:00:00Z, which it writes as an empty message.
const ZERO_TIME_SECONDS: i64 = -62_135_596_800;

/// The protobuf of the valid JSON object `json`, without an envelope.
pub(crate) fn from_json(message: MessageId, json: &[u8]) -> Outcome<Vec<u8>> {
    let mut out = Vec::with_capacity(json.len() * 2);
    let mut encoder = Encoder::default();
    encoder.object(&mut out, &mut Scanner::new(json), message.get())?;
    Ok(out)
}

#[derive(Default)]
struct Encoder {
    /// For each member of each object that is being read, outermost first, where its encoded
    /// field lies in the output. `None` if it has not been met; empty if it has nothing to write.
    encoded: Vec<Option<Range<usize>>>,
}

impl Encoder {
    /// Encodes the members as they come, and then puts the fields in the order of their numbers.
    fn object(
        &mut self,
        out: &mut Vec<u8>,
        scanner: &mut Scanner,
        message: &'static Message,
    ) -> Outcome {
        require(scanner, b'{', "an object")?;
        let (start, first) = (out.len(), self.encoded.len());
        self.encoded.resize(first + message.members.len(), None);
        let mut expected = 0;
        scanner.object(|scanner, name| {
            let Some(position) = find_member(message, &name, expected) else {
                return skip_type(scanner, message, &name);
            };
            let (field, begins) = (&message.members[position], out.len());
            expected = position + 1;
            self.member(out, scanner, field)
                .map_err(|mismatch| mismatch.within(field.name))?;
            match self.encoded[first + position].replace(begins..out.len()) {
                Some(_) => Err(Mismatch::new(format!("{} is given twice", field.name))),
                None => Ok(()),
            }
        })?;
        let unordered = start..out.len();
        write_in_order(out, message, &self.encoded[first..]);
        out.drain(unordered);
        self.encoded.truncate(first);
        Ok(())
    }

    fn member(&mut self, out: &mut Vec<u8>, scanner: &mut Scanner, field: &Field) -> Outcome {
        match (field.count, field.kind) {
            _ if scanner.peek() == b'n' => Ok(scanner.skip()?),
            (Count::List, kind) => {
                require(scanner, b'[', "an array")?;
                scanner.array(|scanner| self.field(out, scanner, field.number, kind))
            }
            (Count::Map, Type::Message(entry)) => self.map(out, scanner, field.number, entry.get()),
            (_, kind) => self.field(out, scanner, field.number, kind),
        }
    }

    /// Go writes a map's entries sorted by name.
    fn map(
        &mut self,
        out: &mut Vec<u8>,
        scanner: &mut Scanner,
        number: usize,
        entry: &Message,
    ) -> Outcome {
        require(scanner, b'{', "an object")?;
        let (start, mut entries) = (out.len(), Vec::new());
        scanner.object(|scanner, name| -> Outcome {
            let begins = out.len();
            wire::put_nested(out, number, |out| {
                wire::put_bytes(out, 1, &name);
                self.field(out, scanner, 2, entry.fields[1].kind)
            })?;
            entries.push((name, begins..out.len()));
            Ok(())
        })?;
        if !entries.is_sorted_by(|a, b| a.0 <= b.0) {
            let unordered = start..out.len();
            entries.sort_by(|a, b| a.0.cmp(&b.0));
            for (_, entry) in entries {
                out.extend_from_within(entry);
            }
            out.drain(unordered);
        }
        Ok(())
    }

    /// Encodes the value that comes next as one field.
    fn field(
        &mut self,
        out: &mut Vec<u8>,
        scanner: &mut Scanner,
        number: usize,
        kind: Type,
    ) -> Outcome {
        match kind {
            _ if scanner.peek() == b'n' => {
                scanner.skip()?;
                write_zero(out, number, kind);
            }
            Type::String => wire::put_bytes(out, number, &string(scanner)?),
            Type::Bytes => {
                let mut text = string(scanner)?.into_owned();
                text.retain(|byte| !matches!(byte, b'\r' | b'\n'));
                let bytes = STANDARD.decode(text).map_err(|_| expected("base64"))?;
                wire::put_bytes(out, number, &bytes);
            }
            Type::Bool => {
                wire::put_number(out, number, parse::<bool>(scanner, "a boolean")?.into())
            }
            Type::Int32 => {
                let value: i32 = parse(scanner, "a 32-bit integer")?;
                wire::put_number(out, number, i64::from(value) as u64);
            }
            Type::Int64 => {
                let value: i64 = parse(scanner, "a 64-bit integer")?;
                wire::put_number(out, number, value as u64);
            }
            Type::Message(message) => {
                wire::put_nested(out, number, |out| self.message(out, scanner, message.get()))?;
            }
        }
        Ok(())
    }

    fn message(
        &mut self,
        out: &mut Vec<u8>,
        scanner: &mut Scanner,
        message: &'static Message,
    ) -> Outcome {
        match (message.form, scanner.peek()) {
            (Form::Object | Form::Entry, _) => self.object(out, scanner, message)?,
            (Form::Time | Form::MicroTime, _) => write_time(out, &string(scanner)?, message.form)?,
            (Form::Quantity, b'"') => wire::put_bytes(out, 1, scanner.text()?.trim_ascii()),
            (Form::Quantity, b'-' | b'0'..=b'9') | (Form::RawJson, _) => {
                wire::put_bytes(out, 1, &scanner.bytes[scanner.value()?]);
            }
            (Form::Quantity, _) => return Err(expected("a quantity")),
            (Form::IntOrString, b'"') => {
                wire::put_number(out, 1, 1);
                wire::put_number(out, 2, 0);
                self.field(out, scanner, 3, Type::String)?;
            }
            (Form::IntOrString, _) => {
                wire::put_number(out, 1, 0);
                self.field(out, scanner, 2, Type::Int32)?;
                wire::put_bytes(out, 3, b"");
            }
            (Form::Strings, _) => self.member(out, scanner, &message.fields[0])?,
        }
        Ok(())
    }
}

/// Members mostly come in the table's order, so the search starts where the last one ended.
fn find_member(message: &Message, name: &[u8], expected: usize) -> Option<usize> {
    let is_named = |field: &Field| field.name.as_bytes() == name;
    let (earlier, later) = message.members.split_at(expected);
    let found_later = later.iter().position(is_named).map(|nth| expected + nth);
    found_later.or_else(|| earlier.iter().position(is_named))
}

/// Passes an object's `kind` or `apiVersion`, which protobuf has in the envelope only. Any other
/// member that the table lacks could mean something to a newer client.
fn skip_type(scanner: &mut Scanner, message: &Message, name: &[u8]) -> Outcome {
    let has_metadata = message
        .fields
        .first()
        .is_some_and(|it| it.name == "metadata");
    if has_metadata && matches!(name, b"kind" | b"apiVersion") {
        return Ok(scanner.skip()?);
    }
    Err(Mismatch::new(format!(
        "the member {:.64} is not one of {}",
        String::from_utf8_lossy(name),
        message.name
    )))
}

/// Appends a message: the fields that `encoded` has for its members, and zeros for the others.
fn write_in_order(out: &mut Vec<u8>, message: &Message, encoded: &[Option<Range<usize>>]) {
    for &position in message.by_number.iter().flatten() {
        let field = &message.fields[usize::from(position)];
        let encoded = encoded.get(field.member..).unwrap_or_default();
        match (field.inlined(), encoded.first()) {
            (Some(inlined), _) => wire::put_nested(out, field.number, |out| {
                write_in_order(out, inlined.get(), encoded);
            }),
            (None, Some(Some(own))) if !own.is_empty() => out.extend_from_within(own.clone()),
            _ if field.count == Count::Value => write_zero(out, field.number, field.kind),
            _ => {}
        }
    }
}

fn write_zero(out: &mut Vec<u8>, number: usize, kind: Type) {
    match kind {
        Type::Bytes => {}
        Type::String => wire::put_bytes(out, number, b""),
        Type::Bool | Type::Int32 | Type::Int64 => wire::put_number(out, number, 0),
        Type::Message(message) => wire::put_nested(out, number, |out| match message.get().form {
            Form::Time | Form::MicroTime => {}
            Form::Quantity => wire::put_bytes(out, 1, b"0"),
            _ => write_in_order(out, message.get(), &[]),
        }),
    }
}

fn write_time(out: &mut Vec<u8>, text: &[u8], form: Form) -> Outcome {
    let time = str::from_utf8(text)
        .ok()
        .and_then(|text| OffsetDateTime::parse(text, &Rfc3339).ok())
        .ok_or_else(|| expected("a time in RFC 3339"))?;
    let nanos = match form {
        Form::MicroTime => time.microsecond() * 1000,
        _ => 0,
    };
    if (time.unix_timestamp(), time.nanosecond()) != (ZERO_TIME_SECONDS, 0) {
        wire::put_number(out, 1, time.unix_timestamp() as u64);
        wire::put_number(out, 2, nanos.into());
    }
    Ok(())
}

fn string<'a>(scanner: &mut Scanner<'a>) -> Outcome<Text<'a>> {
    require(scanner, b'"', "a string")?;
    Ok(scanner.text()?)
}

fn parse<T: std::str::FromStr>(scanner: &mut Scanner, what: &str) -> Outcome<T> {
    let text = str::from_utf8(&scanner.bytes[scanner.value()?]).ok();
    text.and_then(|text| text.parse().ok())
        .ok_or_else(|| expected(what))
}

fn require(scanner: &mut Scanner, first: u8, what: &str) -> Outcome {
    if scanner.peek() == first {
        Ok(())
    } else {
        Err(expected(what))
    }
}

fn expected(what: &str) -> Mismatch {
    Mismatch::new(format!("{what} was expected"))
}
