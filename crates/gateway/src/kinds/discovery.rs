//! Finds out from discovery which built-in kinds can be compared at all.

use std::collections::{BTreeMap, BTreeSet};

use aws_lc_rs::digest::{SHA256, digest};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use futures::future::try_join_all;
use http::StatusCode;
use serde_json::Value;

use super::reason::Reason;
use super::{Candidate, Plan, elements, string};
use crate::Kind;
use crate::apiservers::{JSON, Query, Server};
use crate::memory::group_path;

const AGGREGATED: &str = "application/json;g=apidiscovery.k8s.io;v=v2;as=APIGroupDiscoveryList";

/// A plan for each built-in kind. A kind is a candidate only if it is one on all of `servers`.
pub async fn built_in_plans(known: &[Kind], servers: &[&Server]) -> anyhow::Result<Vec<Plan>> {
    let paths: BTreeSet<_> = known
        .iter()
        .map(|kind| group_path(&kind.group, &kind.version))
        .collect();
    let mut documents = Vec::new();
    for server in servers {
        // Only this older form of discovery says which version is stored.
        let fetch = async |path: &String| {
            let answer = server.ask(Query::get(path, JSON)).await?;
            let is_absent = answer.status == StatusCode::NOT_FOUND;
            anyhow::Ok((
                path.clone(),
                if is_absent {
                    Value::Null
                } else {
                    answer.json()?
                },
            ))
        };
        let fetches = Vec::from_iter(paths.iter().map(fetch));
        documents.push(BTreeMap::from_iter(try_join_all(fetches).await?));
    }
    let plans = known.iter().map(|kind| {
        let path = group_path(&kind.group, &kind.version);
        Plan {
            obstacle: documents
                .iter()
                .find_map(|by_path| obstacle(kind, &by_path[&path])),
            candidate: Candidate {
                kind: kind.clone(),
                definition: None,
            },
        }
    });
    Ok(plans.collect())
}

fn obstacle(kind: &Kind, document: &Value) -> Option<Reason> {
    let mut resources = elements(&document["resources"]);
    let Some(resource) = resources.find(|resource| resource["name"] == kind.plural) else {
        return Some(Reason::NotServed);
    };
    // Every kubelet watches these, and most clusters have none. The first that is stored as beta
    // fails the reads that select it and the next comparison, which passes the kind on.
    if kind.resource() == "podcertificaterequests.certificates.k8s.io" {
        return None;
    }
    let mut readable = kind.equivalent_versions.iter().chain([&kind.version]);
    if !readable
        .any(|version| resource["storageVersionHash"] == storage_version_hash(kind, version))
    {
        return Some(Reason::Converted);
    }
    match &*kind.resource() {
        // A new claim is stored with no phase, so a comparison of the older ones would mislead.
        "persistentvolumeclaims" => Some(Reason::ChangedOnRead("gives a new claim its phase")),
        // The cache would answer in JSON those who prefer protobuf, which a comparison cannot see.
        "apiservices.apiregistration.k8s.io" => Some(Reason::Converted),
        _ => None,
    }
}

fn storage_version_hash(kind: &Kind, version: &str) -> String {
    let name = format!("{}/{version}/{}", kind.group, kind.kind);
    STANDARD.encode(&digest(&SHA256, name.as_bytes()).as_ref()[..8])
}

/// Every kind that can be listed, in its preferred version.
pub async fn listable_kinds(server: &Server) -> anyhow::Result<Vec<Kind>> {
    let mut kinds = BTreeMap::new();
    for path in ["/api", "/apis"] {
        let document: Value = server.ask(Query::get(path, AGGREGATED)).await?.json()?;
        for group in elements(&document["items"]) {
            for version in elements(&group["versions"]) {
                let is_listable =
                    |resource: &&Value| elements(&resource["verbs"]).any(|verb| verb == "list");
                for resource in elements(&version["resources"]).filter(is_listable) {
                    let kind = Kind {
                        group: string(&group["metadata"]["name"]),
                        version: string(&version["version"]),
                        plural: string(&resource["resource"]),
                        ..Kind::default()
                    };
                    kinds.entry(kind.resource()).or_insert(kind);
                }
            }
        }
    }
    Ok(kinds.into_values().collect())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_kind_is_a_candidate_only_in_the_version_that_is_stored() {
        let pods = Kind {
            version: "v1".into(),
            kind: "Pod".into(),
            plural: "pods".into(),
            ..Kind::default()
        };
        let stored_as = |hash| json!({"resources": [{"name": "pods", "storageVersionHash": hash}]});
        assert_eq!(obstacle(&pods, &stored_as("xPOwRZ+Yhw8=")), None);
        assert_eq!(
            obstacle(&pods, &stored_as("other")),
            Some(Reason::Converted)
        );
        assert_eq!(obstacle(&pods, &Value::Null), Some(Reason::NotServed));
    }
}
