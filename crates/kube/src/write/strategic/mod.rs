//! Strategic merge patches: merge patches in which a list may be merged by a key of its items.
//!
//! Kubernetes' Go types say which lists those are. The format has no complete specification, so this
//! follows what kube-apiserver does, down to the codes of its refusals.

mod lists;

use std::collections::HashSet;

use serde_json::{Map, Value};

use super::budget::Budget;
use crate::protobuf::{MemberRule, MessageId, PatchStrategy};
use crate::status::Status;

/// Says that its object is to replace or to delete another, instead of being merged into it.
const PATCH: &str = "$patch";
/// Lists the only members that its object keeps.
const RETAIN_KEYS: &str = "$retainKeys";
/// With `/NAME`, it gives the order of that list.
const SET_ORDER: &str = "$setElementOrder";
/// With `/NAME`, it has the strings to remove from that list.
const DELETE_FROM: &str = "$deleteFromPrimitiveList";

type Members = Map<String, Value>;

/// Applies `patch` to `object`. `message` is their Go type, unless that is a map or unknown.
pub(super) fn merge(
    object: &mut Members,
    mut patch: Members,
    message: Option<MessageId>,
    budget: &mut Budget,
) -> Result<(), Status> {
    if let Some(directive) = patch.remove(PATCH) {
        *object = match directive.as_str() {
            Some("replace") => patch,
            Some("delete") => Members::new(),
            _ => return Err(unknown_directive()),
        };
        return Ok(());
    }
    retain_members(object, &mut patch)?;
    for (directive, order) in take_directives(&mut patch, SET_ORDER) {
        let Value::Array(order) = order else {
            return Err(inapplicable(format!("{directive:.128} must be a list")));
        };
        let name = target_of(&directive, SET_ORDER)?;
        let rule = rule_for(message, name)?;
        lists::merge_in_order(object, name, patch.remove(name), &order, rule, budget)?;
    }
    for (directive, unwanted) in take_directives(&mut patch, DELETE_FROM) {
        let name = target_of(&directive, DELETE_FROM)?;
        let Value::Array(unwanted) = unwanted else {
            return Err(malformed(format!("{directive:.128} must be a list")));
        };
        if let Some(Value::Array(items)) = object.get_mut(name) {
            rule_for(message, name)?;
            lists::remove_scalars(items, &unwanted, budget)?;
        }
    }
    (patch.into_iter()).try_for_each(|(name, new)| merge_member(object, name, new, message, budget))
}

fn merge_member(
    object: &mut Members,
    name: String,
    new: Value,
    message: Option<MessageId>,
    budget: &mut Budget,
) -> Result<(), Status> {
    match (object.get_mut(&name), new) {
        (Some(Value::Object(old)), Value::Object(new)) => {
            let rule = rule_for(message, &name)?;
            match rule.strategy {
                PatchStrategy::Replace => *old = new,
                _ => merge(old, new, rule.message, budget)?,
            }
        }
        (Some(Value::Array(old)), Value::Array(new)) => {
            lists::merge(old, new, rule_for(message, &name)?, budget)?;
        }
        (_, mut new) => {
            refuse_replacements(&name, &new)?;
            if new.is_null() || has_directive(&new) {
                object.remove(&name);
            } else {
                remove_inside(&mut new, has_directive, Value::is_null);
                object.insert(name, new);
            }
        }
    }
    Ok(())
}

/// For a `new` value that the object has nothing to merge with. kube-apiserver drops what would replace a
/// missing member, but stores it if it had filled that member in by default, and we cannot tell which.
fn refuse_replacements(name: &str, new: &Value) -> Result<(), Status> {
    match new {
        Value::Object(members) if has_directive(new) => {
            match members.len() == 1 || new[PATCH] == "delete" {
                true => Ok(()),
                false => Err(Status::bad_request(format!(
                    "the object has no {name:.128} to replace: send that part without {PATCH}"
                ))),
            }
        }
        Value::Object(members) => {
            (members.iter()).try_for_each(|(name, it)| refuse_replacements(name, it))
        }
        Value::Array(items) => (items.iter()).try_for_each(|it| refuse_replacements(name, it)),
        _ => Ok(()),
    }
}

fn retain_members(object: &mut Members, patch: &mut Members) -> Result<(), Status> {
    let Some(names) = patch.remove(RETAIN_KEYS) else {
        return Ok(());
    };
    let names = (names.as_array())
        .and_then(|all| {
            all.iter()
                .map(Value::as_str)
                .collect::<Option<HashSet<_>>>()
        })
        .ok_or_else(|| malformed(format!("{RETAIN_KEYS} must be a list of names")))?;
    let is_lost = |(name, value): &(&String, &Value)| {
        let is_directive = name.starts_with(SET_ORDER) || name.starts_with(DELETE_FROM);
        !(value.is_null() || is_directive || names.contains(name.as_str()))
    };
    if let Some((name, _)) = patch.iter().find(is_lost) {
        let why = format!("it sets {name:.128}, which its {RETAIN_KEYS} lacks");
        return Err(malformed(why));
    }
    object.retain(|name, _| names.contains(name.as_str()));
    Ok(())
}

fn take_directives(patch: &mut Members, prefix: &str) -> Vec<(String, Value)> {
    let names = Vec::from_iter(patch.keys().filter(|it| it.starts_with(prefix)).cloned());
    Vec::from_iter(names.iter().filter_map(|it| patch.remove_entry(it)))
}

/// The name of the list that a `directive` is about.
fn target_of<'a>(directive: &'a str, prefix: &str) -> Result<&'a str, Status> {
    (directive[prefix.len()..].strip_prefix('/'))
        .ok_or_else(|| malformed(format!("{directive:.128} must be {prefix}/NAME")))
}

fn rule_for(message: Option<MessageId>, name: &str) -> Result<MemberRule, Status> {
    message.and_then(|it| it.rule_for(name)).ok_or_else(|| {
        inapplicable(format!(
            "Kubernetes' types do not say how to merge {name:.128}: send application/merge-patch+json"
        ))
    })
}

fn has_directive(value: &Value) -> bool {
    value.get(PATCH).is_some()
}

/// Removes, at any depth, each member and item that `is_unwanted`, and each `is_unwanted_member`.
fn remove_inside(
    value: &mut Value,
    is_unwanted: fn(&Value) -> bool,
    is_unwanted_member: fn(&Value) -> bool,
) {
    let keeps = |it: &mut Value| {
        let is_kept = !is_unwanted(it);
        remove_inside(it, is_unwanted, is_unwanted_member);
        is_kept
    };
    match value {
        Value::Array(items) => items.retain_mut(keeps),
        Value::Object(members) => members.retain(|_, it| !is_unwanted_member(it) && keeps(it)),
        _ => {}
    }
}

fn unknown_directive() -> Status {
    inapplicable(format!("{PATCH} must be \"replace\" or \"delete\""))
}

fn malformed(why: String) -> Status {
    Status::bad_request(format!("the strategic merge patch is malformed: {why}"))
}

/// The fault is the client's, but kube-apiserver gives this code.
fn inapplicable(why: impl std::fmt::Display) -> Status {
    let message = format!("the strategic merge patch cannot be applied: {why}");
    Status::new(500, "", message)
}
