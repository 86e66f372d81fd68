//! Caches in front of etcd take their copies and their pasts from each other. Here the store passes for
//! etcd, behind a server for each cache that counts, holds up or falsifies the pages of its copy.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use futures::FutureExt;
use http_body_util::BodyExt;
use prost::Message;
use serde_json::json;
use tidemark_proto::etcdserverpb::{AuthStatusResponse, RangeRequest};
use tidemark_proto::tidemark::v1::refill_client::RefillClient;
use tidemark_proto::tidemark::v1::shared::Content;
use tidemark_proto::tidemark::v1::sharing_client::SharingClient;
use tidemark_proto::tidemark::v1::{
    Admission, ChangesRequest, KeySpan, Offer, Piece, Records, ShareRequest, Shared,
};
use tonic::{Code, Status};

use crate::harness::*;

const PODS: &str = "/api/v1/pods";
const POD_COUNT: usize = 300;
const ALWAYS: &[&str] = &["--peers", "always"];
const KEYS_FROM_PEERS: &str = "tidemark_cache_keys_from_peers_total";
const ALARM: &str = "/registry/tidemark%wrong-copy";
const WRONG_COPIES: &str = "tidemark_cache_wrong_peer_copies_total";

/// What one cache takes for etcd.
#[derive(Clone, Default)]
struct FakeEtcd {
    has_users: bool,
    /// While this is set, a request for a page of values is never answered.
    holds_pages: Arc<AtomicBool>,
    /// It leaves this pod out of those pages.
    hidden_pod: Option<&'static str>,
    /// It puts this pod on another node in them.
    moved_pod: Option<&'static str>,
    pages_asked_for: Arc<AtomicUsize>,
}

impl FakeEtcd {
    /// Starts one more cache, behind this.
    async fn start_cache(&self, cluster: &mut Cluster, arguments: &[&str]) {
        let (fake, store) = (self.clone(), cluster.stores[0].etcd());
        start_cache_behind(cluster, arguments, move |request| {
            match request.uri().path() {
                path if path.starts_with("/tidemark.") => refuse(Status::unimplemented("")),
                "/etcdserverpb.Auth/AuthStatus" => {
                    let status = AuthStatusResponse {
                        header: None,
                        enabled: fake.has_users,
                    };
                    Break(async move { answer_with(status) }.boxed())
                }
                "/etcdserverpb.KV/Range" => Break(
                    fake.clone()
                        .read(store.clone(), request.into_body())
                        .boxed(),
                ),
                _ => Continue(request),
            }
        })
        .await;
    }

    async fn read(
        self,
        store: Etcd,
        request: tonic::body::Body,
    ) -> http::Response<tonic::body::Body> {
        let Ok(framed) = request.collect().await.map(|it| it.to_bytes()) else {
            return Status::cancelled("").into_http();
        };
        let request = RangeRequest::decode(framed.get(5..).unwrap_or_default()).unwrap();
        let is_page = request.key.starts_with(b"/registry/")
            && request.limit > 1
            && !request.keys_only
            && request.revision == 0;
        self.pages_asked_for.fetch_add(is_page.into(), SeqCst);
        if is_page && self.holds_pages.load(SeqCst) {
            std::future::pending::<()>().await;
        }
        let hidden = self.hidden_pod.filter(|_| is_page).map(pod_key);
        match store.try_range(request).await {
            Ok(mut page) => {
                page.kvs
                    .retain(|it| hidden.as_ref().is_none_or(|key| it.key != *key));
                if let Some(name) = self.moved_pod.filter(|_| is_page)
                    && let Some(moved) = page.kvs.iter_mut().find(|it| it.key == pod_key(name))
                {
                    moved.value = pod(name, "elsewhere").to_string().into();
                }
                answer_with(page)
            }
            Err(refusal) => refusal.into_http(),
        }
    }
}

/// A store with pods from `pod-000` on, and no cache yet.
async fn start_store() -> Cluster {
    let cluster = Cluster::start(1, 0).await;
    let names = Vec::from_iter((0..POD_COUNT).map(|nth| format!("pod-{nth:03}")));
    for names in names.chunks(100) {
        let pods = names
            .iter()
            .map(|it| (pod_key(it), pod(it, "n1").to_string()));
        cluster.stores[0].etcd().put_all(pods).await;
    }
    cluster
}

