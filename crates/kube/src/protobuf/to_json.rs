//! Converts an object from protobuf to the JSON that Go writes for it.

use std::ops::Range;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use time::OffsetDateTime;

use super::Mismatch;
use super::layout::{METADATA, RESOURCE_VERSION};
use super::schema::{Count, Field, Form, Message, MessageId, NUMBERS, Type};
use super::wire::{self, Payload, Reader};
use crate::collection::Collection;
use crate::decoded::Span;
use crate::json::{self, Lines};

type Outcome<T = ()> = Result<T, Mismatch>;

/// The times that JSON can hold, which are the years 0 to 9999.
pub(super) const SECONDS: Range<i64> = -62_167_219_200..253_402_300_800;
pub(super) const NANOS: Range<i32> = 0..1_000_000_000;

/// The JSON of `object`, without `kind` and `apiVersion`, and its layout. It must have passed the check of its
/// message, which bounds how deep it nests. It leaves out the fields that Kubernetes has removed, as
/// a newer kube-apiserver does. Behind a gateway, the kube-apiserver that showed the object still has
/// all its fields, so there one that holds anything fails it.
///
/// The object has a name and a revision. If it `is_proven` to [convert](super::convertible), the JSON
/// that it holds is not checked again.
pub(crate) fn to_json(
    collection: &Collection,
    message: MessageId,
    object: &[u8],
    is_proven: bool,
) -> Outcome<(Vec<u8>, json::Layout)> {
    let mut writer = Writer {
        is_proven,
        ..Writer::for_collection(collection, object)
    };
    writer.object(message.get(), object)?;
    let body = Span::from(0..writer.out.len());
    let spans = writer.metadata.zip(writer.resource_version);
    let (metadata, resource_version) = spans.ok_or_else(|| Mismatch::new("it has no metadata"))?;
    let layout = json::Layout::of_converted([body, metadata, resource_version], writer.lines);
    Ok((writer.out, layout))
}

pub(crate) struct Converted {
    pub json: Vec<u8>,
    /// Whether a string was not UTF-8, and has U+FFFD in `json`.
    pub has_repaired_text: bool,
}

/// The same for the object of a write, which need not have been checked yet.
pub(crate) fn checked_to_json(message: MessageId, object: &[u8]) -> Outcome<Converted> {
    super::check::check(message, object)?;
    let mut writer = Writer {
        has_repaired_text: Some(false),
        ..Writer::new(object)
    };
    writer.object(message.get(), object)?;
    Ok(Converted {
        json: writer.out,
        has_repaired_text: writer.has_repaired_text == Some(true),
    })
}

/// The same without whatever does not convert. It is for finding fields, and is never served.
pub(super) fn to_json_as_far_as_possible(message: MessageId, object: &[u8]) -> Vec<u8> {
    let mut writer = Writer {
        drops_anything: true,
        ..Writer::new(object)
    };
    // The check has been through all that could still fail it.
    _ = writer.object(message.get(), object);
    writer.out
}

struct Writer<'a> {
    out: Vec<u8>,
    /// The fields of each message that is being written, outermost first. JSON has the
    /// fields in another order than protobuf, so a message's are all found before any is written.
    found: Vec<Found<'a>>,
    drops_retired: bool,
    former_nulls: &'static [&'static str],
    drops_anything: bool,
    /// `None` if nobody asks, which spares readers the check.
    has_repaired_text: Option<bool>,
    is_proven: bool,
    lines: Lines,
    /// Where in `out` the values of the object's own `metadata` and `resourceVersion` lie.
    metadata: Option<Span>,
    resource_version: Option<Span>,
}

#[derive(Clone, Copy)]
struct Found<'a> {
    /// Of a list or a map the first element, and otherwise the occurrence that counts.
    payload: Payload<'a>,
    /// How many further elements there are, somewhere in `rest`.
    further: usize,
    rest: Reader<'a>,
}

