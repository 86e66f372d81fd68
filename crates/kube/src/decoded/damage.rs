//! Tells a damaged value from an object, for a store that does not know the caches' collections.

use std::sync::LazyLock;

use super::{Defect, foreign_encoding};
use crate::collection::Collection;
use crate::definition::Definition;
use crate::protobuf::envelope::MAGIC;
use crate::{json, protobuf};

/// Whether JSON can be decoded does not depend on the collection, so any will do.
static ANY: LazyLock<Collection> = LazyLock::new(|| {
    let definition = Definition::new("", "v1", "Object", "objects", true);
    definition.build("/", None).expect("it is valid")
});

/// Whether no labels or fields can be read from `value`, although it is in no foreign encoding.
pub fn is_damaged(value: &[u8]) -> bool {
    if value.starts_with(MAGIC) {
        return protobuf::check_as_named(value).is_err();
    }
    foreign_encoding(value).is_none()
        && json::decode(&ANY, None, value).is_err_and(|it| !matches!(it, Defect::OtherObject(_)))
}