/// The same with one cache that is ready and on offer.
async fn start_giver(etcd: &FakeEtcd) -> Cluster {
    let mut cluster = start_store().await;
    etcd.start_cache(&mut cluster, ALWAYS).await;
    cluster.ready().await;
    until("the offer", async || count_offers(&cluster).await == 1).await;
    cluster
}

async fn count_offers(cluster: &Cluster) -> usize {
    cluster.stores[0]
        .etcd()
        .list("tidemark_peers_")
        .await
        .0
        .len()
}

/// With this, a cache can get its copy only from another, however slow the machine is.
fn withholding() -> FakeEtcd {
    FakeEtcd {
        holds_pages: Arc::new(true.into()),
        ..FakeEtcd::default()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_cache_gets_its_copy_and_its_past_from_a_running_one() {
    let mut cluster = start_giver(&FakeEtcd::default()).await;
    let store = cluster.stores[0].etcd();
    let listed = store.put_pod("pod-000", "n2").await;
    store.put_pod("pod-001", "n2").await;
    let last = store.delete(&pod_key("pod-002")).await;
    cluster.caches[0].reached(last).await;
    store.compact(last).await;

    withholding().start_cache(&mut cluster, ALWAYS).await;
    cluster.ready().await;
    let [giver, taker] = [0, 1].map(|at| &cluster.caches[at]);
    let items = async |cache: &Node| cache.http().json(PODS).await["items"].take();
    assert_eq!(items(taker).await, items(giver).await);
    assert!(taker.metric(KEYS_FROM_PEERS).await >= (POD_COUNT - 1) as f64);

    // Only the versions that the events replaced show that both pods have left this selection.
    let resume =
        format!("{PODS}?watch=true&resourceVersion={listed}&fieldSelector=spec.nodeName=n1");
    let mut watch = taker.http().watch(&resume).await;
    for name in ["pod-001", "pod-002"] {
        let event = watch.next_change().await;
        assert_eq!(
            (&event["type"], name_of(&event["object"])),
            (&"DELETED".into(), name.to_owned())
        );
    }
    until("the check", async || {
        taker.log().contains("agrees with etcd")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_share_of_a_cache_that_stalls_is_taken_over_and_passed_back_to_it() {
    let (mut cluster, stalling) = (start_store().await, withholding());
    stalling.start_cache(&mut cluster, ALWAYS).await;
    until("its claim", async || {
        stalling.pages_asked_for.load(SeqCst) > 0
    })
    .await;
    FakeEtcd::default().start_cache(&mut cluster, ALWAYS).await;
    cluster.ready().await;
    for cache in &cluster.caches {
        assert_eq!(cache.http().names(PODS).await.len(), POD_COUNT);
    }
    assert_eq!(cluster.caches[1].metric(KEYS_FROM_PEERS).await, 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_slept_through_a_rollback_hands_over_nothing_of_the_lost_history() {
    let mut cluster = start_giver(&FakeEtcd::default()).await;
    let member = &cluster.stores[0];
    member.stop().await;
    let backup = member.copy_disk();
    member.start();
    member.ready().await;
    let lost = pod("lost", "n1").to_string();
    let written = member.etcd().put_eventually(&pod_key("lost"), &lost).await;
    cluster.caches[0].reached(written).await;
    cluster.caches[0].pause();
    member.stop().await;
    member.restore_disk(&backup);
    member.start();
    member.ready().await;
    member.etcd().put_eventually("/other", "").await;

    withholding().start_cache(&mut cluster, ALWAYS).await;
    until("its offer", async || count_offers(&cluster).await == 2).await;
    cluster.caches[0].resume();
    let [giver, taker] = [0, 1].map(|at| &cluster.caches[at]);
    let is_refusing = async || giver.metric("tidemark_cache_revisions_refused").await == 1.0;
    until("the verdict", is_refusing).await;
    assert_eq!(taker.metric(KEYS_FROM_PEERS).await, 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_copy_from_another_cache_is_found_and_replaced() {
    let hiding = FakeEtcd {
        hidden_pod: Some("pod-150"),
        ..FakeEtcd::default()
    };
    let mut cluster = start_giver(&hiding).await;
    assert_eq!(
        cluster.caches[0].http().names(PODS).await.len(),
        POD_COUNT - 1
    );
    let withheld = withholding();
    withheld.start_cache(&mut cluster, ALWAYS).await;
    let taker = &cluster.caches[1];
    taker.listening().await;
    until("the check", async || {
        taker.metric(WRONG_COPIES).await == 1.0
    })
    .await;
    assert!(taker.log().contains("pod-150"), "{}", taker.log());
    withheld.holds_pages.store(false, SeqCst);
    until("the next copy", async || {
        taker.metric("tidemark_cache_refills_total").await == 2.0
    })
    .await;
    taker.ready().await;

    // Nobody else writes, so a client of the wrong copy holds the revision at which it was rejected.
    let log = taker.log();
    let (_, filled) = log.split_once("filled revision=").unwrap();
    let wrong: i64 = filled.split(' ').next().unwrap().parse().unwrap();
    let resume = async |revision| {
        (taker
            .http()
            .watch(&format!("{PODS}?watch=true&resourceVersion={revision}")))
        .await
    };
    assert_eq!(resume(wrong).await.next().await["object"]["code"], 410);
    let list = eventually("a later revision", async || {
        Some(taker.http().json(PODS).await).filter(|it| revision_of(it) > wrong)
    })
    .await;
    assert_eq!(list["items"].as_array().unwrap().len(), POD_COUNT);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_value_is_found_and_no_cache_goes_on_from_it_even_after_a_restart() {
    let moving = FakeEtcd {
        moved_pod: Some("pod-150"),
        ..FakeEtcd::default()
    };
    let mut cluster = start_giver(&moving).await;
    let never = ["--peers", "never"];
    FakeEtcd::default().start_cache(&mut cluster, &never).await;
    cluster.ready().await;
    let listed = revision_of(&cluster.caches[0].http().json(PODS).await);
    let resume = format!("{PODS}?watch=true&resourceVersion={listed}");
    let mut moved_watch = cluster.caches[1].http().watch(&resume).await;

    let withheld = withholding();
    withheld.start_cache(&mut cluster, ALWAYS).await;
    let taker = &cluster.caches[2];
    taker.listening().await;
    until("the check", async || {
        taker.metric(WRONG_COPIES).await == 1.0
    })
    .await;
    assert!(taker.log().contains("pod-150"), "{}", taker.log());
    let alarm = RangeRequest {
        key: ALARM.into(),
        ..RangeRequest::default()
    };
    let store = cluster.stores[0].etcd();
    assert_eq!(store.try_range(alarm).await.unwrap().count, 1);
    assert_eq!(moved_watch.next_change().await["object"]["code"], 410);
    withheld.holds_pages.store(false, SeqCst);
    taker.restart().await;
    for cache in &cluster.caches[..2] {
        until("the next copy", async || {
            cache.metric("tidemark_cache_refills_total").await == 2.0
        })
        .await;
    }
    cluster.ready().await;
    for cache in &cluster.caches {
        let mut watch = cache.http().watch(&resume).await;
        assert_eq!(watch.next().await["object"]["code"], 410);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_stops_at_the_alarm_on_its_feed_although_the_note_says_nothing() {
    let mut cluster = start_store().await;
    FakeEtcd::default().start_cache(&mut cluster, &[]).await;
    cluster.ready().await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let listed = revision_of(&cache.http().json(PODS).await);
    let resume = format!("{PODS}?watch=true&resourceVersion={listed}");
    let mut watch = cache.http().watch(&resume).await;
    store.put(ALARM, "").await;
    store.put_pod("later", "n1").await;
    assert_eq!(watch.next_change().await["object"]["code"], 410);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_behind_another_gets_no_past_from_the_time_of_a_wrong_copy() {
    let mut cluster = start_store().await;
    FakeEtcd::default().start_cache(&mut cluster, &[]).await;
    cluster.ready().await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let listed = revision_of(&cache.http().json(PODS).await);
    let raised_at = store.put(ALARM, "").await;
    until("the next copy", async || {
        cache.metric("tidemark_cache_refills_total").await == 2.0
    })
    .await;
    let request = ChangesRequest {
        key: "/registry/".into(),
        range_end: "/registry0".into(),
        after: listed,
        through: store.put_pod("later", "n1").await,
        ..ChangesRequest::default()
    };
    let mut client = RefillClient::new(cache.patient_etcd().channel);
    let mut blocks = client.changes(request).await.unwrap().into_inner();
    let complete_after = blocks.message().await.unwrap().unwrap().revision;
    assert!(complete_after >= raised_at, "{complete_after}");
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_shared_under_peers_never_in_a_small_store_or_if_etcd_has_users() {
    let mut cluster = start_store().await;
    let with_users = FakeEtcd {
        has_users: true,
        ..FakeEtcd::default()
    };
    with_users.start_cache(&mut cluster, ALWAYS).await;
    FakeEtcd::default().start_cache(&mut cluster, &[]).await;
    cluster.ready().await;
    assert_eq!(count_offers(&cluster).await, 0);

    FakeEtcd::default().start_cache(&mut cluster, ALWAYS).await;
    cluster.ready().await;
    until("the offer", async || count_offers(&cluster).await == 1).await;
    (FakeEtcd::default().start_cache(&mut cluster, &["--peers", "never"])).await;
    with_users.start_cache(&mut cluster, ALWAYS).await;
    cluster.ready().await;
    assert_eq!(count_offers(&cluster).await, 1);
    for cache in &cluster.caches {
        assert_eq!(cache.metric(KEYS_FROM_PEERS).await, 0.0);
    }
}

/// An offer whose calls are signed with `key`.
async fn write_offer(cluster: &Cluster, key: &Ed25519KeyPair, url: &str) {
    let offer = Offer {
        url: url.to_owned(),
        public_key: key.public_key().as_ref().to_vec().into(),
        ..Offer::default()
    };
    let name = "tidemark_peers_%2Fregistry%2F_stranger";
    cluster.stores[0]
        .etcd()
        .put(name, offer.encode_to_vec())
        .await;
}

/// A request for all keys.
fn signed_request(key: &Ed25519KeyPair, giver: &str) -> ShareRequest {
    let signature = key.sign(format!("{giver}\0").as_bytes());
    ShareRequest {
        public_key: key.public_key().as_ref().to_vec().into(),
        signature: signature.as_ref().to_vec().into(),
        keys: Some(KeySpan {
            start: "/registry/".into(),
            end: Some("/registry0".into()),
        }),
        ..ShareRequest::default()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_caller_takes_nothing_that_was_written_after_its_own_last_write_to_etcd() {
    let cluster = start_giver(&FakeEtcd::default()).await;
    let (store, cache) = (cluster.stores[0].etcd(), &cluster.caches[0]);
    let key = Ed25519KeyPair::from_seed_unchecked(&[1; 32]).unwrap();
    let client = SharingClient::new(cache.patient_client(&cache.url).channel);
    let first_data = async |mut messages: tonic::Streaming<Shared>| loop {
        match messages.message().await?.unwrap().content {
            None | Some(Content::Admission(_)) => {}
            Some(data) => break Ok::<_, Status>(data),
        }
    };
    // The first offer may be too old for a cache that has not looked lately.
    until("a scan", async || {
        write_offer(&cluster, &key, "").await;
        let later = store.put_pod("later", "n1").await;
        let mut request = signed_request(&key, &cache.url);
        let scan = client.clone().scan(request.clone()).await.unwrap();
        let Ok(Content::Piece(piece)) = first_data(scan.into_inner()).await else {
            return false;
        };
        assert!(piece.revision < later);
        (request.after, request.revision) = (later - 1, later);
        let changes = client.clone().changes(request).await.unwrap();
        let refusal = first_data(changes.into_inner()).await.unwrap_err();
        assert_eq!(refusal.code(), Code::FailedPrecondition);
        true
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_bytes_go_only_to_a_caller_that_has_just_written_to_etcd_and_means_this_cache() {
    let mut cluster = start_store().await;
    let [former, unknown] =
        [1, 2].map(|it| Ed25519KeyPair::from_seed_unchecked(&[it; 32]).unwrap());
    write_offer(&cluster, &former, "").await;
    FakeEtcd::default().start_cache(&mut cluster, ALWAYS).await;
    cluster.ready().await;
    until("the offer", async || count_offers(&cluster).await == 2).await;
    let cache = &cluster.caches[0];
    // Without TLS, every caller is an administrator of the port.
    let client = SharingClient::new(cache.patient_client(&cache.url).channel);
    let codes = async |key: &Ed25519KeyPair, giver: &str| {
        let request = signed_request(key, giver);
        let mut client = client.clone();
        let answers = [
            client.follow(request.clone()).await,
            client.scan(request.clone()).await,
            client.changes(request).await,
        ];
        let mut codes = Vec::new();
        for mut messages in answers.map(|it| it.unwrap().into_inner()) {
            codes.push(loop {
                match messages.message().await {
                    Ok(Some(Shared { content: None })) => {}
                    Ok(_) => break Code::Ok,
                    Err(refusal) => break refusal.code(),
                }
            });
        }
        codes
    };
    assert_eq!(
        codes(&unknown, &cache.url).await,
        [Code::PermissionDenied; 3]
    );
    assert_eq!(
        codes(&former, &cache.url).await,
        [Code::FailedPrecondition; 3]
    );
    write_offer(&cluster, &former, "").await;
    assert_eq!(
        codes(&former, "http://127.0.0.1:1").await,
        [Code::PermissionDenied; 3]
    );
    assert_eq!(codes(&former, &cache.url).await, [Code::Ok; 3]);
}

/// The log of a cache that has called a server twice which has an old offer, and says that there are no pods.
async fn log_after_calls_to_former_cache(can_read_etcd: bool) -> String {
    let mut cluster = start_store().await;
    let calls = Arc::new(AtomicUsize::new(0));
    let store = cluster.stores[0].etcd();
    let any = RangeRequest {
        key: "any".into(),
        ..RangeRequest::default()
    };
    let header = cluster.stores[0]
        .etcd()
        .try_range(any)
        .await
        .unwrap()
        .header;
    let (counted, identity) = (calls.clone(), header.unwrap().cluster_id);
    let liar = go_between(&cluster, move |_| {
        counted.fetch_add(1, SeqCst);
        let store = store.clone();
        let answering = async move {
            let (offers, revision) = store.list("tidemark_peers_").await;
            let offers = offers
                .into_iter()
                .map(|it| Offer::decode(it.value).unwrap());
            let receipt = offers.map(|it| it.receipt).max().filter(|_| can_read_etcd);
            let doubts = json!({"floor": 0, "unwitnessed": vec![[0, 0]; 8]});
            let provenance =
                json!({"identity": identity, "revision": revision, "floor": 0, "doubts": doubts});
            let admission = Admission {
                provenance: provenance.to_string().into(),
                receipt: receipt.unwrap_or_default(),
            };
            let nothing = Piece {
                keys: Some(KeySpan {
                    start: "/registry/".into(),
                    end: Some("/registry/pods0".into()),
                }),
                revision,
                records: Some(Records::default()),
            };
            let messages = [Content::Admission(admission), Content::Piece(nothing)];
            answer_with_all(messages.map(|it| Shared { content: Some(it) }))
        };
        Break(answering.boxed())
    })
    .await;
    let key = Ed25519KeyPair::from_seed_unchecked(&[1; 32]).unwrap();
    write_offer(&cluster, &key, &liar).await;
    let arguments = [ALWAYS, &["--log-level", "info,tidemark_mirror=debug"]].concat();
    withholding().start_cache(&mut cluster, &arguments).await;
    until("two calls", async || calls.load(SeqCst) >= 2).await;
    cluster.caches[0].log()
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_taken_from_a_server_that_has_an_offer_and_cannot_read_etcd() {
    let log = log_after_calls_to_former_cache(false).await;
    assert!(log.contains("it has not read this cache's offer"), "{log}");
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_taken_from_a_server_that_has_an_offer_and_can_only_read_etcd() {
    let log = log_after_calls_to_former_cache(true).await;
    assert!(log.contains("it has not written its offer"), "{log}");
}