/// Where one message's fields are in [`Writer::found`].
struct Fields {
    first: usize,
    /// A bit for each position that was found.
    present: u64,
    /// At those positions, how far after `first` the field is.
    offsets: [u8; NUMBERS],
}

impl Fields {
    fn index(&self, position: usize) -> Option<usize> {
        (self.present >> position & 1 == 1)
            .then(|| self.first + usize::from(self.offsets[position]))
    }
}

impl<'a> Writer<'a> {
    fn new(object: &[u8]) -> Self {
        Self {
            out: Vec::with_capacity(object.len() * 2 + 64),
            found: Vec::with_capacity(256),
            drops_retired: true,
            former_nulls: &[],
            drops_anything: false,
            has_repaired_text: None,
            is_proven: false,
            lines: Lines::One,
            metadata: None,
            resource_version: None,
        }
    }

    fn for_collection(collection: &Collection, object: &[u8]) -> Self {
        Self {
            drops_retired: !collection.is_behind_gateway,
            former_nulls: collection.former_nulls,
            ..Self::new(object)
        }
    }

    fn object(&mut self, message: &'static Message, bytes: &'a [u8]) -> Outcome {
        self.out.push(b'{');
        // kube-apiserver gives a stateful set's claim templates their type when it writes JSON.
        if !self.found.is_empty() && message.name == "core/v1.PersistentVolumeClaim" {
            self.out
                .extend_from_slice(br#""kind":"PersistentVolumeClaim","apiVersion":"v1","#);
        }
        self.members(message, bytes)?;
        self.close(b'}');
        Ok(())
    }

    /// Every member and element is written with a comma after it. This takes back the last one.
    fn close(&mut self, bracket: u8) {
        self.out.pop_if(|last| *last == b',');
        self.out.push(bracket);
    }

    fn members(&mut self, message: &'static Message, bytes: &'a [u8]) -> Outcome {
        let fields = self.find_fields(message, bytes)?;
        // Most of a message's fields are absent, and need no look.
        let mut unwritten = fields.present | message.shown_if_absent;
        while unwritten != 0 {
            let position = unwritten.trailing_zeros() as usize;
            unwritten &= unwritten - 1;
            let field = &message.fields[position];
            let before = (self.out.len(), self.found.len());
            match self.member(field, fields.index(position).map(|at| self.found[at])) {
                Err(_) if self.drops_anything => {
                    self.out.truncate(before.0);
                    self.found.truncate(before.1);
                }
                outcome => outcome.map_err(|mismatch| mismatch.within(field.name))?,
            }
        }
        self.found.truncate(fields.first);
        Ok(())
    }

    #[inline(always)]
    fn find_fields(&mut self, message: &'static Message, bytes: &'a [u8]) -> Outcome<Fields> {
        let mut rest = Reader(bytes);
        let mut fields = Fields {
            first: self.found.len(),
            present: 0,
            offsets: [0; NUMBERS],
        };
        while let Some((number, payload)) = rest.field()? {
            let Some(position) = message.position(number) else {
                // Numbers are never used again, so a gap is a field that was retired. Older
                // releases wrote those even when they held nothing.
                let is_retired = number < message.by_number.len();
                if self.drops_anything || (is_retired && (self.drops_retired || payload.is_zero()))
                {
                    continue;
                }
                return Err(unknown(message, number));
            };
            let field = &message.fields[position];
            let new = Found {
                payload,
                further: 0,
                rest,
            };
            let known = fields.index(position).map(|at| &mut self.found[at]);
            match (known, field.count, field.kind) {
                (Some(found), Count::List | Count::Map, _) => found.further += 1,
                (Some(_), _, Type::Message(_)) if !self.drops_anything => {
                    return Err(Mismatch::new(format!("{} is given twice", field.name)));
                }
                (Some(found), ..) => *found = new,
                (None, ..) => {
                    fields.present |= 1 << position;
                    fields.offsets[position] = (self.found.len() - fields.first) as u8;
                    self.found.push(new);
                }
            }
        }
        Ok(fields)
    }

    fn member(&mut self, field: &Field, found: Option<Found<'a>>) -> Outcome {
        let payload = found.map_or(zero(field.kind), |found| found.payload);
        if let Some(inlined) = field.inlined() {
            return self.members(inlined.get(), payload.bytes()?);
        }
        let is_empty = match field.count {
            // Go writes every such field that it knows, so the writer's release did not have this one.
            Count::Value if found.is_none() && field.kind != Type::Bytes => return Ok(()),
            Count::Value => payload.is_zero(),
            _ => found.is_none(),
        };
        let was_null = || {
            let can_be_null = field.count != Count::Value || field.kind != Type::String;
            can_be_null && self.former_nulls.contains(&field.name)
        };
        if field.is_optional && is_empty && !was_null() {
            return Ok(());
        }
        self.out.push(b'"');
        self.out.extend_from_slice(field.name.as_bytes());
        self.out.extend_from_slice(b"\":");
        let start = self.out.len();
        match (found, field.count) {
            (Some(found), Count::List) => self.elements(field, found, *b"[]")?,
            (Some(found), Count::Map) => self.elements(field, found, *b"{}")?,
            (Some(_), _) => self.value(field.kind, payload)?,
            (None, _) => self.out.extend_from_slice(b"null"),
        }
        if self.metadata.is_none() {
            self.note_span(field, Span::from(start..self.out.len()));
        }
        self.out.push(b',');
        Ok(())
    }

    /// The metadata is an object's first member, and holds no other field with either of these names
    /// and numbers.
    fn note_span(&mut self, field: &Field, span: Span) {
        match (field.number, field.name) {
            (METADATA, "metadata") => self.metadata = Some(span),
            (RESOURCE_VERSION, "resourceVersion") => self.resource_version = Some(span),
            _ => {}
        }
    }

    fn elements(&mut self, field: &Field, mut found: Found<'a>, [open, close]: [u8; 2]) -> Outcome {
        self.out.push(open);
        self.element(field.kind, found.payload)?;
        while found.further > 0
            && let Some((number, payload)) = found.rest.field()?
        {
            if number == field.number {
                self.element(field.kind, payload)?;
                found.further -= 1;
            }
        }
        self.close(close);
        Ok(())
    }

    fn element(&mut self, kind: Type, payload: Payload<'a>) -> Outcome {
        if let (true, Payload::Bytes(packed)) = (kind.is_varint(), payload) {
            let mut packed = Reader(packed);
            while !packed.0.is_empty() {
                self.element(kind, Payload::Varint(packed.varint()?))?;
            }
        } else {
            self.value(kind, payload)?;
            self.out.push(b',');
        }
        Ok(())
    }

    fn value(&mut self, kind: Type, payload: Payload<'a>) -> Outcome {
        let out = &mut self.out;
        match kind {
            Type::String => {
                if let Some(has_repaired) = &mut self.has_repaired_text {
                    *has_repaired |= str::from_utf8(payload.bytes()?).is_err();
                }
                json::write_string(out, payload.bytes()?);
            }
            Type::Bytes => json::write_string(out, STANDARD.encode(payload.bytes()?).as_bytes()),
            Type::Bool => json::write(out, &(payload.varint()? != 0)),
            Type::Int32 => json::write(out, &(payload.varint()? as i32)),
            Type::Int64 => json::write(out, &(payload.varint()? as i64)),
            Type::Message(message) => return self.message(message.get(), payload.bytes()?),
        }
        Ok(())
    }

    fn message(&mut self, message: &'static Message, bytes: &'a [u8]) -> Outcome {
        match message.form {
            Form::Object => self.object(message, bytes)?,
            Form::Entry => {
                let [name, value] = self.parts(message, bytes)?;
                self.value(Type::String, name)?;
                self.out.push(b':');
                self.value(message.fields[1].kind, value)?;
            }
            Form::Time | Form::MicroTime | Form::RawJson if bytes.is_empty() => {
                self.out.extend_from_slice(b"null");
            }
            Form::Time | Form::MicroTime => {
                let [seconds, nanos] = self.parts(message, bytes)?;
                let nanos = (message.form == Form::MicroTime).then_some(nanos.varint()? as i32);
                write_time(&mut self.out, seconds.varint()? as i64, nanos)?;
            }
            Form::Quantity => match self.parts(message, bytes)? {
                [Payload::Bytes([])] => self.out.extend_from_slice(b"\"0\""),
                [text] => self.value(Type::String, text)?,
            },
            Form::IntOrString => match self.parts(message, bytes)? {
                [Payload::Varint(0), number, _] => self.value(Type::Int32, number)?,
                [Payload::Varint(1), _, text] => self.value(Type::String, text)?,
                _ => return Err(Mismatch::new("it is neither a number nor a string")),
            },
            Form::RawJson => match self.parts(message, bytes)?.map(Payload::bytes) {
                [Ok([])] => self.out.extend_from_slice(b"null"),
                [raw] => {
                    if !self.is_proven && json::require_one_value(raw?)? == Lines::Several {
                        self.lines = Lines::Several;
                    }
                    self.out.extend_from_slice(raw?);
                }
            },
            Form::Strings if bytes.is_empty() => self.out.extend_from_slice(b"[]"),
            Form::Strings => {
                let first = self.find_fields(message, bytes)?.first;
                let found = self.found.drain(first..).next();
                self.elements(&message.fields[0], found.ok_or(wire::Invalid)?, *b"[]")?;
            }
        }
        Ok(())
    }

    /// The payloads of a message whose fields are numbered 1 to `N`. An absent one is zero.
    fn parts<const N: usize>(
        &self,
        message: &Message,
        bytes: &'a [u8],
    ) -> Outcome<[Payload<'a>; N]> {
        let mut parts = std::array::from_fn(|position| zero(message.fields[position].kind));
        let mut reader = Reader(bytes);
        while let Some((number, payload)) = reader.field()? {
            let part = parts.get_mut(number - 1);
            *part.ok_or_else(|| unknown(message, number))? = payload;
        }
        Ok(parts)
    }
}

fn zero(kind: Type) -> Payload<'static> {
    if kind.is_varint() {
        Payload::Varint(0)
    } else {
        Payload::Bytes(&[])
    }
}

