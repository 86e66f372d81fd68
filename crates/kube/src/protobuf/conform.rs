//! Gives the JSON of a built-in type the form that it has after a trip through Kubernetes' Go type.
//! So no write can store what a Go client would fail to decode, which would cost it the whole list.

use serde_json::Value;

use super::schema::{Count, Field, Form, MessageId, Type};
use super::{Mismatch, checked_to_json, from_json, quantity};
use crate::field_error::Path;

/// Says whether to keep a member that a Go type lacks, given that type and the member's name. It gets
/// a path too, except for a `kind` or an `apiVersion`, of which kube-apiserver does not warn.
/// It is asked the same about a quantity that Go would spell otherwise, with its text for a name.
pub(crate) type KeepsMember<'a> = dyn FnMut(MessageId, &str, Option<Path>) -> bool + 'a;

/// The members that have been taken out of a value and of those inside it, and are to be kept.
#[derive(Default)]
pub(crate) struct UnknownMembers {
    own: Vec<(String, Value)>,
    in_members: Vec<(String, Self)>,
    in_items: Vec<(usize, Self)>,
}

impl UnknownMembers {
    /// It makes a parent again that was left out for being empty without them.
    pub fn put_back(self, value: &mut Value) {
        for (nth, inner) in self.in_items {
            inner.put_back(&mut value[nth]);
        }
        for (name, inner) in self.in_members {
            inner.put_back(&mut value[name]);
        }
        for (name, member) in self.own {
            value[name] = member;
        }
    }

    /// Lets `prune` add those of the value at `path`, which is directly inside this one.
    fn inside<T>(&mut self, path: Path, prune: impl FnOnce(Path, &mut Self) -> T) -> T {
        let mut inner = Self::default();
        let outcome = prune(path, &mut inner);
        let is_empty = inner.own.len() + inner.in_members.len() + inner.in_items.len() == 0;
        match path {
            Path::Member(_, name) if !is_empty => self.in_members.push((name.into(), inner)),
            Path::Item(_, nth) if !is_empty => self.in_items.push((nth, inner)),
            _ => {}
        }
        outcome
    }
}

/// The JSON that Go would write for `object`, once it has taken the unknown members out of that.
/// It checks every member's type, leaves out what is empty, and rewrites times and quantities.
pub(crate) fn conform(
    message: MessageId,
    object: &mut Value,
    path: Path,
    keeps: &mut KeepsMember,
    kept: &mut UnknownMembers,
) -> Result<Vec<u8>, Mismatch> {
    prune(message, object, path, keeps, kept)?;
    let protobuf = from_json(message, object.to_string().as_bytes())?;
    Ok(checked_to_json(message, &protobuf)?.json)
}

/// It goes on after a failure, so that `keeps` hears of every unknown member.
fn prune(
    message: MessageId,
    value: &mut Value,
    path: Path,
    keeps: &mut KeepsMember,
    kept: &mut UnknownMembers,
) -> Result<(), Mismatch> {
    let members = match (message.get().form, value) {
        (Form::Object, Value::Object(members)) => members,
        (Form::Quantity, value @ (Value::String(_) | Value::Number(_))) => {
            let text = (value.as_str()).map_or_else(|| value.to_string(), str::to_owned);
            let canonical = quantity::canonical(&text)?;
            if canonical != text && !keeps(message, &text, None) {
                *value = canonical.into();
            }
            return Ok(());
        }
        _ => return Ok(()),
    };
    let mut outcome = Ok(());
    members.retain(|name, value| {
        let path = Path::Member(&path, name);
        let Some(field) = message.get().members.iter().find(|it| it.name == name) else {
            let is_type =
                matches!(&**name, "kind" | "apiVersion") && message.has_member("metadata");
            if keeps(message, name, Some(path).filter(|_| !is_type)) {
                kept.own.push((name.clone(), value.take()));
            }
            return false;
        };
        let own = kept.inside(path, |path, kept| {
            prune_member(field, value, path, keeps, kept)
        });
        if outcome.is_ok() {
            outcome = own.map_err(|it| it.within(field.name));
        }
        true
    });
    outcome
}

fn prune_member(
    field: &Field,
    value: &mut Value,
    path: Path,
    keeps: &mut KeepsMember,
    kept: &mut UnknownMembers,
) -> Result<(), Mismatch> {
    let Type::Message(message) = field.kind else {
        return Ok(());
    };
    let mut outcome = Ok(());
    let mut descend = |message, value: &mut Value, path: Path| {
        let own = kept.inside(path, |path, kept| prune(message, value, path, keeps, kept));
        if outcome.is_ok() {
            outcome = own;
        }
    };
    match (field.count, value) {
        (Count::List, Value::Array(items)) => {
            for (nth, item) in items.iter_mut().enumerate() {
                descend(message, item, Path::Item(&path, nth));
            }
        }
        (Count::Map, Value::Object(entries)) => {
            if let Type::Message(message) = message.get().fields[1].kind {
                for (name, entry) in entries {
                    descend(message, entry, Path::Member(&path, name));
                }
            }
        }
        (_, value) => return prune(message, value, path, keeps, kept),
    }
    outcome
}
