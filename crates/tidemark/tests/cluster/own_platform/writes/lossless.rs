//! Bytes, numbers and unknown fields survive a write, or it is refused.

use super::*;

fn label() -> Value {
    json!({"metadata": {"labels": {"a": "b"}}})
}

#[tokio::test]
async fn text_that_is_not_utf8_is_never_stored_repaired() {
    let cluster = with_tasks(None).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    let entry = [field(1, b"menu"), field(2, b"caf\xe9")].concat();
    let latin = protobuf_map(b"", &field(2, &entry));
    for stored in [
        &latin[..],
        b"{\"data\":{\"menu\":\"caf\xe9\"}}",
        br#"{"data":{"menu":"\ud800"}}"#,
    ] {
        let revision = store.put(MAP_KEY, stored).await;
        let refusal = expect(http.write("PATCH", MAP, &label()).await, 422);
        assert!(refusal.to_string().contains("UTF-8"), "{refusal}");
        assert_eq!(store.list(MAP_KEY).await.0[0].mod_revision, revision);
        let replacement = json!({"data": {"menu": "café"}});
        expect(http.write("PATCH", MAP, &replacement).await, 200);
    }
    store.put(MAP_KEY, &latin).await;
    expect(http.write("DELETE", MAP, &json!({})).await, 200);
}

#[tokio::test]
async fn a_body_is_refused_if_its_bytes_or_numbers_would_change() {
    let cluster = with_tasks(None).await;
    let http = cluster.caches[0].http();
    let entry = [field(1, b"menu"), field(2, b"caf\xe9")].concat();
    let latin = protobuf_map(b"", &field(2, &entry));
    expect(send(&http, "POST", MAPS, PROTOBUF, latin).await, 400);
    for (number, code) in [
        ("18446744073709551616", 400),
        ("9007199254740993.0", 400),
        ("1e-999", 400),
        ("18446744073709551615", 201),
        ("-9223372036854775808", 201),
        ("0.10000000000000001", 201),
        ("-0.0", 201),
        ("1.500000000000000000000000E+300", 201),
    ] {
        let body = task(json!("N")).to_string().replace("\"N\"", number);
        let path = format!("{TASKS}?dryRun=All");
        let reply = send(&http, "POST", &path, "json", body.into()).await;
        assert_eq!(reply.status, code, "{number}: {}", reply.text());
    }
}

#[tokio::test]
async fn a_stored_number_is_never_rounded() {
    let cluster = with_tasks(None).await;
    let (store, http) = (cluster.stores[0].etcd(), cluster.caches[0].http());
    for number in [&i128::MAX.to_string(), "1234567890.123456789012"] {
        let stored = format!(r#"{{"metadata":{{"finalizers":["a"]}},"spec":{{"id":{number}}}}}"#);
        store.put(TASK_KEY, &stored).await;
        let (path, status) = (format!("{TASK}/status"), json!({"status": {"a": 1}}));
        let refusal = expect(http.write("PATCH", &path, &status).await, 422);
        assert!(refusal.to_string().contains(number), "{refusal}");
        expect(http.write("DELETE", TASK, &json!({})).await, 422);
        cluster.cli(&["delete", TASK_KEY]).await.failure();
        cluster.cli(&["put", TASK_KEY, &stored]).await.failure();
        assert_eq!(store.get(TASK_KEY).await.unwrap(), stored);
        let replacement = json!({"spec": {"id": number}});
        expect(http.write("PATCH", TASK, &replacement).await, 200);
    }
}

#[tokio::test]
async fn a_field_of_a_newer_kubernetes_moves_with_its_item() {
    let cluster = with_tasks(None).await;
    let (path, http) = ("/api/v1/namespaces/a/pods/b", cluster.caches[0].http());
    let newer = json!({"name": "b", "sandbox": "strict", "resources": {"burst": 2}});
    let pod = json!({"spec": {"containers": [{"name": "a"}, newer]}});
    let store = cluster.stores[0].etcd();
    store.put("/registry/pods/a/b", pod.to_string()).await;
    let removal = json!([{"op": "remove", "path": "/spec/containers/0"}]);
    let pod = expect(json_patch(&http, path, removal).await, 200);
    assert_eq!(pod["spec"]["containers"], json!([newer]));
    let moving = json!([
        {"op": "move", "from": "/spec/containers", "path": "/spec/initContainers"},
        {"op": "add", "path": "/spec/sandbox", "value": "mistyped"},
    ]);
    let pod = expect(json_patch(&http, path, moving).await, 200);
    assert_eq!(pod["spec"]["initContainers"], json!([newer]));
    assert_eq!(pod["spec"].get("sandbox"), None);
}

#[tokio::test]
async fn no_write_stores_a_quantity_for_which_the_next_is_refused() {
    let cluster = with_tasks(None).await;
    let node = json!({"metadata": {"name": "a"}, "status": {"capacity": {"cpu": 1e200}}});
    let http = cluster.caches[0].http();
    expect(http.write("POST", "/api/v1/nodes", &node).await, 400);
}
