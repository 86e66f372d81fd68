//! A request gets a well-formed refusal, or stays inside its collection. The input's lines are a
//! path, a query, an Accept header and the key of a continue token, which has a valid checksum.
#![no_main]

use std::sync::LazyLock;

use serde_json::Value;
use tidemark_history::{HistoryId, Revision};
use tidemark_kube::{Catalog, Continue, Encoding, Request};

static CATALOG: LazyLock<Catalog> = LazyLock::new(|| Catalog::new("/", "").unwrap());

libfuzzer_sys::fuzz_target!(|input: &str| {
    let mut lines = input.splitn(4, '\n');
    let [path, query, accept] = [(); 3].map(|()| lines.next().unwrap_or_default());
    let mut query = query.to_owned();
    if let Some(key) = lines.next() {
        let token = Continue::after(HistoryId(1), Revision(2), key.as_bytes());
        assert_eq!(Continue::decode(&token.encode()).as_ref(), Ok(&token));
        query += &format!("&continue={}", token.encode());
    }
    for path in [path, "/api/v1/namespaces/a/pods"] {
        match Request::parse(&CATALOG, "GET", path, &query, accept) {
            Ok(Request::Document(body, _)) => {
                assert!(serde_json::from_slice::<Value>(&body).is_ok())
            }
            Ok(Request::Read(read)) => {
                let whole = read.selector.keys();
                assert!(whole.start.starts_with(read.collection().prefix.as_bytes()));
                assert!(
                    whole.start <= read.keys.start
                        && read.key_bounds().start <= read.key_bounds().end
                        && read.keys.end == whole.end
                );
            }
            Err(status) => {
                let body: Value = serde_json::from_slice(&status.body(Encoding::Json)).unwrap();
                assert!(status.body(Encoding::Protobuf).starts_with(b"k8s\0"));
                assert!((400..500).contains(&status.code) && body["code"] == status.code);
            }
        }
    }
});
