//! The rows that kubectl prints.

use serde_json::{Value, json};
use tidemark_kube::Catalog;

use crate::{CATALOG, get, read_from};

const CREATED: &str = "1970-01-02T00:00:00Z";
const CREATED_SECONDS: i64 = 86_400;

/// The cells of `object`, served at `path` when it is `age` seconds old, as `Column=cell`.
pub fn row_from(catalog: &Catalog, path: &str, mut object: Value, age: i64) -> Vec<String> {
    object["metadata"]["creationTimestamp"] = json!(CREATED);
    let read = read_from(
        catalog,
        path,
        "application/json;as=Table;v=v1;g=meta.k8s.io",
    );
    let table = get(&read, object.to_string().as_bytes(), CREATED_SECONDS + age).unwrap();
    let (columns, cells) = (
        table["columnDefinitions"].as_array().unwrap(),
        table["rows"][0]["cells"].as_array().unwrap(),
    );
    assert_eq!(columns.len(), cells.len());
    columns
        .iter()
        .zip(cells)
        .map(|(column, cell)| format!("{}={cell}", column["name"]).replace('"', ""))
        .collect()
}

fn row(path: &str, object: Value) -> Vec<String> {
    row_from(&CATALOG, path, object, 90)
}

#[test]
fn a_pod_is_summed_up_from_its_containers() {
    let running = json!({"ready": true, "state": {"running": {}}});
    let crashing = json!({
        "restartCount": 4,
        "state": {"waiting": {"reason": "CrashLoopBackOff"}},
        "lastState": {"terminated": {"finishedAt": CREATED}},
    });
    let done =
        json!({"restartCount": 1, "state": {"terminated": {"exitCode": 0, "reason": "Completed"}}});
    let killed = json!({"state": {"terminated": {"exitCode": 137}}});
    for (status, expected) in [
        (
            json!({"phase": "Pending"}),
            "Ready=0/2 Status=Pending Restarts=0",
        ),
        (
            json!({"phase": "Failed", "reason": "Evicted"}),
            "Ready=0/2 Status=Evicted Restarts=0",
        ),
        (
            json!({"phase": "Running", "initContainerStatuses": [done], "containerStatuses": [running, running]}),
            "Ready=2/2 Status=Running Restarts=0",
        ),
        (
            json!({"containerStatuses": [running, crashing]}),
            "Ready=1/2 Status=CrashLoopBackOff Restarts=4 (90s ago)",
        ),
        (
            json!({"containerStatuses": [killed, done]}),
            "Ready=0/2 Status=ExitCode:137 Restarts=1",
        ),
        (
            json!({"containerStatuses": [done, running]}),
            "Ready=1/2 Status=NotReady Restarts=1",
        ),
        (
            json!({"initContainerStatuses": [done, running]}),
            "Ready=0/2 Status=Init:1/2 Restarts=1",
        ),
        (
            json!({"initContainerStatuses": [crashing]}),
            "Ready=0/2 Status=Init:CrashLoopBackOff Restarts=4 (90s ago)",
        ),
    ] {
        let pod =
            json!({"spec": {"initContainers": [{}, {}], "containers": [{}, {}]}, "status": status});
        assert_eq!(
            row("/api/v1/namespaces/shop/pods/web", pod)[1..4].join(" "),
            expected
        );
    }
    let deleted = json!({"metadata": {"deletionTimestamp": CREATED}, "spec": {"nodeName": "n1"}});
    assert_eq!(
        row("/api/v1/namespaces/shop/pods/web", deleted).join(" "),
        "Name=web Ready=0/0 Status=Terminating Restarts=0 Age=90s IP=<none> Node=n1 Nominated Node=<none> Readiness Gates=<none>"
    );
}

