//! An import or an export fails if its source is written while it compares. Later writes are refused.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use futures::FutureExt;
use futures::future::BoxFuture;
use tidemark_proto::etcdserverpb::alarm_request::AlarmAction;
use tower::ServiceExt;

use super::*;

type Write = fn(Etcd, i64) -> BoxFuture<'static, ()>;

const NO_LOCKS: &str = "--no-locks-under=/late";

const PUT: Write = |etcd, _| async move { _ = etcd.put("/late", "new").await }.boxed();
const DELETE: Write = |etcd, _| async move { _ = etcd.delete("/late").await }.boxed();
const REVOKE: Write = |etcd, id| {
    let request = pb::LeaseRevokeRequest { id };
    async move { _ = etcd.lease().lease_revoke(request).await.unwrap() }.boxed()
};

const EXPIRE: Write = |etcd, _| {
    async move {
        while etcd.get("/late").await.is_some() {
            tokio::time::sleep(std::time::Duration::from_millis(25)).await;
        }
    }
    .boxed()
};

/// Of the five Ranges that a probe, a copy and a comparison of a small store make, these read the
/// copy's page, the revision to compare, and the comparison's page.
const COPY: usize = 2;
const BEFORE_COMPARISON: usize = 3;
const COMPARISON: usize = 4;
/// An export makes one more before its copy.
const VERSIONS: usize = 1;

/// A way to `source`, which gets one key with a lease of `ttl`. Just before Range number `moment`,
/// `write` is done to the store of `written`.
async fn written_at(
    moment: usize,
    source: &Cluster,
    ttl: i64,
    write: Write,
    written: &Cluster,
) -> String {
    let (etcd, written) = (source.stores[0].etcd(), written.stores[0].etcd());
    let lease = etcd.grant(ttl).await;
    put_on_lease(&etcd, "/late", lease).await;
    let ranges = Arc::new(AtomicUsize::new(0));
    go_between(source, move |request| {
        // To an import it is an etcd, which takes writes until the comparison has passed.
        if request.uri().path().starts_with("/tidemark.") {
            return refuse(tonic::Status::unimplemented(""));
        }
        if !request.uri().path().ends_with("/Range") || ranges.fetch_add(1, SeqCst) != moment {
            return Continue(request);
        }
        let (etcd, written) = (etcd.clone(), written.clone());
        let answer = async move {
            write(written, lease).await;
            etcd.channel.oneshot(request).await.unwrap()
        };
        Break(answer.boxed())
    })
    .await
}

#[tokio::test]
async fn an_import_fails_unless_it_was_only_the_expiry_of_a_lease() {
    for (moment, ttl, write, is_harmless) in [
        (COMPARISON, 1000, PUT, false),
        (COMPARISON, 1000, DELETE, false),
        (COMPARISON, 1000, REVOKE, false),
        (BEFORE_COMPARISON, 1000, REVOKE, false),
        (COPY, 1000, REVOKE, true),
        (COMPARISON, 2, EXPIRE, true),
        (BEFORE_COMPARISON, 2, EXPIRE, true),
    ] {
        let source = stores(1, &[]).await;
        let directory = source.path().join("imported");
        let url = written_at(moment, &source, ttl, write, &source).await;
        let output = tidemark([
            "import".into(),
            format!("--etcd-servers={url}"),
            format!("--data-dir={}", directory.display()),
            "--members=store-1=http://127.0.0.1:1".into(),
        ])
        .await;
        assert_eq!(output.succeeded, is_harmless, "{output:?}");
        assert_eq!(output.stderr.contains("/late changed"), !is_harmless);
        assert_eq!(output.stdout.contains("0 keys and 0 leases"), is_harmless);
        assert_eq!(directory.join("member").exists(), is_harmless);
    }
}

#[tokio::test]
async fn an_export_fails() {
    let source = stores(1, &["--first-revision=1"]).await;
    let target = stores(1, &[]).await;
    let url = written_at(VERSIONS + COMPARISON, &source, 1000, PUT, &source).await;
    let etcd = &target.stores[0].url;
    let output = tidemark([
        "export",
        NO_LOCKS,
        "--endpoints",
        &url,
        "--etcd-servers",
        etcd,
    ])
    .await;
    assert!(output.failure().contains("/late changed"));
}

