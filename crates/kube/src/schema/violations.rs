//! Finds where an object breaks its schema, and says so in kube-apiserver's terms.

use std::collections::HashSet;

use json_patch::jsonptr::Pointer;
use jsonschema::ValidationError;
use jsonschema::error::{TypeKind, ValidationErrorKind as Kind};
use serde_json::Value;

use super::nulls::without_forbidden_nulls;
use super::past::{PastItems, has_keys, is_same, key_of_item};
use super::{Schema, schema_of_member};
use crate::field_error::{FieldError, Path};
use crate::status::Status;
use crate::write::Budget;

/// An answer names no more than these, however many items of a long list are wrong.
const MAX_ERRORS: usize = 100;
/// Nor does it repeat more of a value than this.
const MAX_SHOWN_CHARACTERS: usize = 256;
/// About what the library takes for an error, beside its path.
const ERROR_SIZE: usize = 400;

/// Values of the new object, by their addresses. Paths could be long, and ambiguous as text.
type Unchanged = HashSet<*const Value>;

impl Schema {
    /// What is wrong with `object`, which has been normalized. As in Kubernetes, a value that is the
    /// same in `old` is let through, or a stricter schema would freeze the objects that predate it.
    pub fn violations(
        &self,
        object: &Value,
        old: Option<&Value>,
        budget: &mut Budget,
    ) -> Result<Vec<FieldError>, Status> {
        let mut errors = Vec::new();
        // Finding errors that would all be let through could spend the budget.
        if old.is_some_and(|it| !self.concerns_change(object, it)) {
            return Ok(errors);
        }
        let object = &*without_forbidden_nulls(&self.root, object, budget)?;
        let old = old.map(|it| without_forbidden_nulls(&self.root, it, budget));
        let old = old.transpose()?;
        let old = old.as_deref();
        if let Err(first) = self.validator.validate(object) {
            let mut unchanged = Unchanged::new();
            if let Some(old) = old {
                find_unchanged(&self.root, [object, old], &mut unchanged);
            }
            let if_new = |error: ValidationError| {
                path_if_changed(&error, object, &unchanged)
                    .filter(|_| !old.is_some_and(|it| was_missing_from_root(&error, it)))
                    .map(|path| describe(&error, &path))
            };
            // The library makes all errors at once, each with its whole path.
            match budget.spend(size_of_all_errors(object, 0)) {
                Ok(()) => {
                    let all = self.validator.iter_errors(object).filter_map(if_new);
                    errors.extend(all.take(MAX_ERRORS));
                }
                Err(refusal) => errors.push(if_new(first).ok_or(refusal)?),
            }
        }
        let duplicates = |object| {
            let mut found = Vec::new();
            find_duplicates(&self.root, object, Path::Root, &mut found);
            found
        };
        let found = duplicates(object);
        if !found.is_empty() && old.is_none_or(|it| duplicates(it).is_empty()) {
            errors.extend(found);
        }
        errors.truncate(MAX_ERRORS);
        Ok(errors)
    }
}

/// Every update changes the root, but need not add a part that the `old` object lacked too.
fn was_missing_from_root(error: &ValidationError, old: &Value) -> bool {
    let Kind::Required { property } = error.kind() else {
        return false;
    };
    error.instance_path().as_str().is_empty()
        && property.as_str().is_some_and(|it| old.get(it).is_none())
}

/// The memory for an error at `value`, and for one at each value inside it.
fn size_of_all_errors(value: &Value, path_bytes: usize) -> usize {
    let items = value.as_array().into_iter().flatten();
    let members = value.as_object().into_iter().flatten();
    let inner = (items.map(|it| size_of_all_errors(it, path_bytes + "/1000000".len())))
        .chain(members.map(|(name, it)| size_of_all_errors(it, path_bytes + 1 + name.len())));
    inner.fold(ERROR_SIZE + path_bytes, usize::saturating_add)
}

/// The path of the value at fault, unless that or one around it is unchanged.
fn path_if_changed(
    error: &ValidationError,
    mut value: &Value,
    unchanged: &Unchanged,
) -> Option<String> {
    let is_unchanged = |value: &Value| unchanged.contains(&std::ptr::from_ref(value));
    let (mut path, mut is_excused) = (String::new(), is_unchanged(value));
    // The library's own segments would take the name "07" for the index 7.
    let pointer = Pointer::parse(error.instance_path().as_str()).unwrap_or(Pointer::root());
    for step in pointer.tokens() {
        let step = step.decoded();
        let (shown, inner) = match (value, step.parse::<usize>()) {
            (Value::Array(_), Ok(index)) => (format!("[{index}]"), &value[index]),
            _ => (format!(".{step:.MAX_SHOWN_CHARACTERS$}"), &value[&*step]),
        };
        path += &shown;
        value = inner;
        is_excused |= is_unchanged(value);
    }
    (!is_excused).then(|| path.strip_prefix('.').unwrap_or(&path).into())
}

