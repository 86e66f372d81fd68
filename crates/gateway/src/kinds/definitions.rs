//! Follows the definitions of custom kinds, and tells which of them can be compared at all.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt};
use http::StatusCode;
use serde_json::Value;

use super::reason::Reason;
use super::{Candidate, Plan, elements, string};
use crate::Kind;
use crate::apiservers::{ApiServers, JSON, Query};

/// Where the definitions lie in the store. We look there only to learn of changes without delay.
pub const DEFINITIONS_PREFIX: &str = "apiextensions.k8s.io/customresourcedefinitions/";
const PATH: &str = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions";
const METADATA: &str = "application/json;as=PartialObjectMetadataList;g=meta.k8s.io;v=v1";
const FETCHED_AT_ONCE: usize = 16;

/// Changes whenever a definition's meaning may have.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub uid: String,
    pub generation: i64,
}

/// The definitions by name, each with the revision at which it was read.
#[derive(Default)]
pub struct Definitions(pub BTreeMap<String, (i64, Plan)>);

impl Definitions {
    /// Fetches those that have changed. Returns false if kube-apiserver will not show them to us.
    pub async fn refresh(&mut self, servers: &ApiServers) -> anyhow::Result<bool> {
        let answer = servers.ask(Query::get(PATH, METADATA)).await?;
        if matches!(answer.status, StatusCode::FORBIDDEN | StatusCode::NOT_FOUND) {
            let why = answer.complaint();
            tracing::warn!(why, "cannot list the custom kinds, so all are passed on");
            self.0.clear();
            return Ok(false);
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
        let fetch = async |name: String| {
            let answer = servers
                .ask(Query::get(&format!("{PATH}/{name}"), JSON))
                .await?;
            let definition: Value = answer.json()?;
            anyhow::Ok((name, (revision(&definition), plan(&definition))))
        };
        let fetches = Vec::from_iter(listed.keys().filter(is_new).cloned().map(fetch));
        let fetches = futures::stream::iter(fetches).buffer_unordered(FETCHED_AT_ONCE);
        let fetched: Vec<_> = fetches.try_collect().await?;
        self.0.extend(fetched);
        self.0.retain(|name, _| listed.contains_key(name));
        Ok(true)
    }
}

fn revision(object: &Value) -> i64 {
    string(&object["metadata"]["resourceVersion"])
        .parse()
        .unwrap_or_default()
}

fn plan(definition: &Value) -> Plan {
    let (spec, status) = (&definition["spec"], &definition["status"]);
    let stored = elements(&spec["versions"]).find(|version| version["storage"] == true);
    let stored = stored.unwrap_or(&Value::Null);
    let schema = &stored["schema"]["openAPIV3Schema"];
    let (group, plural) = (string(&spec["group"]), string(&spec["names"]["plural"]));
    let names = &status["acceptedNames"];
    // Selectors on other types of field are left to kube-apiserver.
    let is_text = |path: &String| {
        let field = path
            .split('.')
            .fold(schema, |schema, name| &schema["properties"][name]);
        field["type"] == "string"
    };
    let selectable = elements(&stored["selectableFields"]);
    let selectable = selectable.map(|field| {
        string(&field["jsonPath"])
            .trim_start_matches('.')
            .to_owned()
    });
    let kind = Kind {
        prefix: format!("{group}/{plural}/"),
        group,
        version: string(&stored["name"]),
        equivalent_versions: Vec::new(),
        kind: string(&names["kind"]),
        plural,
        namespaced: spec["scope"] == "Namespaced",
        selectable: selectable.filter(is_text).collect(),
    };
    let is_established = elements(&status["conditions"])
        .any(|condition| condition["type"] == "Established" && condition["status"] == "True");
    let has_status_default = !schema["properties"]["status"]["default"].is_null();
    let served = || elements(&spec["versions"]).filter(|version| version["served"] == true);
    let drops_status = served().any(|version| !version["subresources"]["status"].is_null());
    // A write gets the defaults of its own version, and a read those of the stored one.
    let can_miss_a_default = |version: &Value| {
        let written = match spec["conversion"]["strategy"] == "Webhook" {
            true => &Value::Null,
            false => &version["schema"]["openAPIV3Schema"],
        };
        version["storage"] != true && adds_defaults(schema, written)
    };
    let obstacle = if !is_established {
        Some(Reason::NotServed)
    } else if stored["served"] != true {
        Some(Reason::Converted)
    } else if has_status_default && drops_status {
        // Other defaults are filled in before an object is stored, but a new one loses its status.
        Some(Reason::ChangedOnRead(
            "gives a new object its default status",
        ))
    } else if served().any(can_miss_a_default) {
        Some(Reason::ChangedOnRead(
            "gives its defaults to an object that was written in another version",
        ))
    } else if names["listKind"] != format!("{}List", kind.kind) {
        Some(Reason::ChangedOnRead("gives its lists a name of their own"))
    } else if stored["deprecated"] == true {
        Some(Reason::ChangedOnRead("adds a warning of deprecation"))
    } else {
        None
    };
    let stamp = Stamp {
        uid: string(&definition["metadata"]["uid"]),
        generation: definition["metadata"]["generation"]
            .as_i64()
            .unwrap_or_default(),
    };
    Plan {
        obstacle,
        candidate: Candidate {
            kind,
            definition: Some(stamp),
        },
    }
}

/// Whether `schema` has a default in some place where `other` has none.
fn adds_defaults(schema: &Value, other: &Value) -> bool {
    let mut properties = schema["properties"].as_object().into_iter().flatten();
    let adds_under =
        |key: &str| schema[key].is_object() && adds_defaults(&schema[key], &other[key]);
    (!schema["default"].is_null() && other["default"].is_null())
        || properties.any(|(name, inner)| adds_defaults(inner, &other["properties"][name]))
        || adds_under("items")
        || adds_under("additionalProperties")
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn widgets(stored: Value) -> Plan {
        let mut older = stored.clone();
        older["served"] = true.into();
        widgets_with(stored, older, "None")
    }

    fn widgets_with(stored: Value, older: Value, conversion: &str) -> Plan {
        let mut version = json!({"name": "v2", "storage": true, "served": true});
        version
            .as_object_mut()
            .unwrap()
            .extend(stored.as_object().unwrap().clone());
        plan(&json!({
            "spec": {
                "group": "shop.example", "names": {"plural": "widgets"}, "scope": "Cluster",
                "versions": [older, version], "conversion": {"strategy": conversion},
            },
            "status": {
                "acceptedNames": {"kind": "Widget", "listKind": "WidgetList"},
                "conditions": [{"type": "Established", "status": "True"}],
            },
        }))
    }

    #[test]
    fn a_plain_kind_is_a_candidate_in_its_stored_version() {
        let Plan {
            candidate,
            obstacle,
        } = widgets(json!({}));
        assert_eq!(obstacle, None);
        assert_eq!(candidate.kind.version, "v2");
        assert_eq!(candidate.kind.prefix, "shop.example/widgets/");
    }

    #[test]
    fn a_default_that_even_new_objects_lack_rules_a_kind_out() {
        let schema = json!({"openAPIV3Schema": {"properties": {"status": {"default": {}}}}});
        assert_eq!(widgets(json!({"schema": schema})).obstacle, None);
        let with_subresource = widgets(json!({"schema": schema, "subresources": {"status": {}}}));
        assert!(matches!(
            with_subresource.obstacle,
            Some(Reason::ChangedOnRead(_))
        ));
    }

    #[test]
    fn a_default_that_a_write_in_another_version_can_miss_rules_a_kind_out() {
        let served = |size: Value| {
            let item = json!({"properties": {"size": size}});
            let schema = json!({"properties": {"parts": {"items": item}}});
            json!({"served": true, "schema": {"openAPIV3Schema": schema}})
        };
        let (plain, defaulted) = (served(json!({})), served(json!({"default": 1})));
        let described = served(json!({"default": 1, "description": "How large it is."}));
        let retired = json!({"served": false});
        for (stored, older, conversion, is_ruled_out) in [
            (&defaulted, &plain, "None", true),
            (&defaulted, &defaulted, "Webhook", true),
            (&defaulted, &described, "None", false),
            (&defaulted, &retired, "Webhook", false),
            (&plain, &defaulted, "None", false),
            (&plain, &plain, "Webhook", false),
        ] {
            let obstacle = widgets_with(stored.clone(), older.clone(), conversion).obstacle;
            assert_eq!(
                obstacle.is_some(),
                is_ruled_out,
                "{stored} {older} {conversion}"
            );
        }
    }
}
