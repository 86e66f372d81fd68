//! Any stored value is served as serde_json reads it, or refused if serde_json refuses it.
#![no_main]

#[path = "../../crates/kube/tests/protocol/object_model.rs"]
mod object_model;

use std::sync::LazyLock;

use tidemark_kube::Catalog;

static CATALOG: LazyLock<Catalog> = LazyLock::new(|| Catalog::new("/", "").unwrap());

libfuzzer_sys::fuzz_target!(|value: &[u8]| {
    object_model::check(CATALOG.find("", "v1", "pods").unwrap(), value);
});
