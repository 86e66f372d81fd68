//! What a node may write.

use serde_json::{Value, json};
use tidemark_net::pki::Subject;

use super::platform;
use crate::harness::*;

const TASKS: &str = "/apis/example.com/v1/namespaces/default/tasks";
const PODS: &str = "/api/v1/namespaces/default/pods";

fn node(cluster: &Cluster, name: &str) -> Http {
    Http::new(
        &cluster.credentials(&Subject::node(name)),
        &cluster.caches[0].url,
    )
}

async fn expect(http: &Http, base: &str, requests: &[(&str, &str, &Value, u16)]) {
    for (method, path, body, code) in requests {
        let reply = http.write(method, &format!("{base}{path}"), body).await;
        assert_eq!(
            reply.status,
            *code,
            "{method} {path} {body}: {}",
            reply.text()
        );
    }
}

#[tokio::test]
async fn a_node_writes_only_the_status_of_its_own_tasks_and_learns_nothing_of_others() {
    let cluster = platform().await;
    let (store, n1) = (cluster.stores[0].etcd(), node(&cluster, "n1"));
    let assign = async |name: &str, node: &str| {
        let task = json!({"spec": {"image": "a", "node": node}});
        store
            .put(
                &format!("/registry/example.com/tasks/default/{name}"),
                task.to_string(),
            )
            .await
    };
    for (name, node) in [("mine", "n1"), ("theirs", "n2"), ("unassigned", "")] {
        assign(name, node).await;
    }
    store.put_pod("mine", "n1").await;
    let claim = &json!({"metadata": {"labels": {"a": "b"}}, "spec": {"node": "n1", "image": "b"}, "status": {"conditions": []}});
    let new = &json!({"apiVersion": "example.com/v1", "kind": "Task", "metadata": {"name": "new"}, "spec": claim["spec"]});
    let requests = [
        ("PATCH", "/mine/status", claim, 200),
        ("PATCH", "/mine", claim, 403),
        ("DELETE", "/mine", &json!({}), 403),
        ("POST", "", new, 403),
    ];
    expect(&n1, TASKS, &requests).await;
    let mine = n1.json(&format!("{TASKS}/mine")).await;
    assert!(
        mine["spec"]["image"] == "a"
            && mine["metadata"]["labels"].is_null()
            && mine["status"] == claim["status"]
    );
    // No declaration gives it this.
    expect(
        &n1,
        PODS,
        &[(
            "PATCH",
            "/mine/status",
            &json!({"status": {"phase": "Failed"}}),
            403,
        )],
    )
    .await;

    let refusal = n1
        .write("PATCH", &format!("{TASKS}/missing/status"), claim)
        .await;
    assert_eq!(refusal.status, 403);
    assign("mine", "n2").await;
    for path in [
        "mine/status",
        "theirs/status",
        "theirs/status?dryRun=All",
        "unassigned/status",
    ] {
        for body in [
            claim,
            &json!({}),
            &json!({"status": 3}),
            &json!({"metadata": {"resourceVersion": "1"}}),
        ] {
            let reply = n1.write("PATCH", &format!("{TASKS}/{path}"), body).await;
            assert_eq!(reply.text(), refusal.text(), "{path} {body}");
        }
    }
}

#[tokio::test]
async fn a_node_that_may_write_all_of_its_objects_neither_gives_nor_takes_one() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(
        &file,
        "[[collection]]\nplural = 'pods'\nowner = 'spec.nodeName'\nowner-writes = 'all'\nowner-namespaces = ['default']",
    )
    .unwrap();
    let arguments = ["--collections", file.path().to_str().unwrap()];
    let cluster = Cluster::builder()
        .tls()
        .cache_args(&arguments)
        .start()
        .await;
    cluster.stores[0].etcd().put_pod("theirs", "n2").await;
    let to = |node: Value| json!({"spec": {"nodeName": node}});
    let requests = [
        ("POST", "", &pod("mine", "n1"), 201),
        ("POST", "", &pod("gift", "n2"), 403),
        ("POST", "", &pod("nobodys", ""), 403),
        (
            "PATCH",
            "/mine",
            &json!({"metadata": {"labels": {"a": "b"}}}),
            200,
        ),
        ("PATCH", "/mine", &to("n2".into()), 403),
        ("PATCH", "/mine", &to(Value::Null), 403),
        ("PATCH", "/theirs", &to("n1".into()), 403),
        ("PUT", "/theirs", &pod("theirs", "n1"), 403),
        ("POST", "", &pod("theirs", "n1"), 409),
        ("DELETE", "/theirs", &json!({}), 403),
        ("DELETE", "/mine", &json!({}), 200),
    ];
    expect(&node(&cluster, "n1"), PODS, &requests).await;
}

#[tokio::test]
async fn a_node_keeps_its_own_lease_and_gets_no_controllers_even_by_its_name() {
    let cluster = platform().await;
    let base = "/apis/coordination.k8s.io/v1/namespaces";
    let lease = |name: &str, holder: &str| json!({"metadata": {"name": name}, "spec": {"holderIdentity": holder}});
    let own = &lease("n1", "n1");
    let requests = [
        ("PATCH", "/nodes/leases/n1", own, 404),
        ("POST", "/nodes/leases", own, 201),
        (
            "PATCH",
            "/nodes/leases/n1",
            &json!({"spec": {"leaseDurationSeconds": 9}}),
            200,
        ),
        ("PATCH", "/nodes/leases/n1", &lease("n1", "n2"), 403),
        ("POST", "/nodes/leases", &lease("n2", "n1"), 403),
        ("PATCH", "/nodes/leases/n2", &json!({}), 403),
        ("POST", "/default/leases", own, 403),
    ];
    expect(&node(&cluster, "n1"), base, &requests).await;
    for (namespace, name, is_allowed) in [
        ("nodes", "n1", true),
        ("default", "n1", false),
        ("nodes", "n2", false),
    ] {
        let attributes = json!({"verb": "patch", "group": "coordination.k8s.io", "resource": "leases", "namespace": namespace, "name": name});
        let question = json!({"spec": {"resourceAttributes": attributes}});
        let review = node(&cluster, "n1")
            .write(
                "POST",
                "/apis/authorization.k8s.io/v1/selfsubjectaccessreviews",
                &question,
            )
            .await;
        assert_eq!(review.json()["status"]["allowed"], is_allowed);
    }
    // The second has been released.
    for holder in ["controller_1", ""] {
        let held = lease("n1", holder).to_string();
        cluster.stores[0]
            .etcd()
            .put("/registry/leases/nodes/n1", held)
            .await;
        let requests = [
            ("PATCH", "/nodes/leases/n1", own, 403),
            ("DELETE", "/nodes/leases/n1", &json!({}), 403),
        ];
        expect(&node(&cluster, "n1"), base, &requests).await;
    }
}
