//! `tidemark put` and `delete` do what a write over HTTP does.

use tidemark_proto::etcdserverpb::PutRequest;

use super::*;

const HELD: &str = r#"{"metadata":{"finalizers":["example.com/hold"]}}"#;

#[tokio::test]
async fn a_value_that_does_not_load_is_neither_deleted_nor_replaced_unless_forced() {
    let cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let damaged = r#"{"metadata":{"finalizers":["a"],"labels":{"a":1}}}"#;
    store.put(TASK_KEY, damaged).await;
    apply(&cluster, TASK_NAMES).await;
    let newer = protobuf_map(&field(14, b"example.com/hold"), &field(40, b"newer"));
    let revision = store.put(MAP_KEY, newer).await;
    for key in [MAP_KEY, TASK_KEY] {
        for command in [
            &["delete", key][..],
            &["delete", "--prefix", key],
            &["put", key, "{}"],
        ] {
            let error = cluster.cli(command).await.failure();
            assert!(error.contains("--force"), "{error}");
        }
    }
    assert_eq!(store.revision().await, revision);
    (cluster.cli(&["delete", "--force", MAP_KEY]).await).success();
    (cluster.cli(&["put", "--force", TASK_KEY, "{}"]).await).success();
}

#[tokio::test]
async fn an_unreadable_record_does_not_make_objects_plain_keys() {
    let cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    store.put(MAP_KEY, HELD).await;
    let record = tidemark_kube::own_keys::record_key("/registry/");
    store.put(&record, r#"{"format":99}"#).await;
    let error = cluster.cli(&["delete", MAP_KEY]).await.failure();
    assert!(error.contains("format 99"), "{error}");
    (cluster.cli(&["put", "--force", MAP_KEY, "{}"]).await).success();
}

#[tokio::test]
async fn put_stores_what_a_create_would() {
    let cluster = Cluster::start(1, 0).await;
    apply(&cluster, "[[collection]]\nplural = 'secrets'").await;
    let put = async |key: &str, value: Value| {
        (cluster.cli(&["put", key, &value.to_string()]).await).success();
        let stored = cluster.stores[0].etcd().get(key).await.unwrap();
        stored.parse::<Value>().unwrap()
    };
    let secret = json!({"data": {"a": "MQ=="}, "stringData": {"a": "2"}, "newer": 1});
    let secret = put("/registry/secrets/a/b", secret).await;
    assert_eq!(secret["data"], json!({"a": "Mg=="}));
    assert_eq!(
        (secret.get("stringData"), &secret["newer"]),
        (None, &json!(1))
    );
    let lease = json!({"spec": {"renewTime": "2026-03-04T05:06:07Z"}});
    let lease = put("/registry/leases/a/b", lease).await;
    assert_eq!(lease["spec"]["renewTime"], "2026-03-04T05:06:07.000000Z");
}

#[tokio::test]
async fn an_object_keeps_its_lease_and_a_put_that_deletes_it_says_so() {
    let cluster = Cluster::start(1, 0).await;
    let store = cluster.stores[0].etcd();
    let lease = store.grant(600).await;
    let request = PutRequest {
        key: MAP_KEY.into(),
        value: HELD.into(),
        lease,
        ..Default::default()
    };
    store.kv().put(request).await.unwrap();
    for command in [&["delete", MAP_KEY][..], &["put", MAP_KEY, HELD]] {
        cluster.cli(command).await.success();
        assert_eq!(store.list(MAP_KEY).await.0[0].lease, lease);
    }
    let said = cluster.cli(&["put", MAP_KEY, "{}"]).await.success();
    assert!(said.contains("deleted"), "{said}");
    assert_eq!(store.get(MAP_KEY).await, None);
}