/// Collects the outermost values that are as they were. Only in a list with keys has an item a past.
fn find_unchanged(schema: &Value, [new, old]: [&Value; 2], found: &mut Unchanged) {
    match (new, old) {
        _ if is_same(new, old) => drop(found.insert(new)),
        (Value::Object(members), _) => {
            for (name, new) in members {
                if let Some(old) = old.get(name) {
                    let schema = schema_of_member(schema, name).unwrap_or(&Value::Null);
                    find_unchanged(schema, [new, old], found);
                }
            }
        }
        (Value::Array(items), _) if has_keys(schema) => {
            let past = PastItems::new(schema, Some(old));
            for new in items {
                if let Some(old) = past.find(new) {
                    find_unchanged(&schema["items"], [new, old], found);
                }
            }
        }
        _ => {}
    }
}

fn find_duplicates(schema: &Value, value: &Value, path: Path, found: &mut Vec<FieldError>) {
    for (name, member) in value.as_object().into_iter().flatten() {
        if let Some(schema) = schema_of_member(schema, name) {
            find_duplicates(schema, member, Path::Member(&path, name), found);
        }
    }
    let mut seen = HashSet::new();
    for (index, item) in value.as_array().into_iter().flatten().enumerate() {
        if found.len() >= MAX_ERRORS {
            return;
        }
        let path = Path::Item(&path, index);
        if let Some(key) = key_of_item(schema, item).and_then(|key| seen.replace(key)) {
            found.push(FieldError {
                reason: "FieldValueDuplicate",
                field: path.to_string(),
                message: format!("Duplicate value: {}", shown(&key)),
            });
        }
        find_duplicates(&schema["items"], item, path, found);
    }
}

fn describe(error: &ValidationError, path: &str) -> FieldError {
    let value = &**error.instance();
    let invalid = |reason, value: &Value, rule: String| {
        let message = format!("Invalid value: {}: {path} in body {rule}", shown(value));
        (reason, message)
    };
    let should = |rule: String| invalid("FieldValueInvalid", value, format!("should {rule}"));
    let mistyped = |expected: &str, found: &Value| {
        let rule = format!("must be of type {expected}: {}", shown(found));
        invalid("FieldValueTypeInvalid", found, rule)
    };
    let mut field = path.to_owned();
    let (reason, message) = match error.kind() {
        Kind::Required { property } => {
            field += if path.is_empty() { "" } else { "." };
            field += property.as_str().unwrap_or_default();
            ("FieldValueRequired", "Required value".into())
        }
        Kind::Enum { options } => {
            let options = options.as_array().into_iter().flatten();
            let options = Vec::from_iter(options.map(Value::to_string)).join(", ");
            let value = shown(value);
            let message = format!("Unsupported value: {value}: supported values: {options}");
            ("FieldValueNotSupported", message)
        }
        Kind::MaxLength { limit } => (
            "FieldValueTooLong",
            format!("Too long: may not be more than {limit} characters"),
        ),
        Kind::MaxItems { limit } | Kind::MaxProperties { limit } => (
            "FieldValueTooMany",
            format!("Too many: must have at most {limit} items"),
        ),
        Kind::Type { kind } => {
            let expected = match kind {
                TypeKind::Single(one) => vec![one.to_string()],
                TypeKind::Multiple(all) => all.iter().map(|it| it.to_string()).collect(),
            };
            mistyped(&expected.join(","), &type_of(value).into())
        }
        Kind::Format { format } => mistyped(format, value),
        Kind::Minimum { limit } => should(format!("be greater than or equal to {limit}")),
        Kind::Maximum { limit } => should(format!("be less than or equal to {limit}")),
        Kind::ExclusiveMinimum { limit } => should(format!("be greater than {limit}")),
        Kind::ExclusiveMaximum { limit } => should(format!("be less than {limit}")),
        Kind::MinLength { limit } => should(format!("be at least {limit} chars long")),
        Kind::MinItems { limit } => should(format!("have at least {limit} items")),
        Kind::Custom { message, .. } => should(message.clone()),
        _ => should(format!("fit its schema, but {}", error.masked())),
    };
    FieldError {
        reason,
        field,
        message,
    }
}

fn shown(value: &Value) -> String {
    format!("{:.MAX_SHOWN_CHARACTERS$}", value.to_string())
}

fn type_of(value: &Value) -> &'static str {
    match value {
        Value::Null => "null",
        Value::Bool(_) => "boolean",
        Value::Number(number) if number.is_f64() => "number",
        Value::Number(_) => "integer",
        Value::String(_) => "string",
        Value::Array(_) => "array",
        Value::Object(_) => "object",
    }
}
