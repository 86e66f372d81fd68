//! One member leaves its cluster and serves a history of its own, at the address that caches know.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use http_body_util::{BodyStream, StreamBody};
use tidemark_proto::etcdserverpb::kv_client::KvClient;
use tidemark_proto::etcdserverpb::request_op::Request;
use tidemark_proto::etcdserverpb::{
    MemberListRequest, MemberListResponse, PutRequest, RangeRequest, RequestOp, TxnRequest,
};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;
use tonic::body::Body;
use tonic::{Code, Status};
use tonic_prost::ProstCodec;
use tower::ServiceExt;

use crate::harness::*;
use crate::store::resolving::{history_of, resolve, until_paused};

const PODS: &str = "/api/v1/pods";
const STRAYS: &str = "tidemark_cache_stray_members";

/// Takes the first store out of the cluster, empties it, and starts it as a cluster of its own.
pub async fn split_off(cluster: &Cluster) {
    let (store, other) = (&cluster.stores[0], &cluster.stores[1]);
    store.kill();
    // If it heard the others, it would learn of its removal and stop.
    cluster.separate(store, &cluster.stores[1..], Link::Cut);
    let remove = ["member", "remove", &store.name, "--endpoints", &other.url];
    other.etcd().put_eventually("/has-a-leader", "").await;
    tidemark(remove).await.success();
    store.wipe();
    {
        let mut arguments = store.arguments.lock();
        let members = arguments.iter().position(|it| it == "--members").unwrap();
        arguments[members + 1] = format!("{}={}", store.name, store.proxied_url);
    }
    store.start_new_store();
    store.ready().await;
}

pub async fn names_once_served(cache: &Node) -> Vec<String> {
    let list = eventually("a consistent list", async || {
        Some(cache.http().get(PODS).await).filter(|list| list.status == 200)
    });
    let list = list.await.json();
    Vec::from_iter(list["items"].as_array().unwrap().iter().map(name_of))
}

#[tokio::test]
async fn a_member_that_comes_back_empty_and_alone_replaces_nothing() {
    let cluster = Cluster::start(3, 1).await;
    cluster.stores[1].etcd().put_pod("a", "n1").await;
    assert_eq!(cluster.caches[0].http().names(PODS).await, ["a"]);
    let (stray, good) = cluster.stores.split_first().unwrap();
    split_off(&cluster).await;
    let (cache, mut expected) = (&cluster.caches[0], vec!["a"]);
    for name in ["while-running", "while-starting"] {
        cluster.separate(cache, good, Link::Cut);
        if name == "while-starting" {
            cache.kill();
            cache.start();
            cache.listening().await;
        } else {
            let list = cache.http().get(PODS).await;
            assert_eq!(list.status, 429, "{}", list.text());
        }
        until("the alert", async || cache.metric(STRAYS).await == 1.0).await;
        _ = cache.etcd().try_put("/written", "").await;
        assert_eq!(stray.etcd().get("/written").await, None);
        good[0].etcd().put_pod(name, "n1").await;
        expected.push(name);
        cluster.heal();
        assert_eq!(names_once_served(cache).await, expected);
        cache.ready().await;
        assert_eq!(cache.metric("tidemark_cache_refills_total").await, 1.0);
    }
}

#[tokio::test]
async fn a_member_that_is_named_twice_has_one_vote() {
    let mut cluster = Cluster::start(3, 0).await;
    let (stray, good) = cluster.stores.split_first().unwrap();
    good[0].etcd().put_pod("a", "n1").await;
    split_off(&cluster).await;
    let twice = [&*stray.url, &stray.proxied_url, &good[0].proxied_url].join(",");
    let cache = cluster.add_cache(&twice, &[]);
    cache.start();
    cache.listening().await;
    let list = cache.http().get(PODS).await;
    assert_eq!(list.status, 429, "{}", list.text());
}

/// Whichever of the two is late, the other must not decide alone.
#[tokio::test]
async fn an_upstream_that_names_a_cache_and_a_member_is_refused_before_anything_is_served() {
    let mut cluster = Cluster::start(1, 1).await;
    let both = [
        &*cluster.caches[0].proxied_etcd_url,
        &cluster.stores[0].proxied_url,
    ];
    cluster.add_cache(&both.join(","), &[]);
    let cache = &cluster.caches[1];
    for late in [&cluster.stores[0], &cluster.caches[0]] {
        cluster.link(cache, late, Link::Frozen);
        cache.start();
        cache.listening().await;
        let http = cache.http();
        let list = tokio::time::timeout(Duration::from_secs(1), http.get(PODS)).await;
        assert!(list.is_err(), "it has answered a list");
        cluster.heal();
        assert!(!cache.exited().await.success());
        assert!(cache.log().contains("name only members, or only caches"));
    }
}

