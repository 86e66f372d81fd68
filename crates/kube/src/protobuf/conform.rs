//! Gives the JSON of a built-in type the form that it has after a trip through Kubernetes' Go type.
//! So no write can store what a Go client would fail to decode, which would cost it the whole list.

use serde_json::Value;

use super::schema::{Count, Field, Form, MessageId, Type};
use super::{Mismatch, checked_to_json, from_json};

/// A member that the Go type does not have.
pub(crate) struct UnknownMember {
    /// The JSON pointer to the object that had it.
    pub parent: String,
    pub name: String,
    pub value: Value,
}

/// Checks every member's type, leaves out what is empty, and rewrites times. Returns the members that
/// it has taken out for being unknown.
pub(crate) fn conform(
    message: MessageId,
    object: &mut Value,
) -> Result<Vec<UnknownMember>, Mismatch> {
    let mut unknown = Vec::new();
    prune(message, object, &mut unknown)?;
    let json = checked_to_json(message, &from_json(message, object.to_string().as_bytes())?)?;
    *object = serde_json::from_slice(&json).map_err(Mismatch::new)?;
    Ok(unknown)
}

fn prune(
    message: MessageId,
    value: &mut Value,
    unknown: &mut Vec<UnknownMember>,
) -> Result<(), Mismatch> {
    let members = match (message.get().form, value) {
        (Form::Object, Value::Object(members)) => members,
        (Form::Quantity, Value::String(text)) if !is_quantity(text.trim_ascii()) => {
            return Err(Mismatch::new("a quantity such as 500m or 2Gi was expected"));
        }
        _ => return Ok(()),
    };
    let field = |name: &str| message.get().members.iter().find(|it| it.name == name);
    members.retain(|name, value| {
        let is_type = || matches!(&**name, "kind" | "apiVersion") && message.has_member("metadata");
        let is_known = field(name).is_some();
        unknown.extend((!is_known && !is_type()).then(|| UnknownMember {
            parent: String::new(),
            name: name.clone(),
            value: value.take(),
        }));
        is_known
    });
    for (name, value) in members {
        let field = field(name).expect("the others are gone");
        prune_member(field, value, unknown).map_err(|it| it.within(field.name))?;
    }
    Ok(())
}

fn prune_member(
    field: &Field,
    value: &mut Value,
    unknown: &mut Vec<UnknownMember>,
) -> Result<(), Mismatch> {
    let Type::Message(message) = field.kind else {
        return Ok(());
    };
    // Few members are unknown, so their paths are put together only on the way back.
    let mut descend = |message, value: &mut Value, step: &dyn Fn() -> String| {
        let first = unknown.len();
        prune(message, value, unknown)?;
        for member in &mut unknown[first..] {
            member.parent = format!("/{}{}{}", field.name, step(), member.parent);
        }
        Ok(())
    };
    match (field.count, value) {
        (Count::List, Value::Array(elements)) => (elements.iter_mut().enumerate())
            .try_for_each(|(nth, it)| descend(message, it, &|| format!("/{nth}"))),
        (Count::Map, Value::Object(entries)) => match message.get().fields[1].kind {
            Type::Message(message) => entries.iter_mut().try_for_each(|(name, it)| {
                descend(message, it, &|| {
                    format!("/{:.128}", name.replace('~', "~0").replace('/', "~1"))
                })
            }),
            _ => Ok(()),
        },
        (_, value) => descend(message, value, &String::new),
    }
}

fn is_quantity(text: &str) -> bool {
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    let suffix = unsigned.trim_start_matches(|it: char| it.is_ascii_digit() || it == '.');
    let is_suffix = match suffix.as_bytes() {
        [] | [b'n' | b'u' | b'm' | b'k' | b'M' | b'G' | b'T' | b'P' | b'E'] => true,
        [b'K' | b'M' | b'G' | b'T' | b'P' | b'E', b'i'] => true,
        // Go takes very long over a huge exponent.
        [b'e' | b'E', ..] => suffix[1..].parse::<i8>().is_ok(),
        _ => false,
    };
    is_suffix
        && unsigned[..unsigned.len() - suffix.len()]
            .parse::<f64>()
            .is_ok()
}
