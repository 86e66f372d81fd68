//! Merge patches (RFC 7386) and JSON patches (RFC 6902), with kube-apiserver's limits and liberties.

use json_patch::PatchOperation::{self, Add, Copy, Move, Remove, Replace, Test};
use json_patch::jsonptr::Pointer;
use json_patch::{
    AddOperation, CopyOperation, MoveOperation, PatchError, ReplaceOperation, patch_unsafe,
};
use serde_json::Value;

use super::MAX_BODY_BYTES;
use crate::status::Status;

/// As in kube-apiserver.
const MAX_OPERATIONS: usize = 10_000;
/// serde_json reads nothing deeper, so a deeper object could not be written again.
const MAX_DEPTH: usize = 127;

#[derive(Clone, Debug)]
pub(super) enum Patch {
    Merge(Value),
    Operations(Vec<PatchOperation>),
}

impl Patch {
    pub fn of_operations(list: Value) -> Result<Self, Status> {
        let operations: Vec<_> = serde_json::from_value(list)
            .map_err(|why| Status::bad_request(format!("the JSON patch cannot be read: {why}")))?;
        match operations.len() <= MAX_OPERATIONS {
            true => Ok(Self::Operations(operations)),
            false => Err(Status::too_large(format!(
                "a JSON patch may have at most {MAX_OPERATIONS} operations"
            ))),
        }
    }

    /// A strategic merge patch with no list and no directive means the same as a merge patch.
    pub fn of_plain_strategic(patch: Value) -> Option<Self> {
        fn is_plain(value: &Value) -> bool {
            let mut members = value.as_object().into_iter().flatten();
            !value.is_array() && members.all(|(name, it)| !name.starts_with('$') && is_plain(it))
        }
        is_plain(&patch).then_some(Self::Merge(patch))
    }

    pub fn apply(&self, mut object: Value) -> Result<Value, Status> {
        match self {
            Self::Merge(patch) => json_patch::merge(&mut object, patch),
            Self::Operations(all) => {
                let mut copied_bytes = 0;
                for (nth, operation) in all.iter().enumerate() {
                    check_growth(&object, operation, &mut copied_bytes)?;
                    perform(&mut object, operation).map_err(|why| {
                        let path = operation.path().as_str();
                        let message = format!(
                            "operation {nth} of the JSON patch failed at {path:?}: {}",
                            why.kind
                        );
                        Status::new(422, "Invalid", message)
                    })?;
                }
            }
        }
        Ok(object)
    }
}

/// Unlike the RFC, kube-apiserver takes a member that an object lacks for null when it tests, replaces
/// or copies it. kube-rs adds its first finalizer that way.
fn perform(object: &mut Value, operation: &PatchOperation) -> Result<(), PatchError> {
    let lacks = |path: &Pointer| {
        let parent = path.parent().and_then(|it| object.pointer(it.as_str()));
        parent.is_some_and(Value::is_object) && object.pointer(path.as_str()).is_none()
    };
    let value = match operation {
        Test(it) if it.value.is_null() && lacks(&it.path) => return Ok(()),
        Replace(it) if lacks(&it.path) => it.value.clone(),
        Copy(it) if lacks(&it.from) => Value::Null,
        _ => return patch_unsafe(object, std::slice::from_ref(operation)),
    };
    let path = operation.path().to_buf();
    patch_unsafe(object, &[Add(AddOperation { path, value })])
}

/// A few operations could otherwise double an object's size, or its depth, again and again.
fn check_growth(
    object: &Value,
    operation: &PatchOperation,
    copied_bytes: &mut usize,
) -> Result<(), Status> {
    let added = match operation {
        Add(AddOperation { value, .. }) | Replace(ReplaceOperation { value, .. }) => value,
        Copy(CopyOperation { from, .. }) | Move(MoveOperation { from, .. }) => {
            let value = object.pointer(from.as_str()).unwrap_or(&Value::Null);
            *copied_bytes += value.to_string().len();
            value
        }
        Remove(_) | Test(_) => return Ok(()),
    };
    match *copied_bytes <= MAX_BODY_BYTES && operation.path().count() + depth(added) <= MAX_DEPTH {
        true => Ok(()),
        false => Err(Status::too_large(format!(
            "a JSON patch may copy or move at most {MAX_BODY_BYTES} bytes, and nest an object at most {MAX_DEPTH} deep"
        ))),
    }
}

fn depth(value: &Value) -> usize {
    match value {
        Value::Array(all) => 1 + all.iter().map(depth).max().unwrap_or(0),
        Value::Object(all) => 1 + all.values().map(depth).max().unwrap_or(0),
        _ => 0,
    }
}
