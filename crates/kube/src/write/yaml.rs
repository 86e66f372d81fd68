//! Rewrites a YAML body as JSON, which is then read like any other.
//!
//! kube-apiserver reads YAML 1.1, where `no` is false and `0644` is octal. The library gives only the
//! structure, since its own idea of a scalar's type differs in such places.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::LazyLock;

use regex::Regex;
use serde_json::Value;
use serde_saphyr::granit_parser::{
    self, Event, Parser, ScalarStyle, Span, StrInput, StructureStyle,
};

use super::MAX_BODY_BYTES;
use super::body::unreadable;
use super::budget::{Budget, MAX_DEPTH};
use crate::status::Status;

/// What one value costs beside its text, with its anchor.
const NODE_COST: usize = 64;

static DECIMAL: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^(?:\+|(-))?([0-9]*)(?:\.([0-9]*))?([eE][-+]?[0-9]+)?$").expect("it is valid")
});

struct Converter<'a> {
    parser: Parser<'a, StrInput<'a>>,
    yaml: &'a str,
    /// How many `[` and `{` are open.
    flow_depth: usize,
    json: Vec<u8>,
    /// Where the value of each anchor lies in `json`, once it has ended.
    anchors: HashMap<usize, Range<usize>>,
    budget: &'a mut Budget,
}

pub(super) fn to_json(yaml: &[u8], budget: &mut Budget) -> Result<Vec<u8>, Status> {
    // An escape in JSON takes up to six bytes for one, and the parser has a copy of its own.
    budget.spend(7 * yaml.len())?;
    let options = granit_parser::options! {
        emit_comments: false,
        block_scalar_eof_without_line_feed: true,
    };
    let text = str::from_utf8(yaml).map_err(unreadable)?;
    // They end a line in YAML 1.1, but not for the library.
    if text.contains(['\u{85}', '\u{2028}', '\u{2029}']) {
        return Err(unreadable(
            "in YAML, U+0085, U+2028 and U+2029 must be written as escapes",
        ));
    }
    let mut converter = Converter {
        parser: Parser::new_from_str_with_options(text, options),
        yaml: text,
        flow_depth: 0,
        json: Vec::new(),
        anchors: HashMap::new(),
        budget,
    };
    loop {
        match converter.next()? {
            Event::StreamStart | Event::DocumentStart(..) | Event::DocumentEnd => {}
            Event::StreamEnd => return Ok(converter.json),
            // A document is empty where `---` ends a file.
            Event::Scalar(text, ..) if text.is_empty() || text == "~" => {}
            first if converter.json.is_empty() => converter.value(first, 0)?,
            _ => return Err(unreadable("it has more than one YAML document")),
        }
    }
}

impl<'a> Converter<'a> {
    fn next(&mut self) -> Result<Event<'a>, Status> {
        self.budget.spend(NODE_COST)?;
        let event = self
            .parser
            .next()
            .ok_or_else(|| unreadable("it ends early"))?;
        let (event, span) = event.map_err(unreadable)?;
        match &event {
            Event::SequenceStart(style, ..) | Event::MappingStart(style, ..) => {
                self.flow_depth +=
                    usize::from(self.flow_depth > 0 || *style == StructureStyle::Flow);
            }
            Event::SequenceEnd | Event::MappingEnd => {
                self.flow_depth = self.flow_depth.saturating_sub(1);
            }
            Event::Scalar(text, ScalarStyle::Plain, ..) if self.is_split_otherwise(text, span) => {
                return Err(unreadable(format!(
                    "inside [] and {{}}, {text:.64} needs quotes, or a space after its : or ?"
                )));
            }
            _ => {}
        }
        Ok(event)
    }

    /// Inside `[]` and `{}`, Go takes a `?` for the sign of a key, and a `:` for one only before a space.
    fn is_split_otherwise(&self, plain: &str, span: Span) -> bool {
        // The library makes up a `~` where a value is missing.
        let written = span
            .byte_range()
            .filter(|_| span.slice(self.yaml) == Some(plain));
        let rest = written.map_or("", |it| self.yaml[it.end..].trim_start());
        let has_close_colon =
            (rest.strip_prefix(':')).is_some_and(|it| !it.starts_with(char::is_whitespace));
        self.flow_depth > 0 && (plain.starts_with('?') || has_close_colon)
    }

    /// Writes the value that begins with `event`.
    fn value(&mut self, event: Event, depth: usize) -> Result<(), Status> {
        let (start, anchor) = (self.json.len(), event.anchor_id());
        match event {
            _ if depth > MAX_DEPTH => return Err(unreadable("it is nested too deeply")),
            Event::Scalar(..) => self.json.extend(scalar(&event)?.bytes()),
            _ if event.tag().is_some() => return Err(unknown_tag()),
            Event::Alias(anchor) => self.repeat(self.anchored(anchor)?)?,
            Event::SequenceStart(..) => {
                self.json.push(b'[');
                loop {
                    match self.next()? {
                        Event::SequenceEnd => break,
                        item => self.separated().value(item, depth + 1)?,
                    }
                }
                self.json.push(b']');
            }
            Event::MappingStart(..) => {
                self.json.push(b'{');
                loop {
                    match self.next()? {
                        Event::MappingEnd => break,
                        key => self.member(&key, depth + 1)?,
                    }
                }
                self.json.push(b'}');
            }
            _ => return Err(unreadable("a value was expected")),
        }
        self.anchors
            .extend(anchor.map(|it| (it, start..self.json.len())));
        Ok(())
    }

    fn member(&mut self, key: &Event, depth: usize) -> Result<(), Status> {
        let value = self.next()?;
        if key.scalar() == Some(("<<", ScalarStyle::Plain)) && key.tag().is_none() {
            return self.merge(&value);
        }
        let name = scalar(key)?;
        let name = match serde_json::from_str(&name) {
            Ok(Value::String(_)) => name,
            Ok(other) if other.is_boolean() || (other.is_i64() && is_integer(key)) => {
                format!("\"{name}\"")
            }
            _ => return Err(unreadable(format!("the key {name:.64} needs quotes"))),
        };
        self.separated().json.extend(name.bytes().chain([b':']));
        self.value(value, depth)
    }

    /// Writes the members of another mapping. Of two with the same name, the later counts.
    fn merge(&mut self, other: &Event) -> Result<(), Status> {
        let whole = other.alias_id().map(|it| self.anchored(it)).transpose()?;
        match whole.filter(|it| self.json[it.start] == b'{') {
            Some(empty) if empty.len() == 2 => Ok(()),
            Some(whole) => self.separated().repeat(whole.start + 1..whole.end - 1),
            None => Err(unreadable("<< takes only the alias of one mapping")),
        }
    }

    fn anchored(&self, anchor: usize) -> Result<Range<usize>, Status> {
        let found = self.anchors.get(&anchor).cloned();
        found.ok_or_else(|| unreadable("an alias names a key, or a value that contains it"))
    }

    fn repeat(&mut self, text: Range<usize>) -> Result<(), Status> {
        if self.json.len() + text.len() > MAX_BODY_BYTES {
            let why = format!("with its aliases, a body may have at most {MAX_BODY_BYTES} bytes");
            return Err(Status::too_large(why));
        }
        self.budget.spend(2 * text.len())?;
        self.json.extend_from_within(text);
        Ok(())
    }

    fn separated(&mut self) -> &mut Self {
        if !matches!(self.json.last(), Some(b'[' | b'{')) {
            self.json.push(b',');
        }
        self
    }
}