#[tokio::test]
async fn an_export_fails_if_a_lease_ends_only_in_the_copy() {
    let source = stores(1, &["--first-revision=1"]).await;
    let target = stores(1, &[]).await;
    let url = written_at(VERSIONS + COPY, &source, 1000, REVOKE, &target).await;
    let etcd = &target.stores[0].url;
    let output = tidemark([
        "export",
        NO_LOCKS,
        "--endpoints",
        &url,
        "--etcd-servers",
        etcd,
    ])
    .await;
    assert!(output.failure().contains("/late changed"));
}

#[tokio::test]
async fn an_export_fails_if_a_lease_ends_in_the_copy_during_the_comparison() {
    let source = stores(1, &["--first-revision=1"]).await;
    let target = stores(1, &[]).await;
    let url = written_at(VERSIONS + COMPARISON, &source, 1000, REVOKE, &target).await;
    let etcd = &target.stores[0].url;
    let output = tidemark([
        "export",
        NO_LOCKS,
        "--endpoints",
        &url,
        "--etcd-servers",
        etcd,
    ])
    .await;
    assert!(output.failure().contains("/late changed"));
}

#[tokio::test]
async fn an_export_ends_a_lease_in_the_copy_that_has_ended_at_the_source() {
    let source = stores(1, &["--first-revision=1"]).await;
    let target = stores(1, &[]).await;
    let (etcd, copy) = (source.stores[0].etcd(), target.stores[0].etcd());
    let id = etcd.grant(1000).await;
    put_on_lease(&etcd, "/late", id).await;
    // It is revoked after it was copied, and looks as if its time had been up.
    let url = go_between(&source, move |request| {
        if !request.uri().path().ends_with("/LeaseTimeToLive") {
            return Continue(request);
        }
        let etcd = etcd.clone();
        let last_second =
            tower::service_fn(move |_: tonic::Request<pb::LeaseTimeToLiveRequest>| {
                let etcd = etcd.clone();
                async move {
                    let answer = time_to_live(&etcd, id).await;
                    if answer.granted_ttl > 0 {
                        REVOKE(etcd, id).await;
                    }
                    let ttl = answer.ttl.min(0);
                    Ok(tonic::Response::new(pb::LeaseTimeToLiveResponse {
                        ttl,
                        ..answer
                    }))
                }
            });
        let mut server = tonic::server::Grpc::new(tonic_prost::ProstCodec::default());
        Break(async move { server.unary(last_second, request).await }.boxed())
    })
    .await;
    let etcd = &target.stores[0].url;
    let export = [
        "export",
        NO_LOCKS,
        "--endpoints",
        &url,
        "--etcd-servers",
        etcd,
    ];
    tidemark(export).await.success();
    assert_eq!(copy.get("/late").await, None);
}

#[tokio::test]
async fn a_write_just_before_the_fence_fails_the_move_and_leaves_the_source_writable() {
    const GRANT: Write = |etcd, _| async move { _ = etcd.grant(1000).await }.boxed();
    for (write, complaint) in [(PUT, "/late changed"), (GRANT, "was granted")] {
        let source = stores(1, &["--first-revision=1"]).await;
        let (target, etcd) = (stores(1, &[]).await, source.stores[0].etcd());
        let alarms = Arc::new(AtomicUsize::new(0));
        let url = go_between(&source, move |request| {
            // Two calls come before the copy, and the third begins the fence.
            if !request.uri().path().ends_with("/Alarm") || alarms.fetch_add(1, SeqCst) != 2 {
                return Continue(request);
            }
            let etcd = etcd.clone();
            let answer = async move {
                write(etcd.clone(), 0).await;
                etcd.channel.oneshot(request).await.unwrap()
            };
            Break(answer.boxed())
        })
        .await;
        let etcd = &target.stores[0].url;
        let output = tidemark([
            "export",
            NO_LOCKS,
            "--endpoints",
            &url,
            "--etcd-servers",
            etcd,
        ])
        .await;
        assert!(output.failure().contains(complaint));
        source.stores[0].etcd().put("/after", "").await;
    }
}

