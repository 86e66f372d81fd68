//! The few defaults that Kubernetes' own kinds get here: those by which a selector chooses objects,
//! and the pointers that kubectl follows without a check.
//!
//! Reads add none. So a write adds them only to a part of the object that it changes anyway.

use serde_json::{Value, json};

use super::budget::Budget;
use super::{Change, text};
use crate::collection::Collection;
use crate::schema::is_same_except;
use crate::selector::labels::is_segment;
use crate::status::Status;

impl Change {
    /// Fills in the defaults of an `object` that is new, or that replaces `old`.
    pub(super) fn add_defaults(
        &self,
        object: &mut Value,
        old: Option<&Value>,
        budget: &mut Budget,
    ) -> Result<(), Status> {
        let collection = &*self.write.collection;
        if collection.is_custom {
            return Ok(());
        }
        let changes =
            |object: &Value, place| old.is_none_or(|it| it.pointer(place) != object.pointer(place));
        let kind = &*collection.kind;
        let changes_spec =
            old.is_none_or(|it| !is_same_except(object, it, &["metadata", "status"]));
        let mut defaults = Vec::new();
        if changes_spec {
            defaults.extend(spec_defaults(kind, object));
        }
        if changes_spec || changes(object, "/metadata/labels") {
            defaults.extend(label_defaults(kind, object));
        }
        if changes(object, "/status") {
            let is_first = old.is_none() || self.is_whole();
            defaults.extend(status_defaults(kind, object, is_first));
        }
        for (path, default) in defaults {
            if !default.is_null() && !declares_otherwise(collection, path, &default) {
                fill(object, path, default, budget)?;
            }
        }
        if kind == "EndpointSlice"
            && changes(object, "/ports")
            && let Some(Value::Array(ports)) = object.get_mut("ports")
        {
            for port in ports {
                fill(port, &["name"], "".into(), budget)?;
                fill(port, &["protocol"], "TCP".into(), budget)?;
            }
        }
        Ok(())
    }
}

/// The members that lead to a field, and its value. Of two for one field, the first that is not null holds.
type FieldDefault = (&'static [&'static str], Value);

fn spec_defaults(kind: &str, object: &Value) -> Vec<FieldDefault> {
    const REPLICAS: &[&str] = &["spec", "replicas"];
    const ACCOUNT: &[&str] = &["spec", "serviceAccountName"];
    match kind {
        "Pod" => vec![
            (&["spec", "restartPolicy"], json!("Always")),
            (&["spec", "schedulerName"], json!("default-scheduler")),
            (ACCOUNT, object["spec"]["serviceAccount"].clone()),
            // This one comes from an admission plugin, which is on by default.
            (ACCOUNT, json!("default")),
        ],
        "Service" => vec![(&["spec", "type"], json!("ClusterIP"))],
        "Secret" => vec![(&["type"], json!("Opaque"))],
        "Deployment" | "ReplicaSet" => vec![(REPLICAS, json!(1))],
        "StatefulSet" => [vec![(REPLICAS, json!(1))], strategy_defaults(kind, object)].concat(),
        "DaemonSet" => strategy_defaults(kind, object),
        "ReplicationController" => vec![
            (REPLICAS, json!(1)),
            (&["spec", "selector"], labels_of_template(object)),
        ],
        _ => Vec::new(),
    }
}

/// Clients that see the type `RollingUpdate` follow the pointers beside it, so the type never comes alone.
fn strategy_defaults(kind: &str, workload: &Value) -> Vec<FieldDefault> {
    const TYPE: &[&str] = &["spec", "updateStrategy", "type"];
    const UNAVAILABLE: &[&str] = &["spec", "updateStrategy", "rollingUpdate", "maxUnavailable"];
    const SURGE: &[&str] = &["spec", "updateStrategy", "rollingUpdate", "maxSurge"];
    const PARTITION: &[&str] = &["spec", "updateStrategy", "rollingUpdate", "partition"];
    let (strategy, rolling) = (&workload["spec"]["updateStrategy"], json!("RollingUpdate"));
    let has_type = !strategy["type"].is_null();
    match kind {
        _ if has_type && strategy["type"] != rolling => Vec::new(),
        "DaemonSet" => vec![(TYPE, rolling), (UNAVAILABLE, json!(1)), (SURGE, json!(0))],
        // Kubernetes leaves such a stateful set as it is.
        _ if has_type && strategy["rollingUpdate"].is_null() => Vec::new(),
        _ => vec![(TYPE, rolling), (PARTITION, json!(0))],
    }
}

/// A job has the labels of its template too, but [as it is read](crate::decoded).
fn label_defaults(kind: &str, object: &Value) -> Option<FieldDefault> {
    match kind {
        "Namespace" if is_segment(text(object, "name")) => Some((
            &["metadata", "labels", "kubernetes.io/metadata.name"],
            object["metadata"]["name"].clone(),
        )),
        "ReplicationController" => Some((&["metadata", "labels"], labels_of_template(object))),
        _ => None,
    }
}

/// As in Kubernetes, a pod's phase is given only to a status that `is_first`.
fn status_defaults(kind: &str, object: &Value, is_first: bool) -> Vec<FieldDefault> {
    const PHASE: &[&str] = &["status", "phase"];
    let first_address = || object["status"]["podIPs"][0]["ip"].clone();
    match kind {
        "Pod" => vec![
            (PHASE, json!(is_first.then_some("Pending"))),
            (&["status", "podIP"], first_address()),
        ],
        "Namespace" => vec![(PHASE, json!("Active"))],
        _ => Vec::new(),
    }
}

/// Whether the operator has given the absence of the field at `path` another meaning than `default`:
/// a default of their own, a place in a chain of fallbacks, or that the object has no owner.
fn declares_otherwise(collection: &Collection, path: &[&str], default: &Value) -> bool {
    let fields = &collection.fields;
    let mut at_path =
        (fields.iter().enumerate()).filter(|(_, it)| it.path.split('.').eq(path.iter().copied()));
    at_path.any(|(position, field)| {
        !field.default.is_empty() && *default != field.default
            || !field.fallbacks.is_empty()
            || fields.iter().any(|it| it.fallbacks.contains(&position))
            || collection.owner_fields.contains(&position)
    })
}

fn labels_of_template(workload: &Value) -> Value {
    workload["spec"]["template"]["metadata"]["labels"].clone()
}

/// Sets the field at `path`, unless it has a value. It leaves a parent of another type as it is.
fn fill(
    object: &mut Value,
    path: &[&str],
    default: Value,
    budget: &mut Budget,
) -> Result<(), Status> {
    let mut field = object;
    for name in path {
        if !field.is_object() && !field.is_null() {
            return Ok(());
        }
        if field.get(name).is_none() {
            budget.add_member(name, field.as_object().map_or(0, |it| it.len()))?;
        }
        field = &mut field[name];
    }
    if field.is_null() {
        *field = budget.copy(&default)?;
    }
    Ok(())
}
