//! The members that earlier releases of Kubernetes write as `null` in JSON, where the schema's leaves them out.

/// Every name that [`of`] can give.
pub(crate) const ALL: [&str; 5] = [
    "devices",
    "creationTimestamp",
    "containerName",
    "onExitCodes",
    "onPodConditions",
];

/// Those of one resource in release 1.`minor`.
pub(crate) fn of(resource: (&str, &str), minor: u32) -> &'static [&'static str] {
    // Only the metadata of a template has no time of creation. A pod has one in an ephemeral volume.
    let has_template = matches!(
        resource,
        ("", "pods" | "podtemplates" | "replicationcontrollers")
            | (
                "apps",
                "daemonsets" | "deployments" | "replicasets" | "statefulsets"
            )
            | ("batch", "cronjobs" | "jobs")
    );
    match resource {
        ("resource.k8s.io", "resourceslices") if minor < 35 => &["devices"],
        ("batch", "cronjobs" | "jobs") if minor < 31 => &[
            "creationTimestamp",
            "containerName",
            "onExitCodes",
            "onPodConditions",
        ],
        _ if has_template && minor < 34 => &["creationTimestamp"],
        _ => &[],
    }
}
