//! The documents that tell clients what is served.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use serde_json::{Value, json};

use crate::catalog::Catalog;
use crate::collection::Collection;
use crate::openapi;

/// The Kubernetes release whose read API is served. Clients choose features by it.
const KUBERNETES_MINOR: &str = "34";

/// The `Content-Type` of aggregated discovery, by which clients tell it from the plain form.
pub(crate) const AGGREGATED: &str =
    "application/json;g=apidiscovery.k8s.io;v=v2;as=APIGroupDiscoveryList";
const SUBRESOURCE_VERBS: [&str; 3] = ["get", "patch", "update"];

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
            "versions": groups(catalog).get("").map(|it| Vec::from_iter(it.keys())),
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

/// All that `/api` leads to if it `is_core`, or else `/apis`, in one document.
pub(crate) fn aggregated(catalog: &Catalog, is_core: bool) -> Value {
    let version = |(version, collections): (&&str, &Vec<&Arc<Collection>>)| {
        let resources = Vec::from_iter(collections.iter().map(|it| aggregated_entry(catalog, it)));
        json!({"version": version, "resources": resources, "freshness": "Current"})
    };
    let chosen = (groups(catalog).into_iter()).filter(|(name, _)| name.is_empty() == is_core);
    let items = Vec::from_iter(chosen.map(|(name, versions)| {
        let versions = Vec::from_iter(by_preference(&versions).into_iter().map(version));
        json!({"metadata": {"name": name}, "versions": versions})
    }));
    json!({"kind": "APIGroupDiscoveryList", "apiVersion": "apidiscovery.k8s.io/v2", "metadata": {}, "items": items})
}

/// The collections of one group, by their version.
type Versions<'a> = BTreeMap<&'a str, Vec<&'a Arc<Collection>>>;

fn groups(catalog: &Catalog) -> BTreeMap<&str, Versions<'_>> {
    let mut groups = BTreeMap::<_, Versions>::new();
    for collection in catalog.served() {
        let versions = groups.entry(&*collection.group).or_default();
        versions
            .entry(&collection.version)
            .or_default()
            .push(collection);
    }
    groups
}

fn by_preference<'a>(versions: &'a Versions) -> Vec<(&'a &'a str, &'a Vec<&'a Arc<Collection>>)> {
    let mut versions = Vec::from_iter(versions);
    versions.sort_by_key(|(it, _)| Reverse(priority(it)));
    versions
}

/// Kubernetes prefers the more stable version, and then the higher one. `None` if it has another form.
fn priority(version: &str) -> Option<(u8, u64, u64)> {
    let numbers = version.strip_prefix('v')?;
    let (stability, (major, minor)) = (numbers.split_once("alpha").map(|it| (0, it)))
        .or(numbers.split_once("beta").map(|it| (1, it)))
        .unwrap_or((2, (numbers, "0")));
    Some((stability, major.parse().ok()?, minor.parse().ok()?))
}

fn group(name: &str, versions: &Versions) -> Value {
    let versions: Vec<_> = by_preference(versions)
        .iter()
        .map(
            |(version, _)| json!({"groupVersion": format!("{name}/{version}"), "version": version}),
        )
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

/// The collection, and its subresources.
fn entries(catalog: &Catalog, collection: &Arc<Collection>) -> Vec<Value> {
    let mut entries = vec![json!({
        "name": collection.plural,
        "singularName": collection.kind.to_lowercase(),
        "kind": collection.kind,
        "namespaced": collection.namespaced,
        "verbs": verbs(catalog, collection),
        "shortNames": collection.short_names,
        "categories": collection.categories,
    })];
    for (name, other_type) in subresources(catalog, collection) {
        let mut entry = other_type.unwrap_or_else(|| json!({"kind": collection.kind}));
        entry["name"] = format!("{}/{name}", collection.plural).into();
        entry["singularName"] = "".into();
        entry["namespaced"] = collection.namespaced.into();
        entry["verbs"] = SUBRESOURCE_VERBS.as_slice().into();
        entries.push(entry);
    }
    entries
}

fn aggregated_entry(catalog: &Catalog, collection: &Arc<Collection>) -> Value {
    // As in kube-apiserver, a resource's own group and version are left empty.
    let own_type = json!({"group": "", "version": "", "kind": collection.kind});
    let subresources = subresources(catalog, collection).map(|(name, other_type)| {
        json!({"subresource": name, "responseKind": other_type.as_ref().unwrap_or(&own_type), "verbs": SUBRESOURCE_VERBS})
    });
    json!({
        "resource": collection.plural,
        "singularResource": collection.kind.to_lowercase(),
        "responseKind": own_type,
        "scope": if collection.namespaced { "Namespaced" } else { "Cluster" },
        "verbs": verbs(catalog, collection),
        "shortNames": collection.short_names,
        "categories": collection.categories,
        "subresources": Vec::from_iter(subresources),
    })
}

fn verbs(catalog: &Catalog, collection: &Arc<Collection>) -> &'static [&'static str] {
    match catalog.implies(collection) {
        true => &["get", "list", "watch"],
        false if !collection.can_be_deleted_whole() => &[
            "create", "delete", "get", "list", "patch", "update", "watch",
        ],
        false => &[
            "create",
            "delete",
            "deletecollection",
            "get",
            "list",
            "patch",
            "update",
            "watch",
        ],
    }
}

/// The name of each, and its type if that is not the collection's.
fn subresources(
    catalog: &Catalog,
    collection: &Arc<Collection>,
) -> impl Iterator<Item = (&'static str, Option<Value>)> {
    let scale = || json!({"group": "autoscaling", "version": "v1", "kind": "Scale"});
    let has_status = collection.has_status && !catalog.implies(collection);
    let scale = collection.has_scale().then(|| ("scale", Some(scale())));
    scale
        .into_iter()
        .chain(has_status.then_some(("status", None)))
}
