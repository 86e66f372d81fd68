//! `tidemark put` and `delete` on the keys of objects.

use serde_json::{Value, json};

use super::platform;

const KEY: &str = "/registry/example.com/tasks/default/web";

#[tokio::test]
async fn put_keeps_the_rules_for_objects_unless_forced_and_never_stores_damage() {
    let cluster = platform().await;
    let stored = async || cluster.stores[0].etcd().get(KEY).await.unwrap();
    let metadata = async || stored().await.parse::<Value>().unwrap()["metadata"].take();
    cluster
        .cli(&["put", KEY, r#"{"spec":{"image":"a"}}"#])
        .await
        .success();
    let first = metadata().await;
    assert!(
        first["uid"].is_string()
            && first["creationTimestamp"].is_string()
            && first["generation"] == 1
    );
    cluster
        .cli(&["put", KEY, r#"{"spec":{"image":"b"}}"#])
        .await
        .success();
    let second = metadata().await;
    assert!(second["uid"] == first["uid"] && second["generation"] == 2);

    let refused = [
        (
            r#"{"spec":{"image":3}}"#,
            "spec.image in body must be of type string",
        ),
        (r#"{"spec":{"image":"a","imgae":"b"}}"#, "spec.imgae"),
        (
            r#"{"metadata":{"resourceVersion":"1"},"spec":{"image":"a"}}"#,
            "has been modified",
        ),
        (
            r#"{"metadata":{"uid":"other"},"spec":{"image":"a"}}"#,
            "metadata.uid",
        ),
        (
            r#"{"metadata":{"finalizers":"one"},"spec":{"image":"a"}}"#,
            "finalizers",
        ),
    ];
    for (value, cause) in refused {
        let error = cluster.cli(&["put", KEY, value]).await.failure();
        assert!(
            error.contains(cause) && error.contains("--force"),
            "{error}"
        );
    }
    assert_eq!(metadata().await, second);
    for (value, _) in refused {
        cluster.cli(&["put", "--force", KEY, value]).await.success();
        assert_eq!(stored().await, value);
    }
    for damaged in [r#"{"spec":{"image":"a"},}"#, "spec: {image: a}"] {
        let error = cluster
            .cli(&["put", "--force", KEY, damaged])
            .await
            .failure();
        assert!(error.contains("no object of tasks.example.com"), "{error}");
    }
}

#[tokio::test]
async fn delete_waits_for_finalizers_unless_forced() {
    let cluster = platform().await;
    let store = cluster.stores[0].etcd();
    let task = |finalizers: &[&str]| {
        json!({"metadata": {"finalizers": finalizers}, "spec": {"image": "a"}}).to_string()
    };
    cluster
        .cli(&["put", KEY, &task(&["example.com/hold"])])
        .await
        .success();
    let all = ["delete", "--prefix", "/registry/example.com/"];
    assert!(
        cluster
            .cli(&all)
            .await
            .failure()
            .contains("default/web has finalizers")
    );
    assert!(
        cluster
            .cli(&["delete", KEY])
            .await
            .success()
            .contains("only marked")
    );
    assert!(store.get(KEY).await.unwrap().contains("deletionTimestamp"));
    cluster.cli(&["put", KEY, &task(&[])]).await.success();
    assert_eq!(store.get(KEY).await, None);

    for (finalizers, deletion) in [
        (&["example.com/hold"][..], ["delete", "--force", KEY]),
        (&[], all),
    ] {
        cluster
            .cli(&["put", KEY, &task(finalizers)])
            .await
            .success();
        assert!(
            cluster
                .cli(&deletion)
                .await
                .success()
                .starts_with("deleted 1 ")
        );
    }
}
