//! The store refuses a damaged value in its collections, on every way in.

use futures::future::join_all;
use tidemark_kube::own_keys::{listing_key, record_key};
use tidemark_kube::{Catalog, CollectionsRecord};
use tidemark_proto::etcdserverpb::compare::{CompareTarget, TargetUnion};
use tidemark_proto::etcdserverpb::request_op::Request;
use tonic::{Code, Status};

use super::*;

const PLACEMENTS: &str = r#"collection = [
    { group = "shop.example", version = "v1", kind = "Placement", plural = "placements", owner = "spec.host" },
]"#;
const STATUS_ALONE: &str = r#"{"status":{"phase":"Running"}}"#;

fn operation(request: Request) -> Vec<pb::RequestOp> {
    let request = Some(request);
    vec![pb::RequestOp { request }]
}

fn put(key: &str, value: &str) -> Vec<pb::RequestOp> {
    operation(Request::RequestPut(pb::PutRequest {
        key: key.to_owned().into(),
        value: value.to_owned().into(),
        prev_kv: true,
        ..Default::default()
    }))
}

fn if_absent(
    key: &str,
    success: Vec<pb::RequestOp>,
    failure: Vec<pb::RequestOp>,
) -> pb::TxnRequest {
    let compare = vec![pb::Compare {
        key: key.to_owned().into(),
        target: CompareTarget::Version.into(),
        target_union: Some(TargetUnion::Version(0)),
        ..Default::default()
    }];
    pb::TxnRequest {
        compare,
        success,
        failure,
    }
}

