//! A record of collections is refused, or means the same once it has been stored or shown as a file.
//! The input is tried as a whole record, as the rest of one, as the rest of a file, and as a prefix.
#![no_main]

use tidemark_history::Revision;
use tidemark_kube::own_keys::{
    listing_key, normal_prefix, prefix_of_listing, prefix_of_record, record_key,
};
use tidemark_kube::{Catalog, CollectionsRecord, Declaration};

const NOW: Revision = Revision(9);
const RECORD_START: &str =
    r#"{"format":1,"since":0,"meanings":{},"collections":[{"version":"v1","kind":"A","plural":"a""#;

fn stored(record: &CollectionsRecord) -> CollectionsRecord {
    CollectionsRecord::decode(&record.encode(), NOW).unwrap()
}

libfuzzer_sys::fuzz_target!(|text: &str| {
    for value in [text, &format!("{RECORD_START}{text}}}]}}")] {
        if let Ok(record) = CollectionsRecord::decode(value.as_bytes(), NOW) {
            assert_eq!(stored(&record), record);
            _ = record.catalog("/");
        }
    }
    _ = CollectionsRecord::of_0_5(text.as_bytes(), NOW, &[]);

    let file = format!("[[collection]]\nversion='v1'\nkind='A'\nplural='a'\n{text}");
    if let Ok(catalog) = Catalog::new("/", &file) {
        let record = stored(&CollectionsRecord::default().changed_to(&catalog, "/"));
        assert_eq!(
            record.catalog("/").unwrap().declaration(),
            catalog.declaration()
        );
        let shown = record.collections.to_toml().unwrap();
        assert_eq!(Declaration::parse(&shown).unwrap(), record.collections);
    }

    let prefix = Some(normal_prefix(text));
    assert_eq!(prefix_of_listing(listing_key(text).as_bytes()), prefix);
    assert_eq!(prefix_of_record(record_key(text).as_bytes()), prefix);
});