/// The JSON of a scalar.
fn scalar(event: &Event) -> Result<String, Status> {
    let (text, style) = (event.scalar()).ok_or_else(|| unreadable("a key must be a string"))?;
    let typed = match (event.tag(), text) {
        (Some(tag), _) if !tag.is_yaml_core_schema_tag("str") => return Err(unknown_tag()),
        (tag, _) if tag.is_some() || style != ScalarStyle::Plain => None,
        (_, "" | "~" | "null" | "Null" | "NULL") => Some("null".into()),
        (_, "y" | "Y" | "yes" | "Yes" | "YES" | "true" | "True" | "TRUE" | "on" | "On" | "ON") => {
            Some("true".into())
        }
        (
            _,
            "n" | "N" | "no" | "No" | "NO" | "false" | "False" | "FALSE" | "off" | "Off" | "OFF",
        ) => Some("false".into()),
        (_, ".nan" | ".NaN" | ".NAN") => return Err(not_finite(text)),
        _ if matches!(unsigned(text), ".inf" | ".Inf" | ".INF") => return Err(not_finite(text)),
        // After a leading point, Go allows an underscore only between digits.
        _ if text.starts_with('.') && text.contains('_') && number(text).is_some() => {
            return Err(unreadable(format!(
                "{text:.64} needs quotes, or no underscore"
            )));
        }
        _ => number(text),
    };
    Ok(typed.unwrap_or_else(|| Value::from(text).to_string()))
}

/// The JSON of a plain scalar that is a number. It keeps all digits, so that rounding is noticed later.
fn number(text: &str) -> Option<String> {
    let text = match text.bytes().next()? {
        b'+' | b'-' | b'.' | b'0'..=b'9' => text.replace('_', ""),
        _ => return None,
    };
    if let Some(whole) = integer(&text) {
        return Some(whole.to_string());
    }
    text.parse::<f64>().ok().filter(|it| it.is_finite())?;
    let parts = DECIMAL.captures(&text)?;
    let [sign, whole, fraction, exponent] =
        [1, 2, 3, 4].map(|nth| parts.get(nth).map_or("", |it| it.as_str()));
    let point = if fraction.is_empty() { "" } else { "." };
    let whole = whole.trim_start_matches('0');
    Some(format!("{sign}{whole:0>1}{point}{fraction}{exponent}"))
}

/// Go reads other whole numbers, such as `089`, as floats, and rounds those if they are keys.
fn is_integer(key: &Event) -> bool {
    (key.scalar()).is_some_and(|(text, _)| integer(&text.replace('_', "")).is_some())
}

fn integer(text: &str) -> Option<i128> {
    let (radix, digits) = match unsigned(text).split_at_checked(2) {
        Some(("0x" | "0X", digits)) => (16, digits),
        Some(("0o" | "0O", digits)) => (8, digits),
        Some(("0b" | "0B", digits)) => (2, digits),
        _ if unsigned(text).starts_with('0') => (8, unsigned(text)),
        _ => (10, unsigned(text)),
    };
    let size = i128::from(u64::from_str_radix(digits, radix).ok()?);
    let value = if text.starts_with('-') { -size } else { size };
    Some(value).filter(|it| !digits.starts_with('+') && *it >= i64::MIN.into())
}

fn unsigned(text: &str) -> &str {
    text.strip_prefix(['+', '-']).unwrap_or(text)
}

fn not_finite(text: &str) -> Status {
    unreadable(format!("JSON has no number {text}"))
}

fn unknown_tag() -> Status {
    unreadable("the only YAML tag that is supported is !!str")
}
