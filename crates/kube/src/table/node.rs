//! Cells for nodes.

use std::collections::BTreeSet;

use serde_json::Value;

use super::{condition, entries, items, join, show, text};

pub(super) fn status(node: &Value) -> String {
    let readiness = match condition(node, "Ready") {
        Some(ready) if ready["status"] == "True" => "Ready",
        Some(_) => "NotReady",
        None => "Unknown",
    };
    let cordon = if node["spec"]["unschedulable"] == true {
        ",SchedulingDisabled"
    } else {
        ""
    };
    format!("{readiness}{cordon}")
}

pub(super) fn roles(node: &Value) -> String {
    let roles =
        entries(&node["metadata"]["labels"]).filter_map(|(name, value)| match name.as_str() {
            "kubernetes.io/role" => value.as_str(),
            name => name.strip_prefix("node-role.kubernetes.io/"),
        });
    join(
        roles
            .filter(|role| !role.is_empty())
            .map(String::from)
            .collect::<BTreeSet<_>>(),
    )
}

pub(super) fn kernel_version(node: &Value) -> String {
    let info = &node["status"]["nodeInfo"];
    let version = text(&info["kernelVersion"]).unwrap_or("<unknown>");
    match text(&info["architecture"]) {
        Some(architecture) => format!("{version} ({architecture})"),
        None => version.into(),
    }
}

pub(super) fn address(node: &Value, kind: &str) -> String {
    let address = items(&node["status"]["addresses"])
        .iter()
        .find(|address| address["type"] == kind);
    address
        .map(|address| show(&address["address"]))
        .unwrap_or_default()
}
