//! Finds out which kinds kube-apiserver has, and which it hands to other servers.

use std::sync::atomic::Ordering::Relaxed;

use std::collections::BTreeSet;

use http::StatusCode;
use serde_json::Value;

use super::{elements, string};
use crate::Kind;
use crate::apiservers::{ApiServers, JSON, Query};

/// Where APIServices lie in the store. We look there only to learn of changes without delay.
pub const SERVICES_PREFIX: &str = "apiregistration.k8s.io/apiservices/";
pub const SERVICES_PATH: &str = "/apis/apiregistration.k8s.io/v1/apiservices";
/// Before 1.30 there is only the second.
pub const AGGREGATED: &str = "application/json;g=apidiscovery.k8s.io;v=v2;as=APIGroupDiscoveryList,\
    application/json;g=apidiscovery.k8s.io;v=v2beta1;as=APIGroupDiscoveryList";

/// The name of the APIService that decides who serves a version of a group.
pub fn service_name(group: &str, version: &str) -> String {
    format!("{version}.{group}")
}

/// The names of the APIServices that lead to another server, or `None` if we may not list them.
pub async fn foreign_services(servers: &ApiServers) -> anyhow::Result<Option<BTreeSet<String>>> {
    let answer = servers.ask(Query::get(SERVICES_PATH, JSON)).await?;
    // A starting server refuses what it will soon allow.
    if answer.status == StatusCode::FORBIDDEN
        && servers.in_turn().any(|it| it.is_ready.load(Relaxed))
    {
        return Ok(None);
    }
    let list: Value = answer.json()?;
    let foreign = elements(&list["items"]).filter(|item| !item["spec"]["service"].is_null());
    Ok(Some(
        foreign
            .map(|item| string(&item["metadata"]["name"]))
            .collect(),
    ))
}

/// Every kind that can be listed, in each of its versions, the preferred one first.
pub async fn listable_kinds(servers: &ApiServers) -> anyhow::Result<Vec<Kind>> {
    let mut kinds = Vec::new();
    for path in ["/api", "/apis"] {
        let document: Value = servers.ask(Query::get(path, AGGREGATED)).await?.json()?;
        kinds.extend(kinds_with_verb(&document, "list"));
    }
    Ok(kinds)
}

/// The kinds of an [`AGGREGATED`] discovery document that have this verb.
pub fn kinds_with_verb(document: &Value, verb: &str) -> Vec<Kind> {
    let has_verb = |resource: &&Value| elements(&resource["verbs"]).any(|it| it == verb);
    let mut kinds = Vec::new();
    for group in elements(&document["items"]) {
        for version in elements(&group["versions"]) {
            let resources = elements(&version["resources"]).filter(has_verb);
            kinds.extend(resources.map(|resource| Kind {
                group: string(&group["metadata"]["name"]),
                version: string(&version["version"]),
                plural: string(&resource["resource"]),
                ..Kind::default()
            }));
        }
    }
    kinds
}
