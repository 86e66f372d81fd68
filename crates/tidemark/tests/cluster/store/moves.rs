//! What an import or an export calls verified has all that its source confirmed.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use tidemark_proto::etcdserverpb::alarm_request::AlarmAction;
use tower::ServiceExt;

use super::late_writes::alarm;
use super::*;

const LEASE: i64 = 0xab;
/// Two Alarm calls come before the copy.
const BEFORE_FENCE: (&str, usize) = ("/Alarm", 2);

/// A way to `source`, to which `act` is done just before the call with that name and number.
async fn acting_before(
    (call, nth): (&'static str, usize),
    source: &Cluster,
    act: impl Fn(Etcd) -> BoxFuture<'static, ()> + Clone + Send + 'static,
) -> String {
    let (etcd, calls) = (source.stores[0].etcd(), Arc::new(AtomicUsize::new(0)));
    go_between(source, move |request| {
        if !request.uri().path().ends_with(call) || calls.fetch_add(1, SeqCst) != nth {
            return Continue(request);
        }
        let answer = etcd.channel.clone().oneshot(request).map(Result::unwrap);
        Break(act(etcd.clone()).then(|()| answer).boxed())
    })
    .await
}

async fn hold(etcd: &Etcd, key: &'static str, ttl: i64) {
    let request = pb::LeaseGrantRequest { id: LEASE, ttl };
    etcd.lease().lease_grant(request).await.unwrap();
    put_on_lease(etcd, key, LEASE).await;
}

async fn source_and_target() -> (Cluster, Cluster) {
    (
        stores(1, &["--first-revision=1"]).await,
        stores(1, &[]).await,
    )
}

async fn export(from: &str, target: &Cluster) -> Output {
    let etcd = &target.stores[0].url;
    tidemark([
        "export",
        "--no-locks-under=/mine",
        "--endpoints",
        from,
        "--etcd-servers",
        etcd,
    ])
    .await
}

/// Also returns whether a member could start from the copy.
async fn import(from: &str, first_member: &str) -> (Output, bool) {
    let directory = tempfile::tempdir().unwrap();
    let output = tidemark([
        "import".into(),
        format!("--from={from}"),
        format!("--data-dir={}", directory.path().display()),
        format!("--members=store-1={first_member},store-2=http://127.0.0.1:2"),
    ]);
    (output.await, directory.path().join("member").exists())
}

#[tokio::test]
async fn a_change_of_the_collections_fails_a_move() {
    let (source, target) = source_and_target().await;
    let apply =
        |etcd: Etcd| async move { _ = etcd.put("/a/tidemark%collections", "").await }.boxed();
    let url = acting_before(BEFORE_FENCE, &source, apply).await;
    let said = export(&url, &target).await.failure();
    assert!(said.contains("tidemark%collections changed"), "{said}");
}

#[tokio::test]
async fn a_new_lease_of_a_cache_fails_no_move() {
    let (source, target) = source_and_target().await;
    let report = |etcd| async move { hold(&etcd, "tidemark_load_a", 600).await }.boxed();
    let url = acting_before(BEFORE_FENCE, &source, report).await;
    export(&url, &target).await.success();
}

#[tokio::test]
async fn an_exported_lease_lasts_from_its_last_renewal() {
    let (source, target) = source_and_target().await;
    let copy = target.stores[0].etcd();
    hold(&source.stores[0].etcd(), "/mine", 600).await;
    let renew_late = move |etcd: Etcd| {
        let copy = copy.clone();
        async move {
            while time_to_live(&copy, LEASE).await.ttl > 595 {
                tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            }
            etcd.renew(LEASE).await.unwrap();
        }
        .boxed()
    };
    let url = acting_before(BEFORE_FENCE, &source, renew_late).await;
    export(&url, &target).await.success();
    assert!(time_to_live(&target.stores[0].etcd(), LEASE).await.ttl > 595);
}

#[tokio::test]
async fn an_export_refuses_a_held_lock_before_it_copies() {
    let (source, target) = source_and_target().await;
    let store = &source.stores[0];
    hold(&store.etcd(), "/mine/ab", 600).await;
    let json = r#"{"apiVersion":"v1","kind":"Event"}"#;
    for (key, value) in [("/events/a", "k8s\0"), ("/events/b", json)] {
        let event = pb::PutRequest {
            key: key.into(),
            value: value.into(),
            lease: LEASE,
            ..Default::default()
        };
        store.etcd().kv().put(event).await.unwrap();
    }
    for key in ["job/ab", "job/write/17"] {
        put_on_lease(&store.etcd(), key, LEASE).await;
        let said = export(&store.url, &target).await.failure();
        assert!(said.contains(&format!("{key} has a lease")), "{said}");
        store.etcd().delete(key).await;
    }
    export(&store.url, &target).await.success();
}

#[tokio::test]
async fn an_export_keeps_its_etcd_behind_the_clock() {
    let (target, source) = source_and_target().await;
    let said = export(&source.stores[0].url, &target).await.failure();
    let bump = said.split("--bump-revision ").nth(1).unwrap();
    let bump: i64 = bump.split('`').next().unwrap().parse().unwrap();
    let now = tidemark_store::revision_from_clock().unwrap().0;
    assert!(source.stores[0].etcd().revision().await < bump && bump < now);
}

#[tokio::test]
async fn an_import_refuses_another_name_for_the_lone_stores_address() {
    let source = stores(1, &[]).await;
    let alias = go_between(&source, Continue).await;
    let said = import(&source.stores[0].url, &alias).await.0.failure();
    assert!(said.contains("another port"), "{said}");
}

#[tokio::test]
async fn no_member_starts_from_the_copy_of_a_lone_store_that_takes_writes_again() {
    let source = stores(1, &[]).await;
    let overtake = |etcd| {
        async move {
            alarm(&etcd, AlarmAction::Deactivate).await;
            etcd.put("/late", "").await;
        }
        .boxed()
    };
    let url = acting_before(("/Retire", 0), &source, overtake).await;
    let (output, can_start) = import(&url, "http://127.0.0.1:1").await;
    assert!(!can_start && output.failure().contains("import again"));
    assert!(source.stores[0].etcd().get("/late").await.is_some());
}

#[tokio::test]
async fn an_object_without_a_spec_is_still_served_after_the_import_of_its_lone_store() {
    let (source, target) = (stores(1, &[]).await, Cluster::start(1, 1).await);
    let (lone, store, cache) = (&source.stores[0], &target.stores[0], &target.caches[0]);
    for _ in 0..2 {
        let free = r#"{"metadata":{"name":"free"}}"#;
        lone.etcd().put(&pod_key("free"), free).await;
    }
    let directory = tempfile::tempdir().unwrap();
    let output = tidemark([
        "import".into(),
        format!("--from={}", lone.url),
        format!("--data-dir={}", directory.path().display()),
        format!("--members={}={}", store.name, store.proxied_url),
    ]);
    output.await.success();
    cache.kill();
    store.restore_disk(&directory);
    store.restart().await;
    cache.restart().await;
    assert_eq!(cache.http().names("/api/v1/pods").await, ["free"]);
}

#[tokio::test]
async fn an_export_keeps_every_version() {
    let (source, target) = source_and_target().await;
    for key in ["/a", "/b", "/c", "/b", "/c", "/b"] {
        source.stores[0].etcd().put(key, key).await;
    }
    export(&source.stores[0].url, &target).await.success();
    let (copied, _) = target.stores[0].etcd().list("/").await;
    assert_eq!(
        Vec::from_iter(copied.iter().map(|it| it.version)),
        [1, 3, 2]
    );
}

#[tokio::test]
async fn an_export_resets_versions_that_are_too_high_only_where_it_is_told_to() {
    let (source, target) = source_and_target().await;
    let (store, etcd) = (&source.stores[0], &target.stores[0]);
    let client = store.etcd();
    let write = async |_| {
        let keys = (0..127)
            .map(|nth| format!("/busy/{nth}"))
            .chain(["/a".into()]);
        client.put_all(keys.map(|key| (key, String::new()))).await;
    };
    stream::iter(0..8000).for_each_concurrent(64, write).await;
    let said = export(&store.url, &target).await.failure();
    assert!(said.contains("--reset-versions"), "{said}");
    let flags = [
        "export",
        "--endpoints",
        &store.url,
        "--etcd-servers",
        &etcd.url,
        "--reset-versions=/busy/",
    ];
    tidemark(flags).await.success();
    let (copied, _) = etcd.etcd().list("/").await;
    assert_eq!((copied[0].version, copied[1].version), (8000, 1));
}

#[tokio::test]
async fn an_export_refuses_to_keep_the_version_of_an_object_without_a_spec() {
    let (source, target) = source_and_target().await;
    let store = &source.stores[0];
    for _ in 0..2 {
        store
            .etcd()
            .put(&pod_key("free"), r#"{"metadata":{}}"#)
            .await;
    }
    let said = export(&store.url, &target).await.failure();
    assert!(said.contains("free has no spec"), "{said}");
    store.etcd().delete(&pod_key("free")).await;
    export(&store.url, &target).await.success();
}
