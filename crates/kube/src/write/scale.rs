//! The `/scale` of a workload: its number of replicas, shown as an object of another kind.

use std::sync::{Arc, LazyLock};

use serde_json::{Value, json};
use tidemark_history::Revision;

use super::budget::{Budget, MAX_BUDGET};
use super::metadata::{self, elements};
use super::stored::{Stored, serialize_answer};
use super::{Change, Write, set, text};
use crate::collection::Collection;
use crate::definition::Definition;
use crate::field_error::FieldError;
use crate::format::Encoding;
use crate::request::Read;
use crate::status::Status;

/// Nothing is stored in it. It gives a Scale the parsing, patching and checks of any built-in kind.
static SCALES: LazyLock<Arc<Collection>> = LazyLock::new(|| {
    let scales = Definition::new("autoscaling", "v1", "Scale", "scales", true);
    Arc::new(scales.build("/").expect("it is a valid definition"))
});

impl Collection {
    /// Whether its objects have a `/scale`. In front of kube-apiserver, that serves it.
    pub fn has_scale(&self) -> bool {
        let is_workload = matches!(
            (&*self.api_version, &*self.kind),
            ("apps/v1", "Deployment" | "ReplicaSet" | "StatefulSet")
                | ("v1", "ReplicationController")
        );
        is_workload && self.namespaced && !self.is_behind_gateway
    }
}

impl Read {
    /// The answer to a get of `/scale`, for the object that has this `version`, and its encoding.
    pub fn scale(&self, version: (&[u8], Revision)) -> Result<(Vec<u8>, Encoding), Status> {
        let (collection, budget) = (self.collection(), &mut Budget(MAX_BUDGET));
        let stored = Stored::load_version(collection, &self.keys.start, version, budget)?;
        Ok(serialize_answer(scale_of(&stored.object)?, self.format))
    }
}

impl Change {
    /// The workload that a write to `/scale` asks for, and the warnings about it.
    pub(super) fn scaled_object(
        &self,
        stored: Option<&Stored>,
        budget: &mut Budget,
    ) -> Result<(Value, Vec<String>), Status> {
        let stored = self.require_stored(stored)?;
        let write = Write {
            collection: SCALES.clone(),
            ..self.write.clone()
        };
        let change = Self {
            write,
            ..self.clone()
        };
        let old = Stored::made_up(scale_of(&stored.object)?);
        let (scale, warnings) = change.requested_object(Some(&old), budget)?;
        // As in Go, a number that is left out is zero.
        let replicas = scale["spec"]["replicas"].as_i64().unwrap_or(0);
        let mut errors = metadata::check_contents(&scale["metadata"]);
        if replicas < 0 {
            let why = "must be greater than or equal to 0";
            errors.push(FieldError::invalid("spec.replicas", replicas, why));
        }
        if !errors.is_empty() {
            return Err(change.invalid(errors));
        }
        self.require_same("uid", scale["metadata"].get("uid"), &stored.object)?;
        let mut object = budget.copy(&stored.object)?;
        object["spec"]["replicas"] = replicas.into();
        object["metadata"]["resourceVersion"] = text(&scale, "resourceVersion").into();
        Ok((object, warnings))
    }
}

/// It fails for a workload that was stored over etcd v3, or whose selector nothing has checked.
pub(super) fn scale_of(workload: &Value) -> Result<Value, Status> {
    let (spec, mut scale) = (&workload["spec"], json!({"metadata": {}, "spec": {}}));
    let refuse = |member| Status::bad_request(format!("the object's {member} is not valid"));
    // These are Kubernetes' defaults, which an object from the etcd port may lack.
    let count = |member, value: &Value, default| match value {
        Value::Null => Ok(default),
        _ => (value.as_i64().and_then(|it| i32::try_from(it).ok())).ok_or_else(|| refuse(member)),
    };
    let wanted = count("spec.replicas", &spec["replicas"], 1)?;
    let running = count("status.replicas", &workload["status"]["replicas"], 0)?;
    if !(spec.is_object() || spec.is_null()) {
        return Err(refuse("spec"));
    }
    let selector = match workload["kind"] == "ReplicationController" {
        true => selector_text(&spec["selector"], &Value::Null),
        false => selector_text(
            &spec["selector"]["matchLabels"],
            &spec["selector"]["matchExpressions"],
        ),
    };
    let selector =
        Some(selector.ok_or_else(|| refuse("spec.selector"))?).filter(|it| !it.is_empty());
    for member in [
        "name",
        "namespace",
        "uid",
        "resourceVersion",
        "creationTimestamp",
    ] {
        set(
            &mut scale["metadata"],
            member,
            workload["metadata"].get(member).cloned(),
        );
    }
    set(
        &mut scale["spec"],
        "replicas",
        (wanted != 0).then(|| wanted.into()),
    );
    scale["status"]["replicas"] = running.into();
    set(&mut scale["status"], "selector", selector.map(Value::from));
    super::stored::set_type(&SCALES, &mut scale);
    Ok(scale)
}

/// A selector as a query has it, in the order of its keys.
fn selector_text(labels: &Value, expressions: &Value) -> Option<String> {
    let mut terms = Vec::new();
    for (key, value) in labels.as_object().into_iter().flatten() {
        terms.push((&**key, format!("{key}={}", value.as_str()?)));
    }
    for expression in elements(expressions) {
        let key = expression["key"].as_str()?;
        let values = elements(&expression["values"]).map(Value::as_str);
        let mut values = values.collect::<Option<Vec<_>>>()?;
        values.sort_unstable();
        let term = match (expression["operator"].as_str()?, values.is_empty()) {
            ("In", false) => format!("{key} in ({})", values.join(",")),
            ("NotIn", false) => format!("{key} notin ({})", values.join(",")),
            ("Exists", true) => key.into(),
            ("DoesNotExist", true) => format!("!{key}"),
            _ => return None,
        };
        terms.push((key, term));
    }
    terms.sort_by_key(|(key, _)| *key);
    Some(Vec::from_iter(terms.into_iter().map(|(_, it)| it)).join(","))
}
