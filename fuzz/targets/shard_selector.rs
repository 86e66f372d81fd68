//! A shard selector means what its spelling in `shardInfo` does, and matches the hashes that it names.
#![no_main]

use std::sync::LazyLock;

use tidemark_kube::{Catalog, Selector, decode};

static CATALOG: LazyLock<Catalog> = LazyLock::new(|| Catalog::new("/", "").unwrap());

libfuzzer_sys::fuzz_target!(|text: &str| {
    let pods = CATALOG.collections().iter().find(|it| it.plural == "pods");
    let pods = pods.unwrap();
    let parse = |text: &str| Selector::parse(pods.clone(), "", "").unwrap().sharded(text);
    let Some(selector) = parse(text).ok().filter(|_| !text.is_empty()) else {
        return;
    };
    assert_eq!(
        parse(&selector.shard_selector().unwrap()).unwrap(),
        selector
    );

    // Its uid is its namespace, so both have one hash.
    let key = pods.key("a", "web");
    let pod = decode(pods, br#"{"metadata":{"uid":"a"}}"#);
    let (hash, (_, ranges)) = (pods.namespace_hash(&key), selector.shard().unwrap());
    assert!(ranges.iter().all(|range| !range.is_empty()));
    let is_in_shard = ranges.iter().any(|range| range.contains(&hash));
    assert_eq!(selector.matches(&key, &pod), is_in_shard);
});
