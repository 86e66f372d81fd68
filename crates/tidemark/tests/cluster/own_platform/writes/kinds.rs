//! What a kind's declaration does to its objects.

use super::*;

fn text() -> Value {
    json!({"type": "string"})
}

async fn keeps_status_of_create(cluster: &Cluster) -> bool {
    serves_tasks(cluster).await;
    let (mut sent, path) = (task(json!({})), format!("{TASKS}?dryRun=All"));
    sent["status"] = json!({"phase": "Done"});
    let created = cluster.caches[0].http().write("POST", &path, &sent).await;
    expect(created, 201)["status"] == sent["status"]
}

#[tokio::test]
async fn a_new_kind_has_no_status_subresource_unless_it_asks() {
    let cluster = Cluster::builder().tls().start().await;
    apply(&cluster, TASK_NAMES).await;
    assert!(keeps_status_of_create(&cluster).await);
    let owned = format!("{TASK_NAMES}owner = 'spec.node'\nowner-writes = 'status'");
    apply(&cluster, &owned).await;
    assert!(!keeps_status_of_create(&cluster).await);
}

#[tokio::test]
async fn a_kind_that_0_6_recorded_keeps_its_status_subresource() {
    let cluster = Cluster::builder().tls().start().await;
    let names = json!({"group": "example.com", "version": "v1", "kind": "Task", "plural": "tasks"});
    let record = json!({"format": 1, "collections": [names], "since": 0, "meanings": {}});
    let key = tidemark_kube::own_keys::record_key("/registry/");
    cluster.stores[0].etcd().put(&key, record.to_string()).await;
    assert!(!keeps_status_of_create(&cluster).await);
    assert!(apply(&cluster, TASK_NAMES).await.contains("already"));
    apply(&cluster, &format!("{TASK_NAMES}short-names = ['t']")).await;
    assert!(!keeps_status_of_create(&cluster).await);
    apply(&cluster, &format!("{TASK_NAMES}status-subresource = false")).await;
    assert!(keeps_status_of_create(&cluster).await);
}

#[tokio::test]
async fn a_new_object_gets_the_default_of_its_status() {
    let mut status = object(json!({"phase": text()}));
    status["default"] = json!({"phase": "Pending"});
    let cluster = with_tasks(Some(json!({"spec": text(), "status": status}))).await;
    let http = cluster.caches[0].http();
    expect(http.write("POST", TASKS, &task(json!(""))).await, 201);
    assert_eq!(http.json(TASK).await["status"], status["default"]);
}

#[tokio::test]
async fn what_a_new_schema_adds_and_prunes_is_not_the_clients_change() {
    let retries = json!({"type": "integer", "default": 3});
    let mut spec = object(json!({"queue": text(), "retries": retries}));
    spec["required"] = json!(["queue"]);
    let cluster = with_tasks(Some(json!({"spec": spec, "status": object(json!({}))}))).await;
    let older = json!({"metadata": {"generation": 1}, "spec": {}, "status": {"note": "a"}});
    for path in [TASK.into(), format!("{TASK}/status")] {
        (cluster.stores[0].etcd().put(TASK_KEY, older.to_string())).await;
        let (http, path) = (cluster.caches[0].http(), path + "?fieldValidation=Strict");
        let patched = expect(http.write("PATCH", &path, &json!({})).await, 200);
        assert_eq!(patched, http.json(TASK).await);
        assert_eq!(patched["spec"], older["spec"]);
        assert_eq!(patched["status"], older["status"]);
        assert_eq!(patched["metadata"]["generation"], 1);
    }
}

#[tokio::test]
async fn an_unchanged_value_excuses_no_other_whose_path_reads_the_same() {
    let entry = object(json!({"port": {"type": "integer"}}));
    let spec = json!({"type": "object", "additionalProperties": entry});
    let cluster = with_tasks(Some(json!({"spec": spec}))).await;
    let (http, first) = (cluster.caches[0].http(), json!({"db.port": {}, "7": {}}));
    expect(http.write("POST", TASKS, &task(first)).await, 201);
    for name in ["db", "07", "+7", "", "a/~b"] {
        let patch = json!({"spec": {name: {"port": "text"}}});
        let refusal = expect(http.write("PATCH", TASK, &patch).await, 422);
        let field = &refusal["details"]["causes"][0]["field"];
        assert_eq!(*field, format!("spec.{name}.port"));
    }
}

#[tokio::test]
async fn the_metadata_of_an_embedded_resource_must_fit_its_go_type() {
    let spec = json!({"type": "object", "x-kubernetes-embedded-resource": true});
    let cluster = with_tasks(Some(json!({"spec": spec}))).await;
    for (label, code) in [(json!(5), 422), (json!("5"), 201)] {
        let pod = json!({"apiVersion": "v1", "kind": "Pod", "metadata": {"labels": {"a": label}}});
        expect(
            cluster.caches[0]
                .http()
                .write("POST", TASKS, &task(pod))
                .await,
            code,
        );
    }
}

async fn with_crd(spec: &str) -> Cluster {
    let cluster = Cluster::builder().tls().start().await;
    let crd = format!(
        "apiVersion: apiextensions.k8s.io/v1
kind: CustomResourceDefinition
spec:
  group: example.com
  scope: Namespaced
  names: {{kind: Task, plural: tasks}}
  versions:
  - name: v1
    storage: true
    schema:
      openAPIV3Schema:
        type: object
        properties:
          spec:
            {spec}"
    );
    std::fs::write(cluster.path().join("crd.yaml"), crd).unwrap();
    apply(&cluster, "[[collection]]\ncrd = 'crd.yaml'").await;
    serves_tasks(&cluster).await;
    cluster
}

#[tokio::test]
async fn a_number_with_a_leading_zero_in_a_crd_is_octal() {
    let cluster = with_crd("{type: integer, default: 0644}").await;
    let http = cluster.caches[0].http();
    let created = expect(http.write("POST", TASKS, &task(Value::Null)).await, 201);
    assert_eq!(created["spec"], 0o644);
}

#[tokio::test]
async fn a_crd_may_have_long_comments_and_a_deep_schema() {
    let comments = "# retired\n            ".repeat(100);
    let (open, close) = ("{type: object, properties: {a: ", "}}");
    let nested = format!("{}{{type: string}}{}", open.repeat(35), close.repeat(35));
    let cluster = with_crd(&(comments + &nested)).await;
    let http = cluster.caches[0].http();
    expect(http.write("POST", TASKS, &task(json!({"a": 1}))).await, 422);
}