#[tokio::test]
async fn an_exported_store_refuses_writes_at_every_member_and_its_backup_does_not() {
    let source = stores(3, &["--first-revision=1"]).await;
    let (target, first) = (stores(1, &[]).await, &source.stores[0]);
    first.etcd().put("/early", "").await;
    let lease = first.etcd().grant(600).await;
    let etcd = &target.stores[0].url;
    let export = ["export", "--endpoints", &first.url, "--etcd-servers", etcd];
    tidemark(export).await.success();
    // This member gets the state from a snapshot or the log of another, and the first from its own.
    source.stores[2].wipe();
    source.stores[2].start();
    source.ready().await;
    first.kill();
    first.start();
    source.ready().await;
    for member in &source.stores {
        let late = tidemark(["put", "--endpoints", &member.url, "/late", "x"]).await;
        assert!(late.failure().contains("read-only"));
        assert_eq!(member.etcd().renew(lease).await, None);
    }
    let status = tidemark(["status", "--endpoints", &first.url]).await;
    assert!(status.success().contains("read-only"));

    let file = super::new_history::back_up(&source).await;
    super::new_history::restore(&target, &file).await;
    target.stores[0].etcd().put("/late", "").await;
}

/// etcd lists leases from the member's own state. Behind a balancer, that member may lag.
#[tokio::test]
async fn an_import_keeps_a_lease_that_a_lagging_member_does_not_list_or_fails() {
    type IsLagging = fn(usize) -> bool;
    let cases: [(IsLagging, _); 4] = [
        (|list| list % 2 == 0, true),
        (|list| list == 1, true),
        (|list| list >= 1, false),
        (|_| true, false),
    ];
    for (is_lagging, can_succeed) in cases {
        let (source, target) = (stores(1, &[]).await, stores(1, &[]).await);
        let (etcd, lagging) = (source.stores[0].etcd(), target.stores[0].etcd());
        let (held, keyless) = (etcd.grant(1000).await, etcd.grant(1000).await);
        put_on_lease(&etcd, "/held", held).await;
        let lists = Arc::new(AtomicUsize::new(0));
        let url = go_between(&source, move |request| {
            let is_list = request.uri().path().ends_with("/LeaseLeases");
            if !is_list || !is_lagging(lists.fetch_add(1, SeqCst)) {
                return Continue(request);
            }
            let answer = lagging.channel.clone().oneshot(request);
            Break(answer.map(Result::unwrap).boxed())
        })
        .await;
        let store = &target.stores[0];
        let directory = tempfile::tempdir().unwrap();
        let output = tidemark([
            "import".into(),
            format!("--etcd-servers={url}"),
            format!("--data-dir={}", directory.path().display()),
            format!("--members={}={}", store.name, store.proxied_url),
        ])
        .await;
        if !can_succeed {
            assert!(output.failure().contains("a member that answers no read"));
            assert!(!directory.path().join("member").exists());
            etcd.put("/after", "").await;
            continue;
        }
        output.success();
        store.restore_disk(&directory);
        store.restart().await;
        for (lease, keys) in [(held, 1), (keyless, 0)] {
            let copied = time_to_live(&store.etcd(), lease).await;
            assert_eq!((copied.granted_ttl, copied.keys.len()), (1000, keys));
        }
    }
}

/// Exports a read-only store that has one key on a lease of `ttl`. During the comparison, `write` is
/// done to the copy. With `is_disarmed`, the source takes writes again from then on.
async fn export_read_only(ttl: i64, write: Write, is_disarmed: bool) -> Output {
    let source = stores(1, &["--first-revision=1"]).await;
    let target = stores(1, &[]).await;
    let (etcd, copy) = (source.stores[0].etcd(), target.stores[0].etcd());
    let lease = etcd.grant(ttl).await;
    put_on_lease(&etcd, "/late", lease).await;
    alarm(&etcd, AlarmAction::Activate).await;
    let ranges = Arc::new(AtomicUsize::new(0));
    let url = go_between(&source, move |request| {
        if !request.uri().path().ends_with("/Range")
            || ranges.fetch_add(1, SeqCst) != VERSIONS + COMPARISON
        {
            return Continue(request);
        }
        let (etcd, copy) = (etcd.clone(), copy.clone());
        let answer = async move {
            write(copy, lease).await;
            if is_disarmed {
                alarm(&etcd, AlarmAction::Deactivate).await;
                etcd.renew(lease).await.unwrap();
            }
            etcd.channel.oneshot(request).await.unwrap()
        };
        Break(answer.boxed())
    })
    .await;
    let etcd = &target.stores[0].url;
    tidemark([
        "export",
        NO_LOCKS,
        "--endpoints",
        &url,
        "--etcd-servers",
        etcd,
    ])
    .await
}

