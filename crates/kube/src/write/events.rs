//! Kubernetes has two forms of an Event, and stores the older one. They differ only in their names.

use serde_json::Value;

use super::set;

/// Each member's name in `v1`, and in `events.k8s.io/v1`.
const NAMES: [[&str; 2]; 7] = [
    ["involvedObject", "regarding"],
    ["message", "note"],
    ["reportingComponent", "reportingController"],
    ["source", "deprecatedSource"],
    ["firstTimestamp", "deprecatedFirstTimestamp"],
    ["lastTimestamp", "deprecatedLastTimestamp"],
    ["count", "deprecatedCount"],
];
const VERSIONS: [&str; 2] = ["v1", "events.k8s.io/v1"];

pub(super) fn to_events_api(event: &mut Value) {
    convert(event, 0, 1);
}

pub(super) fn from_events_api(event: &mut Value) {
    convert(event, 1, 0);
}

fn convert(event: &mut Value, from: usize, to: usize) {
    for names in NAMES {
        let value = event.as_object_mut().and_then(|it| it.remove(names[from]));
        set(event, names[to], value);
    }
    if event["apiVersion"] == VERSIONS[from] {
        event["apiVersion"] = VERSIONS[to].into();
    }
}
