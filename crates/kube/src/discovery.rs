//! The documents that tell clients what is served, in their unaggregated form.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};

use crate::catalog::Catalog;
use crate::collection::Collection;

/// The Kubernetes release whose read API is served. Clients choose features by it.
const KUBERNETES_MINOR: &str = "34";

/// The document at the path with these segments.
pub(crate) fn document(catalog: &Catalog, path: &[&str]) -> Option<Value> {
    match *path {
        [] => {
            Some(json!({"paths": ["/api", "/apis", "/livez", "/metrics", "/readyz", "/version"]}))
        }
        ["version"] => Some(json!({
            "major": "1",
            "minor": KUBERNETES_MINOR,
            "gitVersion": format!("v1.{KUBERNETES_MINOR}.0+tidemark-{}", env!("CARGO_PKG_VERSION")),
            "gitCommit": "",
            "gitTreeState": "",
            "buildDate": "",
            "goVersion": "",
            "compiler": "rustc",
            "platform": format!("{}/{}", std::env::consts::OS, std::env::consts::ARCH),
        })),
        ["api"] => Some(json!({
            "kind": "APIVersions",
            "versions": groups(catalog).get(""),
            "serverAddressByClientCIDRs": [],
        })),
        ["apis"] => {
            let named = groups(catalog)
                .into_iter()
                .filter(|(name, _)| !name.is_empty());
            let groups: Vec<_> = named
                .map(|(name, versions)| group(name, &versions))
                .collect();
            Some(json!({"kind": "APIGroupList", "apiVersion": "v1", "groups": groups}))
        }
        ["apis", name] => groups(catalog)
            .get(name)
            .map(|versions| group(name, versions)),
        ["api", version] => resources(catalog, version),
        ["apis", name, version] => resources(catalog, &format!("{name}/{version}")),
        _ => None,
    }
}

fn groups(catalog: &Catalog) -> BTreeMap<&str, BTreeSet<&str>> {
    let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
    for collection in catalog.collections() {
        groups
            .entry(&*collection.group)
            .or_default()
            .insert(&*collection.version);
    }
    groups
}

fn group(name: &str, versions: &BTreeSet<&str>) -> Value {
    let versions: Vec<_> = versions
        .iter()
        .map(|version| json!({"groupVersion": format!("{name}/{version}"), "version": version}))
        .collect();
    // A collection is served in one version only, so the preference decides nothing.
    json!({
        "kind": "APIGroup",
        "apiVersion": "v1",
        "name": name,
        "preferredVersion": versions.first(),
        "versions": versions,
    })
}

fn resources(catalog: &Catalog, api_version: &str) -> Option<Value> {
    let served = catalog
        .collections()
        .iter()
        .filter(|collection| collection.api_version == api_version);
    let resources: Vec<_> = served.map(|collection| resource(collection)).collect();
    (!resources.is_empty()).then(|| {
        json!({"kind": "APIResourceList", "apiVersion": "v1", "groupVersion": api_version, "resources": resources})
    })
}

fn resource(collection: &Collection) -> Value {
    json!({
        "name": collection.plural,
        "singularName": collection.kind.to_lowercase(),
        "kind": collection.kind,
        "namespaced": collection.namespaced,
        "verbs": ["get", "list", "watch"],
        "shortNames": collection.short_names,
        "categories": collection.categories,
    })
}
