//! The few defaults that Kubernetes' own kinds get here: those by which a selector chooses objects,
//! and the pointers that kubectl follows without a check.
//!
//! Reads add none. So a write adds them only to a part of the object that it changes anyway.

use serde_json::{Value, json};

use super::budget::Budget;
use super::{Change, text};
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
        for (path, default) in defaults.into_iter().filter(|(_, it)| !it.is_null()) {
            fill(object, path, default, budget)?;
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
    const STRATEGY: &[&str] = &["spec", "updateStrategy", "type"];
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
        "StatefulSet" => vec![(REPLICAS, json!(1)), (STRATEGY, json!("RollingUpdate"))],
        "DaemonSet" => vec![(STRATEGY, json!("RollingUpdate"))],
        "ReplicationController" => vec![
            (REPLICAS, json!(1)),
            (&["spec", "selector"], labels_of_template(object)),
        ],
        _ => Vec::new(),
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
