//! Whatever a selector matches lies in its key range and has its terms. The input's lines are a
//! label selector, a field selector, the end of a key and a value.
#![no_main]

use std::sync::LazyLock;

use tidemark_kube::{Catalog, Decoded, Selector, decode};

static CATALOG: LazyLock<Catalog> = LazyLock::new(|| Catalog::new("/", "").unwrap());

libfuzzer_sys::fuzz_target!(|input: &str| {
    let mut lines = input.splitn(4, '\n');
    let [labels, fields, name, value] = [(); 4].map(|()| lines.next().unwrap_or_default());
    for collection in CATALOG.collections() {
        let Ok(selector) = Selector::parse(collection.clone(), labels, fields) else {
            continue;
        };
        let (key, decoded) = (
            collection.key("", name),
            decode(collection, value.as_bytes()),
        );
        if matches!(decoded, Decoded::Foreign(_)) {
            assert!(selector.matches(&key, &decoded));
        } else if selector.matches(&key, &decoded) {
            assert!(selector.keys().contains(&key));
            assert!(
                selector
                    .terms()
                    .all(|term| decoded.terms(collection, &key).any(|own| own == term))
            );
        } else {
            assert!(!(selector.takes_whole_range() && selector.keys().contains(&key)));
        }
    }
});
