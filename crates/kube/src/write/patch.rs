//! Merge patches (RFC 7386) and JSON patches (RFC 6902), with kube-apiserver's limits and liberties.

use json_patch::PatchOperation::{self, Add, Copy, Move, Remove, Replace, Test};
use json_patch::jsonptr::{Pointer, PointerBuf};
use json_patch::{
    AddOperation, CopyOperation, MoveOperation, PatchError, ReplaceOperation, patch_unsafe,
};
use serde_json::Value;

use super::MAX_BODY_BYTES;
use super::budget::{Budget, MAX_DEPTH, check_object_size, size_of_value};
use super::strategic;
use crate::protobuf::MessageId;
use crate::status::Status;

/// As in kube-apiserver.
const MAX_OPERATIONS: usize = 10_000;
/// What an item of a list costs that moves up or down. It takes no memory, but about as much time as
/// building so many bytes.
const SHIFT_COST: usize = 4;

#[derive(Clone, Debug)]
pub(super) enum Patch {
    Merge(Value),
    /// With the Go type of what it patches.
    Strategic(Value, MessageId),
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

    pub fn apply(&self, mut object: Value, budget: &mut Budget) -> Result<Value, Status> {
        match self {
            Self::Merge(patch) => {
                budget.spend(size_of_value(patch))?;
                json_patch::merge(&mut object, patch);
            }
            Self::Strategic(patch, message) => {
                let (Value::Object(members), Value::Object(patch)) =
                    (&mut object, budget.copy(patch)?)
                else {
                    unreachable!("stored values and bodies are objects");
                };
                strategic::merge(members, patch, Some(*message), budget)?;
            }
            Self::Operations(all) => {
                let mut copied = Copied::default();
                for (nth, operation) in all.iter().enumerate() {
                    let operation = &with_indexes_from_start(&object, operation.clone());
                    check_growth(&object, operation, &mut copied, budget)?;
                    budget.spend(SHIFT_COST * shifted_items(&object, operation))?;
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

/// kube-apiserver counts a negative index from the end of its list.
fn with_indexes_from_start(object: &Value, mut operation: PatchOperation) -> PatchOperation {
    let (path, from, inserts) = match &mut operation {
        Add(it) => (&mut it.path, None, true),
        Copy(CopyOperation { path, from }) | Move(MoveOperation { path, from }) => {
            (path, Some(from), true)
        }
        Remove(it) => (&mut it.path, None, false),
        Replace(it) => (&mut it.path, None, false),
        Test(it) => (&mut it.path, None, false),
    };
    resolve_indexes(object, path, inserts);
    if let Some(from) = from {
        resolve_indexes(object, from, false);
    }
    operation
}

/// Where an operation `inserts`, -1 is the place after the last item.
fn resolve_indexes(object: &Value, path: &mut PointerBuf, inserts: bool) {
    if !path.as_str().contains("/-") || path.count() > MAX_DEPTH {
        return;
    }
    let (mut resolved, steps) = (PointerBuf::new(), path.count());
    for (nth, token) in path.tokens().enumerate() {
        let index = || {
            let back = token.encoded().parse().ok().filter(|it| *it < 0)?;
            let items = object.pointer(resolved.as_str())?.as_array()?.len();
            (items + usize::from(inserts && nth + 1 == steps)).checked_add_signed(back)
        };
        resolved.push_back(index().map_or_else(|| token.to_owned(), Into::into));
    }
    *path = resolved;
}

/// How many items of lists make room for the operation, or close its gap.
fn shifted_items(object: &Value, operation: &PatchOperation) -> usize {
    let behind = |path: &Pointer| {
        let (list, index) = path.split_back()?;
        let items = object.pointer(list.as_str())?.as_array()?.len();
        items.checked_sub(index.encoded().parse().ok()?)
    };
    match operation {
        Replace(_) | Test(_) => 0,
        Move(it) => behind(&it.from).unwrap_or(0) + behind(&it.path).unwrap_or(0),
        Add(_) | Copy(_) | Remove(_) => behind(operation.path()).unwrap_or(0),
    }
}

/// What a JSON patch has copied and moved so far.
#[derive(Default)]
struct Copied {
    json_bytes: usize,
    parsed_size: usize,
}

/// A few operations could otherwise double an object's size, or its depth, again and again.
fn check_growth(
    object: &Value,
    operation: &PatchOperation,
    copied: &mut Copied,
    budget: &mut Budget,
) -> Result<(), Status> {
    let added = match operation {
        Add(AddOperation { value, .. }) | Replace(ReplaceOperation { value, .. }) => value,
        Copy(CopyOperation { from, .. }) | Move(MoveOperation { from, .. }) => {
            let value = object.pointer(from.as_str()).unwrap_or(&Value::Null);
            copied.json_bytes += value.to_string().len();
            copied.parsed_size += size_of_value(value);
            value
        }
        Remove(_) | Test(_) => return Ok(()),
    };
    check_object_size(copied.parsed_size)?;
    budget.add_member(operation.path().as_str(), 0)?;
    budget.spend(size_of_value(added))?;
    match copied.json_bytes <= MAX_BODY_BYTES
        && operation.path().count() + depth(added) <= MAX_DEPTH
    {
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
