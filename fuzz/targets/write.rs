//! A write is refused, or stores an object that loads again. The input is a stored value, a line
//! break and a body, which is tried with every verb and media type.
#![no_main]

use std::sync::LazyLock;

use tidemark_history::Revision;
use tidemark_kube::write::{Change, Write};
use tidemark_kube::{Catalog, Encoding, Status};

static CATALOG: LazyLock<Catalog> = LazyLock::new(|| {
    let custom = "[[collection]]\ngroup = 'a.io'\nversion = 'v1'\nkind = 'Task'\nplural = 'tasks'\nstatus-subresource = true";
    Catalog::new("/", custom).unwrap()
});

const FORMS: [(&str, &str, &str); 8] = [
    ("POST", "", "json"),
    ("POST", "", "vnd.kubernetes.protobuf"),
    ("PUT", "/b", "json"),
    ("PATCH", "/b", "merge-patch+json"),
    ("PATCH", "/b/status", "merge-patch+json"),
    ("PATCH", "/b", "json-patch+json"),
    ("DELETE", "/b", "json"),
    ("DELETE", "/b", "vnd.kubernetes.protobuf"),
];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut parts = input.splitn(2, |&byte| byte == b'\n');
    let [stored, body] = [(); 2].map(|()| parts.next().unwrap_or_default());
    for collection in [
        "/api/v1/namespaces/a/pods",
        "/apis/a.io/v1/namespaces/a/tasks",
        "/apis/events.k8s.io/v1/namespaces/a/events",
    ] {
        for (method, name, media_type) in FORMS {
            let (path, media_type) = (
                [collection, name].concat(),
                format!("application/{media_type}"),
            );
            let accept = "application/vnd.kubernetes.protobuf,*/*";
            let write = Write::parse(&CATALOG, method, &path, "", accept, &media_type);
            if let Err(status) = write.and_then(|it| carry_out(it, stored, body)) {
                assert!(status.body(Encoding::Protobuf).starts_with(b"k8s\0"));
            }
        }
    }
});

fn carry_out(write: Write, stored: &[u8], body: &[u8]) -> Result<(), Status> {
    let change = write.with_body(body, 1)?;
    let old = (!stored.is_empty()).then_some((stored, Revision(1)));
    let outcome = change.apply(old, 0)?;
    if let Some(value) = &outcome.value {
        Change::put(change.write.collection.clone(), &change.key(), value, 1).unwrap();
    }
    change.write.answer(outcome, Some(Revision(2)));
    Ok(())
}
