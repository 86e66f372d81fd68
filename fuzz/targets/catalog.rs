//! A collections file is refused, or gives collections that own their keys and can serve a value.
//! The input is the rest of a declaration, then `#` and the value.
#![no_main]

use tidemark_history::{Revision, ValueRef};
use tidemark_kube::{Catalog, Format, IncludeObject, Renderer, Shape, Stored, decode};

libfuzzer_sys::fuzz_target!(|input: &str| {
    let (rest, value) = input.split_once('#').unwrap_or((input, "{}"));
    let declared = format!("[[collection]]\nversion='v1'\nkind='A'\nplural='a'\n{rest}");
    let Ok(catalog) = Catalog::new("/", &declared) else {
        return;
    };
    for collection in catalog.collections() {
        let (key, value) = (&collection.key("a", "b"), value.as_bytes());
        assert_eq!(catalog.collection_of(key).unwrap().id, collection.id);
        let stored = Stored {
            key,
            value: ValueRef::Slice(value),
            decoded: &decode(collection, value),
            revision: Revision(1),
        };
        let mut renderer = Renderer::new(
            collection.clone(),
            Format::json(Shape::Table(IncludeObject::Object)),
        );
        let mut table = Vec::new();
        if renderer.object(&mut table, stored, 0).is_ok() {
            serde_json::from_str::<serde::de::IgnoredAny>(str::from_utf8(&table).unwrap()).unwrap();
        }
    }
});