#[tokio::test]
async fn a_stray_at_the_only_address_does_not_replace_the_members_that_a_cache_knows() {
    let mut cluster = Cluster::start(3, 0).await;
    cluster.stores[1].etcd().put_pod("a", "n1").await;
    let only = cluster.stores[0].proxied_url.clone();
    cluster.add_cache(&only, &[]).start();
    cluster.ready().await;
    let (cache, good) = (&cluster.caches[0], &cluster.stores[1..]);
    cluster.separate(cache, good, Link::Cut);
    split_off(&cluster).await;
    until("the stray's answer", async || {
        cache.log().contains("serves another history")
    })
    .await;
    let list = cache.http().get(PODS).await;
    assert_eq!(list.status, 429, "{}", list.text());
    cluster.separate(cache, good, Link::Open);
    assert_eq!(names_once_served(cache).await, ["a"]);
}

/// An HTTP/2 proxy keeps the paused cache's connection open.
#[tokio::test(flavor = "multi_thread")]
async fn a_stray_behind_a_proxy_does_not_tell_a_cache_who_the_members_are() {
    let mut cluster = Cluster::start(3, 0).await;
    cluster.stores[1].etcd().put_pod("a", "n1").await;
    let proxy = go_between(&cluster, Continue).await;
    cluster.add_cache(&proxy, &[]).start();
    cluster.ready().await;
    let (cache, good) = (&cluster.caches[0], &cluster.stores[1..]);
    cluster.separate(cache, good, Link::Cut);
    cache.pause();
    split_off(&cluster).await;
    cache.resume();
    let list = cache.http().get(PODS).await;
    assert_eq!(list.status, 429, "{}", list.text());
}

/// The proxy holds the write until the stray has started, as one does that dials again. etcd takes such
/// a write, and then the cache must not confirm it.
#[tokio::test(flavor = "multi_thread")]
async fn a_write_that_a_proxy_delivers_to_a_stray_is_not_confirmed() {
    for is_etcd in [false, true] {
        let mut cluster = Cluster::start(3, 0).await;
        let (has_write, is_replaced) = (Arc::new(Notify::new()), CancellationToken::new());
        let (arrived, replaced) = (has_write.clone(), is_replaced.clone());
        let behind = cluster.stores[0].etcd().channel;
        let proxy = go_between(&cluster, move |request| match request.uri().path() {
            path if is_etcd && path.starts_with("/tidemark.") => refuse(Status::unimplemented("")),
            path if path.ends_with("/Put") => {
                arrived.notify_one();
                let (replaced, behind) = (replaced.clone().cancelled_owned(), behind.clone());
                let answer = replaced.then(|()| behind.oneshot(request));
                Break(answer.map(Result::unwrap).boxed())
            }
            _ => Continue(request),
        });
        let proxy = proxy.await;
        cluster.add_cache(&proxy, &[]).start();
        cluster.ready().await;
        let client = cluster.caches[0].patient_etcd();
        let write = tokio::spawn(async move { client.try_put("/late", "").await });
        has_write.notified().await;
        split_off(&cluster).await;
        is_replaced.cancel();
        let is_confirmed = write.await.unwrap().is_ok();
        let has_it = async |at: usize| cluster.stores[at].etcd().get("/late").await.is_some();
        assert_eq!((has_it(0).await, has_it(1).await), (is_etcd, is_confirmed));
    }
}

#[tokio::test]
async fn a_cache_with_a_wider_prefix_starts_while_one_of_its_two_caches_is_down() {
    let mut cluster = Cluster::start(1, 2).await;
    cluster.stores[0].etcd().put_pod("a", "n1").await;
    cluster.caches[1].kill();
    let both = [0, 1].map(|at| cluster.caches[at].proxied_etcd_url.clone());
    let cache = cluster.add_cache(&both.join(","), &["--prefix="]);
    cache.start();
    cache.ready().await;
    assert_eq!(names_once_served(cache).await, ["a"]);
}

/// etcd keeps its cluster id with `--force-new-cluster`, so only its members differ.
#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_follows_a_stray_etcd_is_a_stray_too() {
    let mut cluster = start_as_if_on_etcd(&[]).await;
    let stray = go_between(&cluster, |request| match request.uri().path() {
        path if path.starts_with("/tidemark.") => refuse(Status::unimplemented("")),
        path if path.ends_with("/MemberList") => {
            let list = tower::service_fn(async |_: tonic::Request<MemberListRequest>| {
                Ok(tonic::Response::new(MemberListResponse {
                    header: Some(Default::default()),
                    members: vec![Default::default()],
                }))
            });
            let mut server = tonic::server::Grpc::new(ProstCodec::default());
            Break(async move { server.unary(list, request).await }.boxed())
        }
        _ => Continue(request),
    });
    let stray = stray.await;
    cluster.add_cache(&stray, &[]);
    let both = [0, 1].map(|at| cluster.caches[at].proxied_etcd_url.clone());
    cluster.add_cache(&both.join(","), &[]).start();
    let [good, other, outer] = &cluster.caches[..] else {
        unreachable!()
    };
    outer.ready().await;
    other.start();
    other.ready().await;
    good.kill();
    let list = outer.http().get(PODS).await;
    assert_eq!(list.status, 429, "{}", list.text());
    assert_eq!(outer.metric(STRAYS).await, 1.0);
}

