//! The documents that tell clients what is served, in their unaggregated form.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde_json::{Value, json};

use crate::catalog::Catalog;
use crate::collection::Collection;
use crate::openapi;

/// The Kubernetes release whose read API is served. Clients choose features by it.
const KUBERNETES_MINOR: &str = "34";

/// The document at the path with these segments.
pub(crate) fn document(catalog: &Catalog, path: &[&str]) -> Option<Value> {
    match *path {
        [] => Some(
            json!({"paths": ["/api", "/apis", "/livez", "/metrics", "/openapi/v3", "/readyz", "/version"]}),
        ),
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
        ["openapi", "v3", ref rest @ ..] => openapi::document(catalog, rest),
        _ => None,
    }
}

fn groups(catalog: &Catalog) -> BTreeMap<&str, BTreeSet<&str>> {
    let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
    for collection in catalog.served() {
        groups
            .entry(&*collection.group)
            .or_default()
            .insert(&*collection.version);
    }
    groups
}

/// Kubernetes prefers the more stable version, and then the higher one. `None` if it has another form.
fn priority(version: &str) -> Option<(u8, u64, u64)> {
    let numbers = version.strip_prefix('v')?;
    let (stability, (major, minor)) = (numbers.split_once("alpha").map(|it| (0, it)))
        .or(numbers.split_once("beta").map(|it| (1, it)))
        .unwrap_or((2, (numbers, "0")));
    Some((stability, major.parse().ok()?, minor.parse().ok()?))
}

fn group(name: &str, versions: &BTreeSet<&str>) -> Value {
    let mut versions = Vec::from_iter(versions);
    versions.sort_by_key(|it| Reverse(priority(it)));
    let versions: Vec<_> = versions
        .iter()
        .map(|version| json!({"groupVersion": format!("{name}/{version}"), "version": version}))
        .collect();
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
        .served()
        .filter(|collection| collection.api_version == api_version);
    let resources: Vec<_> = served.flat_map(|it| entries(catalog, it)).collect();
    (!resources.is_empty()).then(|| {
        json!({"kind": "APIResourceList", "apiVersion": "v1", "groupVersion": api_version, "resources": resources})
    })
}

/// The collection, and its subresource.
fn entries(catalog: &Catalog, collection: &Arc<Collection>) -> Vec<Value> {
    let Collection {
        plural,
        kind,
        namespaced,
        ..
    } = &**collection;
    let is_stored = !catalog.implies(collection);
    let verbs = match is_stored {
        true => &[
            "create", "delete", "get", "list", "patch", "update", "watch",
        ][..],
        false => &["get", "list", "watch"],
    };
    let mut entries = vec![json!({
        "name": plural,
        "singularName": kind.to_lowercase(),
        "kind": kind,
        "namespaced": namespaced,
        "verbs": verbs,
        "shortNames": collection.short_names,
        "categories": collection.categories,
    })];
    if is_stored && collection.has_status {
        entries.push(json!({
            "name": format!("{plural}/status"),
            "singularName": "",
            "kind": kind,
            "namespaced": namespaced,
            "verbs": ["get", "patch", "update"],
        }));
    }
    entries
}