pub async fn alarm(etcd: &Etcd, action: AlarmAction) {
    let request = pb::AlarmRequest {
        action: action.into(),
        member_id: 0,
        alarm: pb::AlarmType::Corrupt.into(),
    };
    etcd.maintenance().alarm(request).await.unwrap();
}

#[tokio::test]
async fn a_lease_that_nobody_could_renew_may_run_out_in_the_copy_of_a_read_only_store() {
    let (expired, revoked, renewed) = tokio::join!(
        export_read_only(4, EXPIRE, false),
        export_read_only(1000, REVOKE, false),
        export_read_only(4, EXPIRE, true),
    );
    expired.success();
    assert!(revoked.failure().contains("/late changed"));
    assert!(renewed.failure().contains("alarm was lowered"));
}

/// Imports through a go-between that loses the answers to the Alarm calls with these numbers, and the
/// requests with those. The calls check the right and the room, read the alarm, raise it, and read it again.
async fn import_losing(
    source: &Cluster,
    answers: &'static [usize],
    requests: &'static [usize],
) -> Output {
    let (etcd, alarms) = (source.stores[0].etcd(), Arc::new(AtomicUsize::new(0)));
    let url = go_between(source, move |request| {
        if !request.uri().path().ends_with("/Alarm") {
            return Continue(request);
        }
        let lost = tonic::Status::unavailable("lost");
        match alarms.fetch_add(1, SeqCst) {
            number if requests.contains(&number) => refuse(lost),
            number if answers.contains(&number) => {
                let answer = etcd.channel.clone().oneshot(request);
                Break(answer.map(|_| lost.into_http()).boxed())
            }
            _ => Continue(request),
        }
    })
    .await;
    tidemark([
        "import".into(),
        format!("--etcd-servers={url}"),
        format!("--data-dir={}", source.path().join("imported").display()),
        "--members=store-1=http://127.0.0.1:1".into(),
    ])
    .await
}

#[tokio::test]
async fn a_failed_move_keeps_trying_to_lower_the_alarm() {
    let source = stores(1, &[]).await;
    import_losing(&source, &[], &[4, 5, 6]).await.failure();
    source.stores[0].etcd().put("/after", "").await;
}

#[tokio::test]
async fn a_failed_move_says_that_an_alarm_which_was_not_confirmed_may_come_late() {
    let source = stores(1, &[]).await;
    let output = import_losing(&source, &[3], &[]).await;
    assert!(output.failure().contains("may yet"));
    source.stores[0].etcd().put("/after", "").await;
}

#[tokio::test]
async fn a_move_that_may_not_raise_the_alarm_is_refused_before_it_copies() {
    let source = stores(1, &["--first-revision=1"]).await;
    let target = stores(1, &[]).await;
    source.stores[0].etcd().put("/early", "").await;
    let url = go_between(&source, |request| match request.uri().path() {
        path if path.ends_with("/Alarm") => refuse(tonic::Status::permission_denied("not root")),
        _ => Continue(request),
    })
    .await;
    let etcd = &target.stores[0].url;
    let export = tidemark([
        "export",
        NO_LOCKS,
        "--endpoints",
        &url,
        "--etcd-servers",
        etcd,
    ])
    .await;
    let import = tidemark([
        "import".into(),
        format!("--etcd-servers={url}"),
        format!("--data-dir={}", source.path().join("imported").display()),
        "--members=store-1=http://127.0.0.1:1".into(),
    ]);
    for said in [export.failure(), import.await.failure()] {
        assert!(
            said.contains("not root") && !said.contains("copying"),
            "{said}"
        );
    }
}

#[tokio::test]
async fn the_caches_own_writes_fail_no_move() {
    const RECORD: Write = |etcd, _| {
        async move {
            for key in ["advance_key", "definitions1_registry", "defaults_registry"] {
                etcd.put(&format!("tidemark_{key}"), "").await;
            }
        }
        .boxed()
    };
    let source = stores(1, &["--first-revision=1"]).await;
    let target = stores(1, &[]).await;
    let url = written_at(VERSIONS + COMPARISON, &source, 1000, RECORD, &source).await;
    let etcd = &target.stores[0].url;
    tidemark([
        "export",
        NO_LOCKS,
        "--endpoints",
        &url,
        "--etcd-servers",
        etcd,
    ])
    .await
    .success();
}