async fn overrule(survivor: &Node) {
    survivor.kill();
    survivor.start();
    survivor.listening().await;
    let overrule = [
        "overrule",
        "--accept-data-loss",
        "--endpoints",
        &survivor.url,
    ];
    until("the overrule", async || tidemark(overrule).await.succeeded).await;
    survivor.ready().await;
}

#[tokio::test]
async fn a_cache_follows_a_second_overrule_on_the_command_that_status_gives() {
    let cluster = Cluster::start(3, 1).await;
    let (cache, [first, second]) = (&cluster.caches[0], [0, 1].map(|it| &cluster.stores[it]));
    for store in &cluster.stores {
        store.etcd().put_eventually("/has-started", "").await;
    }
    cluster.stores.iter().for_each(Node::kill);
    overrule(first).await;
    first.etcd().put_pod("first", "n1").await;
    assert_eq!(names_once_served(cache).await, ["first"]);
    let discard = history_of(first).await;
    first.kill();
    overrule(second).await;
    second.etcd().put_pod("second", "n1").await;
    let keep = history_of(second).await;
    let status = [
        "status",
        "--endpoints",
        &second.url,
        "--cache-urls",
        &cache.url,
    ];
    let command = format!("`tidemark resolve --keep {keep} --discard {discard}`");
    until("the advice", async || {
        tidemark(status).await.stdout.contains(&command)
    })
    .await;
    assert_eq!(cache.http().get(PODS).await.status, 429);
    resolve(second, &keep, &discard).await.success();
    assert_eq!(names_once_served(cache).await, ["second"]);
}

#[tokio::test]
async fn a_cache_follows_whichever_of_two_overrules_the_operator_keeps() {
    for kept in [0, 2] {
        let cluster = Cluster::start(3, 1).await;
        let (cache, [first, second]) = (&cluster.caches[0], [0, 2].map(|it| &cluster.stores[it]));
        for store in &cluster.stores {
            store.etcd().put_eventually("/has-started", "").await;
        }
        cluster.stores.iter().for_each(Node::kill);
        overrule(first).await;
        first.etcd().put_pod("at-0", "n1").await;
        assert_eq!(names_once_served(cache).await, ["at-0"]);
        first.pause();
        overrule(second).await;
        second.etcd().put_pod("at-2", "n1").await;
        first.resume();
        until_paused(first).await;
        until_paused(second).await;
        let keep = history_of(&cluster.stores[kept]).await;
        let discard = history_of(&cluster.stores[2 - kept]).await;
        resolve(second, &keep, &discard).await.success();
        assert_eq!(names_once_served(cache).await, [format!("at-{kept}")]);
    }
}

#[tokio::test]
async fn a_cache_follows_an_overrule_that_only_one_member_serves() {
    let cluster = Cluster::start(3, 1).await;
    let (survivor, cache) = (&cluster.stores[0], &cluster.caches[0]);
    survivor.etcd().put_pod("a", "n1").await;
    assert_eq!(cache.http().names(PODS).await, ["a"]);
    cluster.stores[1..].iter().for_each(Node::kill);
    overrule(survivor).await;
    survivor.etcd().put_pod("b", "n1").await;
    assert_eq!(names_once_served(cache).await, ["a", "b"]);
}

#[tokio::test]
async fn a_cache_that_knows_two_members_starts_while_one_is_down() {
    let mut cluster = Cluster::start(3, 0).await;
    cluster.stores[1].etcd().put_pod("a", "n1").await;
    cluster.stores[0].kill();
    let known = [0, 1].map(|at| cluster.stores[at].proxied_url.clone());
    let cache = cluster.add_cache(&known.join(","), &[]);
    cache.start();
    cache.ready().await;
    assert_eq!(names_once_served(cache).await, ["a"]);
}

