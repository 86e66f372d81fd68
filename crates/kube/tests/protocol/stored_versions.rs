//! Kinds that kube-apiserver stores in another version than it serves.

use serde_json::{Value, json};
use tidemark_kube::{Catalog, Status};

use crate::spellings::field;
use crate::{get, read_from};

/// `value` as it is served at `path` in the v1 of `group`, where only that and `plural` are declared.
fn served(group: &str, plural: &str, path: &str, value: &[u8]) -> Result<Value, Status> {
    let declared = format!("[[collection]]\ngroup = '{group}'\nplural = '{plural}'");
    let catalog = Catalog::new("/registry/", &declared).unwrap();
    let read = read_from(&catalog, &format!("/apis/{group}/v1/{path}"), "");
    get(&read, value, 0)
}

fn crd_with(spec: Value) -> Result<Value, Status> {
    let (group, plural) = ("apiextensions.k8s.io", "customresourcedefinitions");
    let stored = json!({"apiVersion": format!("{group}/v1beta1"), "spec": spec});
    let path = format!("{plural}/w");
    served(group, plural, &path, stored.to_string().as_bytes())
}

#[test]
fn what_a_stored_crd_says_for_all_versions_is_served_in_each() {
    let (schema, status) = (json!({"openAPIV3Schema": {}}), json!({"status": {}}));
    let (fields, client) = (json!([{"jsonPath": ".a"}]), json!({"url": "https://a"}));
    let crd = crd_with(json!({
        "version": "v1",
        "versions": [{"name": "v1"}, {"name": "v2"}],
        "validation": schema,
        "subresources": status,
        "selectableFields": fields,
        "additionalPrinterColumns": [{"name": "A", "JSONPath": ".a"}],
        "conversion": {"strategy": "Webhook", "webhookClientConfig": client, "conversionReviewVersions": ["v1"]},
        "preserveUnknownFields": false,
    }))
    .unwrap();
    let versions = ["v1", "v2"].map(|name| {
        let columns = json!([{"name": "A", "jsonPath": ".a"}]);
        json!({"name": name, "schema": schema, "subresources": status, "selectableFields": fields, "additionalPrinterColumns": columns})
    });
    let webhook = json!({"clientConfig": client, "conversionReviewVersions": ["v1"]});
    let conversion = json!({"strategy": "Webhook", "webhook": webhook});
    assert_eq!(crd["apiVersion"], "apiextensions.k8s.io/v1");
    assert_eq!(
        crd["spec"],
        json!({"versions": versions, "conversion": conversion})
    );
}

#[test]
fn a_crd_whose_copies_of_its_schema_would_fill_memory_is_damaged() {
    let versions = vec![json!({}); 100_000];
    let spec = json!({"versions": versions, "validation": "x".repeat(500_000)});
    assert_eq!(crd_with(spec).unwrap_err().code, 500);
}

#[test]
fn a_pod_certificate_request_is_served_without_the_fields_that_v1_dropped() {
    let (group, plural) = ("certificates.k8s.io", "podcertificaterequests");
    let version = field(1, b"certificates.k8s.io/v1beta1");
    let kind = field(1, &[version, field(2, b"PodCertificateRequest")].concat());
    let spec = field(2, &[field(2, b"web"), field(9, b"key")].concat());
    let value = [b"k8s\0".to_vec(), kind, field(2, &spec)].concat();
    let request = served(group, plural, &format!("namespaces/a/{plural}/r"), &value).unwrap();
    assert_eq!(request["apiVersion"], "certificates.k8s.io/v1");
    assert_eq!(
        request["spec"],
        json!({"podName": "web", "stubPKCS10Request": null})
    );
}
