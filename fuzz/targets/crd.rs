//! A CRD is refused, or gives a collection that judges any object without a panic.
//! The input is the rest of the CRD's schema, then `#` and the object's `spec`.
#![no_main]

use tidemark_kube::write::{Write, WriteVerb};
use tidemark_kube::{Catalog, Declaration};

libfuzzer_sys::fuzz_target!(|input: &str| {
    let (schema, spec) = input.split_once('#').unwrap_or((input, "{}"));
    let crd = format!(
        "{{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition, spec: {{group: a.b, \
         scope: Cluster, names: {{kind: A, plural: a}}, versions: [{{name: v1, storage: true, \
         schema: {{openAPIV3Schema: {{type: object, {schema}}}}}}}]}}}}"
    );
    let declared = Declaration::parse_with("[[collection]]\ncrd=''", |_| Ok(crd.clone()));
    let Ok(catalog) = declared.and_then(|(it, _)| Catalog::declared("/", it)) else {
        return;
    };
    let collection = catalog.find("a.b", "v1", "a").unwrap().clone();
    let body =
        format!(r#"{{"apiVersion":"a.b/v1","kind":"A","metadata":{{"name":"a"}},"spec":{spec}}}"#);
    let write = Write::new(collection, WriteVerb::Create, "", "");
    _ = (write.with_body(body.as_bytes(), 0)).and_then(|change| change.apply(None, 0));
});
