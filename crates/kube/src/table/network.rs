//! Cells for services and endpoint slices.

use std::collections::BTreeSet;

use serde_json::Value;

use super::{items, join, show, text};

pub(super) fn service_external_ip(service: &Value) -> String {
    let spec = &service["spec"];
    let declared = items(&spec["externalIPs"]).iter().map(show);
    match text(&spec["type"]) {
        Some("ExternalName") => show(&spec["externalName"]),
        Some("LoadBalancer") => {
            let assigned: BTreeSet<_> = items(&service["status"]["loadBalancer"]["ingress"])
                .iter()
                .filter_map(|ingress| text(&ingress["ip"]).or(text(&ingress["hostname"])))
                .map(String::from)
                .collect();
            let all = join(assigned.into_iter().chain(declared));
            if all.is_empty() {
                "<pending>".into()
            } else {
                all
            }
        }
        _ => join(declared),
    }
}

pub(super) fn service_ports(service: &Value) -> String {
    join(items(&service["spec"]["ports"]).iter().map(|port| {
        let (number, protocol) = (
            show(&port["port"]),
            text(&port["protocol"]).unwrap_or("TCP"),
        );
        match port["nodePort"].as_i64() {
            Some(node_port @ 1..) => format!("{number}:{node_port}/{protocol}"),
            _ => format!("{number}/{protocol}"),
        }
    }))
}

pub(super) fn slice_ports(slice: &Value) -> String {
    first_few(
        items(&slice["ports"])
            .iter()
            .map(|port| match &port["port"] {
                Value::Null => port["name"].as_str().unwrap_or("*").into(),
                number => show(number),
            }),
    )
}

pub(super) fn slice_endpoints(slice: &Value) -> String {
    first_few(
        items(&slice["endpoints"])
            .iter()
            .flat_map(|endpoint| items(&endpoint["addresses"]))
            .map(show),
    )
}

fn first_few(mut all: impl Iterator<Item = String>) -> String {
    let shown = join(all.by_ref().take(3));
    match all.count() {
        0 if shown.is_empty() => "<unset>".into(),
        0 => shown,
        more => format!("{shown} + {more} more..."),
    }
}