fn unknown(message: &Message, number: usize) -> Mismatch {
    Mismatch::new(format!(
        "field {number} of {} is unknown to this version of Tidemark",
        message.name
    ))
}

/// RFC 3339 in UTC. With `nanos` it has exactly six decimals.
fn write_time(out: &mut Vec<u8>, seconds: i64, nanos: Option<i32>) -> Outcome {
    let time = OffsetDateTime::from_unix_timestamp(seconds)
        .ok()
        .filter(|_| SECONDS.contains(&seconds) && NANOS.contains(&nanos.unwrap_or(0)))
        .ok_or_else(|| Mismatch::new("the time is out of range"))?;
    let ((year, month, day), (hour, minute, second)) = (time.to_calendar_date(), time.to_hms());
    let mut text = *b"\"0000-00-00T00:00:00.000000";
    let micros = nanos.unwrap_or(0) / 1000;
    let numbers = [
        year / 100,
        year,
        month as i32,
        day.into(),
        hour.into(),
        minute.into(),
        second.into(),
        micros / 10_000,
        micros / 100,
        micros,
    ];
    for (number, at) in numbers
        .into_iter()
        .zip([1, 3, 6, 9, 12, 15, 18, 21, 23, 25])
    {
        let pair = (number % 100) as u8;
        (text[at], text[at + 1]) = (b'0' + pair / 10, b'0' + pair % 10);
    }
    let left_out = if nanos.is_some() { 0 } else { ".000000".len() };
    out.extend_from_slice(&text[..text.len() - left_out]);
    out.extend_from_slice(b"Z\"");
    Ok(())
}
