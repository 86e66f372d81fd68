//! The form in which an object is validated if it has kept nulls from an earlier schema.
//!
//! kube-apiserver gives such a member its default, or else removes it, as it reads the object. Our
//! readers get the object as it is stored, but validation sees what kube-apiserver's would.

use std::borrow::Cow;

use serde_json::Value;

use super::schema_of_member;
use crate::status::Status;
use crate::write::Budget;

/// A required member keeps its null. It is then an invalid value like any other, which a write may
/// leave as it is.
pub(super) fn without_forbidden_nulls<'a>(
    schema: &Value,
    object: &'a Value,
    budget: &mut Budget,
) -> Result<Cow<'a, Value>, Status> {
    if !has_any(schema, object) {
        return Ok(Cow::Borrowed(object));
    }
    let mut copy = budget.copy(object)?;
    replace_all(schema, &mut copy, budget)?;
    Ok(Cow::Owned(copy))
}

fn is_forbidden_null(schema: &Value, member: &Value) -> bool {
    member.is_null() && schema.is_object() && schema["nullable"] != true
}

fn has_any(schema: &Value, value: &Value) -> bool {
    match value {
        Value::Array(items) => items.iter().any(|it| has_any(&schema["items"], it)),
        Value::Object(members) => members.iter().any(|(name, member)| {
            schema_of_member(schema, name)
                .is_some_and(|it| is_forbidden_null(it, member) || has_any(it, member))
        }),
        _ => false,
    }
}

fn replace_all(schema: &Value, value: &mut Value, budget: &mut Budget) -> Result<(), Status> {
    for item in value.as_array_mut().into_iter().flatten() {
        replace_all(&schema["items"], item, budget)?;
    }
    let Value::Object(members) = value else {
        return Ok(());
    };
    for (name, member) in &mut *members {
        match schema_of_member(schema, name) {
            Some(it) if is_forbidden_null(it, member) => *member = budget.copy(&it["default"])?,
            Some(it) => replace_all(it, member, budget)?,
            None => {}
        }
    }
    let required = || schema["required"].as_array().into_iter().flatten();
    members.retain(|name, member| {
        !schema_of_member(schema, name).is_some_and(|it| is_forbidden_null(it, member))
            || required().any(|it| it == name)
    });
    Ok(())
}