/// The balancer leads the first connection that carries a write to a server of another run.
#[tokio::test(flavor = "multi_thread")]
async fn a_cache_dials_anew_when_a_balancer_leads_its_writes_to_another_server() {
    /// The proxy clones its handler for each connection, and so numbers them.
    struct Numbered(u64, Arc<AtomicU64>);
    impl Numbered {
        fn number(&self) -> u64 {
            self.0
        }
    }
    impl Clone for Numbered {
        fn clone(&self) -> Self {
            Self(self.1.fetch_add(1, SeqCst) + 1, self.1.clone())
        }
    }
    let mut cluster = Cluster::start(1, 0).await;
    let (connection, wrong) = (Numbered(0, Arc::default()), Arc::new(OnceLock::new()));
    let proxy = go_between(&cluster, move |mut request| {
        let number = &connection.number();
        if request.uri().path().ends_with("/Put") && wrong.get_or_init(|| *number) == number {
            request.headers_mut().insert("tidemark-run", 1.into());
            request.headers_mut().remove("tidemark-position");
        }
        Continue(request)
    });
    let proxy = proxy.await;
    cluster.add_cache(&proxy, &[]).start();
    cluster.ready().await;
    let client = cluster.caches[0].patient_etcd();
    client.try_put("/written", "").await.unwrap();
    assert!(cluster.stores[0].etcd().get("/written").await.is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proxy_that_deals_calls_out_to_several_etcd_members_is_refused() {
    let mut cluster = Cluster::start(3, 0).await;
    let members = Vec::from_iter(cluster.stores.iter().map(|it| it.etcd().channel));
    let calls = Arc::new(AtomicUsize::new(0));
    let proxy = go_between(&cluster, move |request| {
        if request.uri().path().starts_with("/tidemark.") {
            return refuse(Status::unimplemented(""));
        }
        let member = members[calls.fetch_add(1, SeqCst) % members.len()].clone();
        // A watch's first message comes well after its headers, and after the answers to later calls.
        let is_watch = request.uri().path().ends_with("/Watch");
        let delay = Duration::from_millis(if is_watch { 500 } else { 0 });
        let delayed = move |body| {
            let frames = tokio::time::sleep(delay).map(|()| BodyStream::new(body));
            Body::new(StreamBody::new(frames.flatten_stream()))
        };
        let answer = member.oneshot(request);
        Break(answer.map(move |it| it.unwrap().map(delayed)).boxed())
    });
    let proxy = proxy.await;
    cluster.add_cache(&proxy, &[]).start();
    let cache = &cluster.caches[0];
    assert!(!cache.exited().await.success());
    assert!(cache.log().contains("to several etcd members"));
}

/// The cache's probes stay with a healthy member, so nothing else tells it of the stray.
#[tokio::test(flavor = "multi_thread")]
async fn what_a_balancer_leads_to_a_stray_etcd_is_not_confirmed() {
    /// The proxy clones its handler for each connection. A connection gets its server at its first call.
    struct Balanced(OnceLock<usize>, Arc<AtomicUsize>);
    impl Balanced {
        fn server(&self) -> usize {
            *self.0.get_or_init(|| self.1.load(SeqCst))
        }
    }
    impl Clone for Balanced {
        fn clone(&self) -> Self {
            Self(OnceLock::new(), self.1.clone())
        }
    }
    let mut cluster = Cluster::start(3, 0).await;
    split_off(&cluster).await;
    leave_note(&cluster.stores[1]).await;
    let members = Vec::from_iter(cluster.stores.iter().map(|it| it.etcd().channel));
    let next = Arc::new(AtomicUsize::new(1));
    let connection = Balanced(OnceLock::new(), next.clone());
    let proxy = go_between(&cluster, move |request| {
        let member = members[connection.server()].clone();
        match request.uri().path().starts_with("/tidemark.") {
            true => refuse(Status::unimplemented("")),
            false => Break(member.oneshot(request).map(Result::unwrap).boxed()),
        }
    });
    let proxy = proxy.await;
    cluster.add_cache(&proxy, &[]).start();
    cluster.ready().await;
    let client = cluster.caches[0].patient_etcd();
    let outside = RangeRequest {
        key: "/a".into(),
        range_end: "/b".into(),
        ..RangeRequest::default()
    };
    // It takes a connection of its own.
    let write = TxnRequest {
        success: vec![
            RequestOp {
                request: Some(Request::RequestRange(outside)),
            },
            RequestOp {
                request: Some(Request::RequestPut(PutRequest {
                    key: "/written".into(),
                    ..PutRequest::default()
                })),
            },
        ],
        ..TxnRequest::default()
    };
    for (server, expected) in [(0, Err(Code::Unavailable)), (2, Ok(()))] {
        next.store(server, SeqCst);
        let answer = KvClient::new(client.channel.clone())
            .txn(write.clone())
            .await;
        assert_eq!(answer.map(drop).map_err(|it| it.code()), expected);
        assert!(
            cluster.stores[server]
                .etcd()
                .get("/written")
                .await
                .is_some()
        );
    }
}
