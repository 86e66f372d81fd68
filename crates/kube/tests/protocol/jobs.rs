//! A job with no labels is served with those of its pod template.

use tidemark_history::{Revision, ValueRef};
use tidemark_kube::{Catalog, Stored, decode};

use crate::read_from;

#[test]
fn a_job_inherits_labels_whatever_else_it_holds_and_keeps_the_rest_as_written() {
    let declared = "[[collection]]\ngroup = 'batch'\nplural = 'jobs'";
    let catalog = Catalog::new("/registry/", declared).unwrap();
    let list = read_from(&catalog, "/apis/batch/v1/jobs?labelSelector=a=b", "");
    let deep = format!(r#""deep":{}{},"#, "[".repeat(500), "]".repeat(500));
    for (before, kept) in [
        (
            r#""metadata":{"$serde_json::private::RawValue":"5"},"#,
            r#""$serde_json::private::RawValue":"5""#,
        ),
        (r#""metadata":{ },"size":1.10,"#, "1.10"),
        (r#""metadata":{"labels":null,"uid":"u"},"#, r#""uid":"u""#),
        (&deep, &deep),
    ] {
        let template = r#"{"metadata":{"labels":{"a":"b"}}}"#;
        let value = format!(r#"{{{before}"spec":{{"template":{template}}}}}"#);
        let stored = Stored {
            key: b"/registry/jobs/default/j",
            value: ValueRef::Slice(value.as_bytes()),
            decoded: &decode(list.collection(), value.as_bytes()),
            revision: Revision(7),
        };
        assert!(list.selector.matches(stored.key, stored.decoded), "{value}");
        let mut served = Vec::new();
        list.renderer().object(&mut served, stored, 0).unwrap();
        let served = String::from_utf8(served).unwrap();
        assert!(served.contains(kept), "{served}");
        assert_eq!(served.matches(r#""labels":{"a":"b"}"#).count(), 2);
    }
}
