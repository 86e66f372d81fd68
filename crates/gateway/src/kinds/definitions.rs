//! Follows the definitions of custom kinds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::ensure;
use futures::{StreamExt, TryStreamExt};
use http::StatusCode;
use serde_json::Value;

use super::reason::Reason;
use super::schema::Shape;
use super::{Plan, elements, string};
use crate::Kind;
use crate::apiservers::{ApiServers, JSON, Query};

/// Where the definitions lie in the store. We look there only to learn of changes without delay.
pub const DEFINITIONS_PREFIX: &str = "apiextensions.k8s.io/customresourcedefinitions/";
pub(super) const PATH: &str = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions";
pub(super) const METADATA: &str =
    "application/json;as=PartialObjectMetadataList;g=meta.k8s.io;v=v1";
const FETCHED_AT_ONCE: usize = 16;

/// Changes whenever a definition's meaning may have.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub uid: String,
    pub generation: i64,
    /// A webhook can be upgraded, which changes objects with no sign in the store.
    pub is_converted_by_webhook: bool,
    /// That of one version. A definition from before Kubernetes 1.22 may neither default nor prune.
    pub shape: Option<Arc<Shape>>,
}

/// The definitions by name, each with the revision at which it was read.
#[derive(Default)]
pub struct Definitions(pub BTreeMap<String, (i64, Vec<Plan>)>);

impl Definitions {
    /// Fetches those that have changed. There are none if kube-apiserver will not show them to us.
    pub async fn refresh(&mut self, servers: &ApiServers) -> anyhow::Result<()> {
        let answer = servers.ask(Query::get(PATH, METADATA)).await?;
        if matches!(answer.status, StatusCode::FORBIDDEN | StatusCode::NOT_FOUND)
            && servers
                .in_turn()
                .any(|server| server.is_ready.load(Relaxed))
        {
            let why = answer.complaint();
            tracing::warn!(why, "cannot list the custom kinds, so all are passed on");
            self.0.clear();
            return Ok(());
        }
        let list: Value = answer.json()?;
        let listed = elements(&list["items"])
            .map(|item| (string(&item["metadata"]["name"]), revision(item)));
        let listed = BTreeMap::from_iter(listed);
        let is_new = |name: &&String| {
            self.0
                .get(*name)
                .is_none_or(|(known, _)| *known != listed[*name])
        };
        // A list of one name, since the cache may have no right to get.
        let fetch = async |name: String| {
            let answer = servers
                .ask(Query::get(
                    &format!("{PATH}?fieldSelector=metadata.name%3D{name}"),
                    JSON,
                ))
                .await?;
            ensure!(answer.status.is_success(), "{}", answer.complaint());
            // One that is gone, or nested too deeply to read, must not hold up all the others.
            let list: Value = answer.json().unwrap_or_default();
            let definition = &list["items"][0];
            anyhow::Ok((name, (revision(definition), plans(definition))))
        };
        let fetches = Vec::from_iter(listed.keys().filter(is_new).cloned().map(fetch));
        let fetches = futures::stream::iter(fetches).buffer_unordered(FETCHED_AT_ONCE);
        let fetched: Vec<_> = fetches.try_collect().await?;
        self.0.extend(fetched);
        self.0.retain(|name, _| listed.contains_key(name));
        Ok(())
    }
}

fn revision(object: &Value) -> i64 {
    string(&object["metadata"]["resourceVersion"])
        .parse()
        .unwrap_or_default()
}

/// A plan for each version that is served. kube-apiserver converts to whichever it is asked for.
fn plans(definition: &Value) -> Vec<Plan> {
    let served = elements(&definition["spec"]["versions"]).filter(|it| it["served"] == true);
    served.map(|version| plan(definition, version)).collect()
}

fn plan(definition: &Value, version: &Value) -> Plan {
    let (spec, status) = (&definition["spec"], &definition["status"]);
    let schema = &version["schema"]["openAPIV3Schema"];
    let (group, plural) = (string(&spec["group"]), string(&spec["names"]["plural"]));
    let names = &status["acceptedNames"];
    // Selectors on other types of field are left to kube-apiserver.
    let is_text = |path: &String| {
        let field = path
            .split('.')
            .fold(schema, |schema, name| &schema["properties"][name]);
        field["type"] == "string"
    };
    let selectable = elements(&version["selectableFields"]);
    let selectable = selectable.map(|field| {
        string(&field["jsonPath"])
            .trim_start_matches('.')
            .to_owned()
    });
    let kind = Kind {
        prefix: format!("{group}/{plural}/"),
        group,
        version: string(&version["name"]),
        kind: string(&names["kind"]),
        plural,
        namespaced: spec["scope"] == "Namespaced",
        selectable: selectable.filter(is_text).collect(),
        has_protobuf: false,
    };
    let is_established = elements(&status["conditions"])
        .any(|condition| condition["type"] == "Established" && condition["status"] == "True");
    let obstacle = if !is_established {
        Some(Reason::NotServed)
    } else if names["listKind"] != format!("{}List", kind.kind) {
        Some(Reason::Unsupported(
            "its lists have a name of their own".into(),
        ))
    } else {
        None
    };
    let stamp = Stamp {
        uid: string(&definition["metadata"]["uid"]),
        generation: definition["metadata"]["generation"]
            .as_i64()
            .unwrap_or_default(),
        is_converted_by_webhook: spec["conversion"]["strategy"] == "Webhook",
        shape: (spec["preserveUnknownFields"] != true).then(|| Shape::of(schema).into()),
    };
    Plan {
        kind,
        definition: Some(stamp),
        obstacle,
    }
}

#[test]
fn each_served_version_is_a_kind_of_its_own_over_the_same_keys() {
    let version = |name, is_served| serde_json::json!({"name": name, "served": is_served});
    let plans = plans(&serde_json::json!({
        "spec": {
            "group": "shop.example", "names": {"plural": "widgets"}, "scope": "Cluster",
            "versions": [version("v1", true), version("v2", false), version("v3", true)],
        },
        "status": {
            "acceptedNames": {"kind": "Widget", "listKind": "WidgetList"},
            "conditions": [{"type": "Established", "status": "True"}],
        },
    }));
    let found = plans
        .iter()
        .map(|it| (&*it.kind.version, &*it.kind.prefix, &it.obstacle));
    let prefix = "shop.example/widgets/";
    assert_eq!(
        Vec::from_iter(found),
        [("v1", prefix, &None), ("v3", prefix, &None)]
    );
}
