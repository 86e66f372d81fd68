//! Tells a damaged value from an object, for a store that does not know the caches' collections.

use std::sync::LazyLock;

use super::{Defect, foreign_encoding};
use crate::collection::Collection;
use crate::definition::Definition;
use crate::protobuf::envelope::MAGIC;
use crate::{json, protobuf};

/// Whether JSON can be decoded depends only on whether it is a pod, so any other kind will do.
static ANY: LazyLock<Collection> = LazyLock::new(|| {
    let definition = Definition::new("", "v1", "Object", "objects", true);
    definition.build("/", None).expect("it is valid")
});

static PODS: LazyLock<Collection> = LazyLock::new(|| {
    let definition = Definition::built_in("", "pods").expect("it is built in");
    definition.clone().build("/", None).expect("it is valid")
});

/// Whether no labels or fields can be read from `value`, although it is in no foreign encoding.
pub fn is_damaged(key: &[u8], value: &[u8]) -> bool {
    let is_pod = key.rsplit(|&byte| byte == b'/').nth(2) == Some(b"pods");
    if value.starts_with(MAGIC) {
        return protobuf::check_as_named(value, is_pod).is_err();
    }
    let collection = if is_pod { &PODS } else { &ANY };
    foreign_encoding(value).is_none()
        && json::decode(collection, None, value)
            .is_err_and(|it| !matches!(it, Defect::OtherObject(_)))
}