#[test]
fn the_other_built_in_kinds_have_their_usual_columns() {
    let node = json!({
        "metadata": {"labels": {"node-role.kubernetes.io/worker": ""}},
        "spec": {"unschedulable": true},
        "status": {"conditions": [{"type": "Ready", "status": "True"}], "addresses": [{"type": "InternalIP", "address": "10.0.0.1"}]},
    });
    let service = json!({"spec": {
        "type": "LoadBalancer",
        "ports": [{"port": 80, "nodePort": 30080}, {"port": 53, "protocol": "UDP"}],
        "selector": {"app": "web", "tier": "1"},
    }});
    let slice = json!({"addressType": "IPv4", "endpoints": [{"addresses": ["a", "b"]}, {"addresses": ["c", "d"]}]});
    for (path, object, expected) in [
        (
            "/api/v1/nodes/x",
            node,
            "Status=Ready,SchedulingDisabled Roles=worker Age=90s Version= Internal-IP=10.0.0.1 External-IP=<none>",
        ),
        (
            "/api/v1/namespaces/a/services/x",
            service,
            "Type=LoadBalancer Cluster-IP=<none> External-IP=<pending> Port(s)=80:30080/TCP,53/UDP Age=90s Selector=app=web,tier=1",
        ),
        (
            "/api/v1/namespaces/a/configmaps/x",
            json!({"data": {"a": ""}, "binaryData": {"b": ""}}),
            "Data=2 Age=90s",
        ),
        (
            "/apis/coordination.k8s.io/v1/namespaces/a/leases/x",
            json!({"spec": {"holderIdentity": "n1"}}),
            "Holder=n1 Age=90s",
        ),
        (
            "/apis/discovery.k8s.io/v1/namespaces/a/endpointslices/x",
            slice,
            "AddressType=IPv4 Ports=<unset> Endpoints=a,b,c + 1 more... Age=90s",
        ),
    ] {
        let row = row(path, object)[1..].join(" ");
        assert!(row.starts_with(expected), "{row}");
    }
}

#[test]
fn ages_lose_precision_as_they_grow() {
    let (minute, hour, day) = (60, 3600, 86_400);
    for (seconds, age) in [
        (-2, "<invalid>"),
        (-1, "0s"),
        (119, "119s"),
        (2 * minute, "2m"),
        (9 * minute + 5, "9m5s"),
        (179 * minute, "179m"),
        (3 * hour + 61, "3h1m"),
        (47 * hour, "47h"),
        (2 * day + hour, "2d1h"),
        (729 * day, "729d"),
        (731 * day, "2y1d"),
        (3000 * day, "8y"),
    ] {
        assert_eq!(
            row_from(
                &CATALOG,
                "/api/v1/namespaces/a/configmaps/x",
                json!({}),
                seconds
            )[2],
            format!("Age={age}")
        );
    }
}

#[test]
fn a_pod_with_a_failed_container_is_not_shown_as_completed() {
    let ended =
        |reason, code| json!({"state": {"terminated": {"reason": reason, "exitCode": code}}});
    let statuses = [
        ended("Completed", 0),
        ended("OOMKilled", 137),
        ended("Error", 1),
    ];
    let pod = json!({"status": {"phase": "Failed", "containerStatuses": statuses}});
    assert!(row("/api/v1/namespaces/a/pods/b", pod).contains(&"Status=OOMKilled".into()));
    let node = json!({"status": {"nodeInfo": {"kernelVersion": "6.1", "architecture": "amd64"}}});
    assert!(row("/api/v1/nodes/n", node).contains(&"Kernel-Version=6.1 (amd64)".into()));
}

/// A search for each container or gate takes minutes here, where the whole row takes under a second.
#[test]
fn a_row_takes_time_in_proportion_to_its_pod() {
    let each =
        |make: fn(String) -> Value| Vec::from_iter((0..40_000).map(|nth| make(format!("c{nth}"))));
    let pod = json!({
        "spec": {
            "initContainers": each(|name| json!({"name": name, "restartPolicy": "Always"})),
            "readinessGates": each(|name| json!({"conditionType": name})),
        },
        "status": {
            "initContainerStatuses": each(|name| json!({"name": name, "started": true, "ready": true})),
            "conditions": each(|name| json!({"type": name, "status": "True"})),
        },
    });
    let (sender, cells) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(row("/api/v1/namespaces/a/pods/b", pod)));
    let cells = cells
        .recv_timeout(std::time::Duration::from_secs(30))
        .unwrap();
    assert_eq!(
        cells
            .iter()
            .filter(|it| it.ends_with("=40000/40000"))
            .count(),
        2
    );
}

#[test]
fn no_other_member_of_an_object_changes_its_cells() {
    let table = "application/json;as=Table;v=v1;g=meta.k8s.io";
    let path = "/api/v1/namespaces/a/pods/b?includeObject=None";
    let cells = |more: &str| {
        let pod = format!(r#"{{{more}"spec":{{"nodeName":"n1","containers":[{{}}]}}}}"#);
        let answer = get(&read_from(&CATALOG, path, table), pod.as_bytes(), 0);
        answer.unwrap()["rows"][0]["cells"].clone()
    };
    let deep = format!(r#""deep":{}{},"#, "[".repeat(500), "]".repeat(500));
    let private = r#""a":{"$serde_json::private::RawValue":"}"},"#;
    for more in [&deep, r#""huge":1e999,"#, private] {
        assert_eq!(cells(more), cells(""), "{more:.20}");
    }
    assert!(cells("").as_array().unwrap().contains(&"n1".into()));
}