fn nested(depth: usize, inner: Vec<pb::RequestOp>) -> pb::TxnRequest {
    let wrap = |success| pb::TxnRequest {
        success,
        ..Default::default()
    };
    wrap((0..depth).fold(inner, |it, _| operation(Request::RequestTxn(wrap(it)))))
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(outcome: Result<T, Status>, key: &str, cause: &str) {
    let refusal = outcome.unwrap_err();
    assert_eq!(refusal.code(), Code::InvalidArgument, "{refusal}");
    let message = refusal.message();
    assert!(
        message.contains(key) && message.contains(cause),
        "{message}"
    );
}

async fn write_record(etcd: &Etcd, prefix: &str, record: CollectionsRecord) {
    let value = String::from_utf8(record.encode()).unwrap();
    etcd.put_all([
        (record_key(prefix), value),
        (listing_key(prefix), "".into()),
    ])
    .await;
}

fn declaring(prefix: &str, collections: &str) -> CollectionsRecord {
    CollectionsRecord::default().changed_to(&Catalog::new(prefix, collections).unwrap(), prefix)
}

#[tokio::test]
async fn a_damaged_value_is_refused_on_every_way_in_and_changes_nothing() {
    let cluster = Cluster::start(3, 1).await;
    let (key, store) = (&pod_key("a"), cluster.stores[0].etcd());
    let revision = store.put_pod("a", "n1").await;
    let misnamed = pod("b", "n1").to_string();
    for etcd in cluster.nodes().map(Node::etcd) {
        for (value, cause) in [
            ("", "not a JSON object"),
            (r#"{"spec":{},}"#, "not valid JSON"),
            (&misnamed, "metadata.name"),
            (r#"{"spec":{"nodeName":["n1"]}}"#, "spec.nodeName"),
            (STATUS_ALONE, "no spec"),
        ] {
            assert_refused(etcd.try_put(key, value).await, key, cause);
            let both = [put("/other", ""), put(key, value)].concat();
            for txn in [nested(3, both.clone()), if_absent(key, Vec::new(), both)] {
                assert_refused(etcd.kv().txn(txn).await, key, cause);
            }
        }
        let shallow = "/registry/pods/a";
        assert_refused(etcd.try_put(shallow, "{}").await, shallow, "NAMESPACE/NAME");
    }
    assert_eq!(store.revision().await, revision);
    let counted = "tidemark_store_refused_for_damage_total";
    assert!(cluster.stores[0].metric(counted).await >= 16.0);
    assert!(cluster.stores[0].log().contains("refused a write"));
    let status = cluster.cli(&["status"]).await.success();
    let problem = status.lines().next().unwrap();
    assert!(
        problem.starts_with("PROBLEM  store-1") && problem.contains("/registry/pods/a "),
        "{status}"
    );
    store.put("/registry/podsx/default/a", "no object").await;
}

#[tokio::test]
async fn a_partial_object_is_taken_unless_it_takes_an_object_from_its_owner() {
    let cluster = stores(1, &[]).await;
    let (key, etcd) = (&pod_key("a"), cluster.stores[0].etcd());
    let created = etcd.put(key, "{}").await;
    let replace = if_absent(key, Vec::new(), put(key, STATUS_ALONE));
    let answer = etcd.kv().txn(replace).await.unwrap().into_inner();
    assert_eq!(answer.header.unwrap().revision, created + 1);
    let Some(pb::response_op::Response::ResponsePut(put_answer)) = &answer.responses[0].response
    else {
        panic!("{answer:?}");
    };
    assert!(!answer.succeeded && put_answer.prev_kv.as_ref().unwrap().value == "{}");

    let bound = etcd.put_pod("a", "n1").await;
    let create = if_absent(key, put(key, "{}"), Vec::new());
    let answer = etcd.kv().txn(create).await.unwrap().into_inner();
    assert!(!answer.succeeded && answer.header.unwrap().revision == bound);
    etcd.put(key, r#"{"spec":{}}"#).await;
    etcd.put(key, "{}").await;

    // One more level would make a command that no member can decode.
    let deepest = nested(49, put(key, "{}"));
    assert!(etcd.kv().txn(deepest).await.is_err());
    etcd.kv().txn(nested(30, put(key, "{}"))).await.unwrap();
}

#[tokio::test]
async fn a_small_transaction_cannot_have_the_store_parse_any_amount() {
    let cluster = stores(1, &[]).await;
    let etcd = cluster.stores[0].etcd();
    let large = format!(r#"{{"spec":{{"x":"{}"}}}}"#, "x".repeat(2 << 20));
    let keys = Vec::from_iter((0..17).map(|nth| pod_key(&nth.to_string())));
    for key in &keys {
        etcd.put(key, &large).await;
    }
    let never = |keys: &[String]| {
        let puts = keys.iter().flat_map(|key| put(key, "{}"));
        if_absent(&keys[0], puts.collect(), Vec::new())
    };
    assert_refused(etcd.kv().txn(never(&keys)).await, "", "too large");
    etcd.kv().txn(never(&keys[2..])).await.unwrap();
}

/// Each member judges by its own state, which may be behind, and other writes may come in between.
#[tokio::test(flavor = "multi_thread")]
async fn no_race_lets_a_partial_object_replace_one_that_has_an_owner() {
    let cluster = stores(3, &[]).await;
    let (key, first) = (&pod_key("a"), cluster.stores[0].etcd());
    let start = first.put(key, "{}").await;
    let writer = async |number: usize| {
        let etcd = cluster.stores[number % 3].etcd();
        for round in 0..150 {
            let txn = match (number + round) % 5 {
                0 => nested(0, put(key, r#"{"spec":{"nodeName":"n1"}}"#)),
                1 => nested(0, put(key, r#"{"spec":{}}"#)),
                2 => nested(0, put(key, "{}")),
                3 => if_absent("/switch", put("/switch", ""), put(key, "{}")),
                _ => {
                    etcd.delete("/switch").await;
                    continue;
                }
            };
            if let Err(refusal) = etcd.kv().txn(txn).await {
                assert_eq!(refusal.code(), Code::InvalidArgument, "{refusal}");
            }
        }
    };
    join_all((0..6).map(writer)).await;
    let versions = first.list(key).await.0[0].version as usize;
    let events = first.watch(key, start).await.events(versions).await;
    let values = Vec::from_iter(events.into_iter().map(|event| event.kv.unwrap().value));
    let before_partial = values.windows(2).filter(|pair| pair[1] == "{}");
    let before_partial = Vec::from_iter(before_partial.map(|pair| &pair[0]));
    assert!(!before_partial.is_empty());
    assert!(before_partial.iter().all(|it| !it.ends_with(b"\"n1\"}}")));
}

#[tokio::test]
async fn a_collection_is_guarded_from_its_declaration_until_its_prefix_moves() {
    let cluster = stores(3, &[]).await;
    let (etcd, other) = (cluster.stores[0].etcd(), cluster.stores[1].etcd());
    for prefix in ["/registry/", "/blue/"] {
        let key = &format!("{prefix}shop.example/placements/default/a");
        etcd.put(key, "early").await;
        etcd.put(key, "early again").await;
        write_record(&etcd, prefix, declaring(prefix, PLACEMENTS)).await;
        assert_refused(etcd.try_put(key, "late").await, key, "not a JSON object");
        let keep = pb::PutRequest {
            key: key.clone().into(),
            ignore_value: true,
            ..Default::default()
        };
        assert_refused(etcd.kv().put(keep.clone()).await, key, "not a JSON object");
        assert_refused(etcd.try_put(key, STATUS_ALONE).await, key, "no spec");

        etcd.put(key, r#"{"spec":{"host":"h1"}}"#).await;
        other.kv().put(keep).await.unwrap();
        assert_refused(other.try_put(key, STATUS_ALONE).await, key, "no spec");
        let listed = r#"{"spec":{"host":["h1"]}}"#;
        assert_refused(other.try_put(key, listed).await, key, "spec.host");

        let moved = declaring(prefix, PLACEMENTS).moved_to("/green/");
        write_record(&etcd, prefix, moved).await;
        other.put(key, "no longer served").await;
    }
}

#[tokio::test]
async fn old_damage_is_restored_whole_and_can_be_mended_or_deleted() {
    let cluster = start_with_damage_of_0_5("twice").await;
    let etcd = cluster.stores[0].etcd();
    assert_eq!(etcd.get(&pod_key("bad")).await.unwrap(), "");
    // By their notes, the one was on a node, and the other has never been good.
    let key = &pod_key("bad");
    assert_refused(etcd.try_put(key, "{}").await, key, "had an owner");
    etcd.put(&pod_key("new"), "{}").await;
    etcd.delete(key).await;
}

/// A client may write as soon as the member is ready, and nobody can say what a compaction has taken
/// before the index began.
#[tokio::test(flavor = "multi_thread")]
async fn an_idle_owner_resumes_across_a_compaction_that_follows_a_members_start_at_once() {
    for _ in 0..4 {
        let mut cluster = Cluster::builder().caches(0).build();
        let (store, etcd) = (&cluster.stores[0], cluster.stores[0].etcd());
        store.start();
        store.listening().await;
        let is_ready = async { while store.http().get("/readyz").await.status != 200 {} };
        patiently("readiness", is_ready).await;
        etcd.put_pod("mine", "n1").await;
        let held = etcd.put("/registry/x", "").await;
        etcd.put("/registry/x", "").await;
        etcd.compact(etcd.put("/registry/x", "").await).await;
        cluster.add_edge(0, &[]).start();
        cluster.ready().await;
        let path = "/api/v1/pods?fieldSelector=spec.nodeName=n1&watch=true&resourceVersion";
        let mut watch = cluster.caches[0]
            .http()
            .watch(&format!("{path}={held}"))
            .await;
        let later = etcd.put_pod("mine", "n1").await;
        let event = watch.next_change().await;
        assert_eq!(event["type"], "MODIFIED", "{event}");
        assert_eq!(revision_of(&event["object"]), later);
    }
}
