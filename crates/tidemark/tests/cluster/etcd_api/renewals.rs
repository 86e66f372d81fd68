//! Nothing keeps a renewal from a store that could take it.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use futures::future::{join_all, pending};
use futures::{FutureExt, StreamExt, stream};
use http_body_util::{BodyExt, Full};
use tidemark_kv::Error;
use tidemark_net::Role;
use tidemark_net::pki::Subject;
use tidemark_proto::etcdserverpb::*;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tonic::Code;
use tower::ServiceExt;

use crate::harness::*;

/// A relay to `server`. A connection that carries `mark` goes silent, as long as the number that is
/// returned is above zero, and lowers it by one.
async fn firewall(cluster: &Cluster, server: &str, mark: Vec<u8>) -> (String, Arc<AtomicUsize>) {
    async fn copy(
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
        loses: impl Fn(&[u8]) -> bool,
    ) -> bool {
        let mut piece = vec![0; 1 << 16];
        while let Ok(length @ 1..) = from.read(&mut piece).await {
            if loses(&piece[..length]) {
                return true;
            }
            _ = to.write_all(&piece[..length]).await;
        }
        false
    }
    let listener = TcpListener::bind((cluster.stores[0].ip, 0)).await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (server, to_lose) = (server.replace("http://", ""), Arc::<AtomicUsize>::default());
    let left = to_lose.clone();
    let loses = move |piece: &[u8]| {
        piece.windows(mark.len()).any(|it| it == mark)
            && (left.fetch_update(SeqCst, SeqCst, |it| it.checked_sub(1))).is_ok()
    };
    tokio::spawn(async move {
        loop {
            let (mut near, _) = listener.accept().await.unwrap();
            let (mut far, loses) = (TcpStream::connect(&server).await.unwrap(), loses.clone());
            [&near, &far].iter().for_each(|it| _ = it.set_nodelay(true));
            tokio::spawn(async move {
                let (near, far) = (near.split(), far.split());
                let is_lost = tokio::select! {
                    is_lost = copy(near.0, far.1, &loses) => is_lost,
                    is_lost = copy(far.0, near.1, &loses) => is_lost,
                };
                if is_lost {
                    pending::<()>().await;
                }
            });
        }
    });
    (url, to_lose)
}

fn needing_leader<T>(message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    (request.metadata_mut()).insert("hasleader", "true".parse().unwrap());
    request
}

#[tokio::test(flavor = "multi_thread")]
async fn a_renewal_goes_round_a_lost_connection() {
    let mut cluster = Cluster::start(1, 0).await;
    let id = cluster.stores[0].etcd().grant(600).await;
    let renewal = prost::Message::encode_to_vec(&LeaseKeepAliveRequest { id });
    let (url, to_lose) = firewall(&cluster, &cluster.stores[0].url, renewal).await;
    let middle = cluster.add_cache(&url, &[]).proxied_etcd_url.clone();
    cluster.add_cache(&middle, &[]);
    cluster.caches.iter().for_each(Node::start);
    cluster.ready().await;
    // These are more losses than a cache has connections for renewals.
    for cache in cluster.caches.iter().cycle().take(6) {
        to_lose.store(1, SeqCst);
        assert_eq!(cache.patient_etcd().renew(id).await, Some(600));
        assert_eq!(to_lose.load(SeqCst), 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_cannot_reach_the_leader_has_another_member_renew() {
    let cluster = Cluster::start(3, 0).await;
    let leader = cluster.leader().await;
    let follower = cluster.stores_except(leader)[0];
    let id = follower.etcd().grant(600).await;
    cluster.link(follower, leader, Link::Frozen);
    cluster.link(leader, follower, Link::Frozen);
    assert_eq!(follower.patient_etcd().renew(id).await, Some(600));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_without_proof_renews_for_a_client_that_needs_a_leader() {
    let mut cluster = Cluster::start(1, 0).await;
    let refuses_probes = Arc::new(AtomicBool::new(false));
    let refuses = refuses_probes.clone();
    start_cache_behind(&mut cluster, &[], move |request| {
        match request.uri().path().ends_with("/Probe") && refuses.load(SeqCst) {
            true => refuse(tonic::Status::unavailable("")),
            false => Continue(request),
        }
    })
    .await;
    cluster.ready().await;
    let etcd = cluster.caches[0].patient_etcd();
    let id = etcd.grant(600).await;
    refuses_probes.store(true, SeqCst);
    until("the cache to lack a leader", async || {
        let status = etcd
            .maintenance()
            .status(needing_leader(StatusRequest {}))
            .await;
        status.is_err_and(|it| Error::NoLeader.is(&it))
    })
    .await;
    let renew = async || {
        let renewal = needing_leader(stream::iter([LeaseKeepAliveRequest { id }]));
        let answers = etcd.lease().lease_keep_alive(renewal).await?;
        answers.into_inner().message().await
    };
    assert_eq!(renew().await.unwrap().unwrap().ttl, 600);
    cluster.stores[0].kill();
    assert!(Error::NoLeader.is(&renew().await.unwrap_err()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_renewal_costs_no_other_lease_of_its_stream() {
    let cluster = Cluster::builder().tls().caches(1).start().await;
    let admin = cluster.stores[0].etcd();
    let (plain, secret) = (admin.grant(600).await, admin.grant(600).await);
    let put = PutRequest {
        key: "/registry/secrets/default/a".into(),
        value: "{}".into(),
        lease: secret,
        ..PutRequest::default()
    };
    admin.kv().put(put).await.unwrap();
    let writer = cluster.credentials(&Subject::client("writer", &[Role::Writer]));
    for node in cluster.nodes() {
        let renewals = stream::iter([secret, plain].map(|id| LeaseKeepAliveRequest { id }));
        let mut client = Etcd::new(&writer, &node.etcd_url).lease();
        let answers = client
            .lease_keep_alive(renewals)
            .await
            .unwrap()
            .into_inner();
        let answers = answers.map(|it| it.map(|it| (it.id, it.ttl)).map_err(|it| it.code()));
        assert_eq!(
            answers.collect::<Vec<_>>().await,
            [
                Ok((secret, 0)),
                Ok((plain, 600)),
                Err(Code::PermissionDenied)
            ]
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_clients_renewals_on_many_streams_take_only_its_share() {
    let cluster = Cluster::start(1, 1).await;
    let id = cluster.stores[0].etcd().grant(600).await;
    for node in cluster.nodes() {
        let (noisy, before) = (node.patient_etcd(), node.peak_memory_bytes());
        let streams = join_all((0..200).map(async |_| {
            let burst = stream::iter([LeaseKeepAliveRequest { id }; 256]);
            let answers = noisy.lease().lease_keep_alive(burst).await;
            let mut answers = answers.unwrap().into_inner();
            assert_eq!(answers.message().await.unwrap().unwrap().ttl, 600);
            answers
        }));
        let _open = patiently("an answer on each stream", streams).await;
        assert_eq!(node.patient_etcd().renew(id).await, Some(600));
        let growth_mib = (node.peak_memory_bytes() - before) >> 20;
        assert!(growth_mib < 150, "{} grew by {growth_mib} MiB", node.name);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_leaves_a_frozen_member_although_the_next_one_is_sick() {
    let mut cluster = Cluster::start(1, 0).await;
    let [written_at, frozen] = [(); 2].map(|()| Arc::new(AtomicUsize::new(usize::MAX)));
    let mut urls = Vec::new();
    for nth in 0..3 {
        let (written_at, frozen) = (written_at.clone(), frozen.clone());
        let store = cluster.stores[0].patient_etcd().channel;
        let member = go_between(&cluster, move |request| {
            if request.uri().path().ends_with("/Put") {
                written_at.store(nth, SeqCst);
                return Continue(request);
            }
            let is_sick = frozen.load(SeqCst) == (nth + 2) % 3;
            match frozen.load(SeqCst) == nth {
                true => Break(pending().boxed()),
                false => {
                    crate::timelines::edit_probe(&store, request, move |it| it.is_sick = is_sick)
                }
            }
        });
        urls.push(member.await);
    }
    cluster.add_cache(&urls.join(","), &[]).start();
    cluster.ready().await;
    let cache = cluster.caches[0].etcd();
    cache.put("/a", "").await;
    frozen.store(written_at.load(SeqCst), SeqCst);
    until("a proof", async || {
        cache.try_get("/registry/a").await.is_ok()
    })
    .await;
    cache.put("/a", "").await;
    assert_ne!(written_at.load(SeqCst), frozen.load(SeqCst));
}

#[tokio::test(flavor = "multi_thread")]
async fn any_writer_renews_while_the_pages_of_a_comparison_block_their_connection() {
    let mut cluster = Cluster::builder().tls().caches(0).start().await;
    let store = cluster.stores[0].etcd();
    store.put_pod("in-every-page", "n1").await;
    // More events than a cache replays before it asks for the pages.
    for nth in 0..70 {
        store.put(&format!("/registry/later/{nth}"), "").await;
    }
    let as_etcd = go_between(&cluster, |request| {
        match request.uri().path().starts_with("/tidemark.") {
            true => refuse(tonic::Status::unimplemented("")),
            false => Continue(request),
        }
    });
    let (url, to_lose) = firewall(&cluster, &as_etcd.await, b"in-every-page".into()).await;
    let kinds = cluster.path().join("kinds.toml");
    let declared = "[[collection]]\nplural = 'pods'\n[[collection]]\nplural = 'configmaps'\nwriters = ['scheduler']\n";
    std::fs::write(&kinds, declared).unwrap();
    cluster
        .add_cache(&url, &["--collections", kinds.to_str().unwrap()])
        .start();
    cluster.ready().await;
    let cache = &cluster.caches[0];
    until("the copy", async || {
        cache.etcd().try_get("/registry/a").await.is_ok()
    })
    .await;
    to_lose.store(usize::MAX, SeqCst);
    cluster.stores[0].restart().await;
    until("a page", async || to_lose.load(SeqCst) < usize::MAX).await;
    assert!(cache.log().contains("comparing"));
    for name in ["scheduler", "other"] {
        // It would end before the cache gives that connection up.
        let id = cluster.stores[0].etcd().grant(4).await;
        let writer = cluster.credentials(&Subject::client(name, &[Role::Writer]));
        let ttl = Etcd::new(&writer, &cache.etcd_url).renew(id).await;
        assert_eq!(ttl, Some(4), "{name}");
    }
}

/// In front of etcd, a cache behind this one asks for those keys before each renewal.
#[tokio::test(flavor = "multi_thread")]
async fn a_clients_large_reads_do_not_hold_up_the_list_of_a_leases_keys() {
    const SHARE: usize = 16;
    let mut cluster = Cluster::start(1, 0).await;
    let held = Arc::new(AtomicUsize::new(0));
    let holds = held.clone();
    start_cache_behind(&mut cluster, &[], move |request| {
        let is_forwarded = request.headers().contains_key("tidemark-client");
        if !(is_forwarded && request.uri().path().ends_with("/Range")) {
            return Continue(request);
        }
        holds.fetch_add(1, SeqCst);
        Break(pending().boxed())
    })
    .await;
    cluster.ready().await;
    let etcd = cluster.caches[0].patient_etcd();
    let id = etcd.grant(600).await;
    for mut client in vec![etcd.kv(); SHARE] {
        tokio::spawn(async move { client.range(super::range_of("/outside/")).await });
    }
    until("the reads", async || held.load(SeqCst) == SHARE).await;
    let request = LeaseTimeToLiveRequest { id, keys: true };
    etcd.lease().lease_time_to_live(request).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn one_stream_gets_many_renewals_to_a_store_that_answers_late() {
    const LEASES: i64 = 400;
    let mut cluster = Cluster::start(1, 0).await;
    let late = LeaseKeepAliveRequest {
        id: 0x1234_5678_9abc,
    };
    let mark = prost::Message::encode_to_vec(&late);
    let (store, seen) = (
        cluster.stores[0].patient_etcd().channel,
        Arc::new(AtomicBool::new(false)),
    );
    let (last, noted) = (
        prost::Message::encode_to_vec(&LeaseKeepAliveRequest { id: LEASES }),
        seen.clone(),
    );
    // The first renewal is answered only once the last has come.
    start_cache_behind(&mut cluster, &[], move |request| {
        if !request.uri().path().ends_with("/LeaseKeepAlive") {
            return Continue(request);
        }
        let (store, seen, mark, last) = (store.clone(), noted.clone(), mark.clone(), last.clone());
        let answer = async move {
            let (head, body) = request.into_parts();
            let bytes = body
                .into_data_stream()
                .next()
                .await
                .and_then(Result::ok)
                .unwrap_or_default();
            seen.fetch_or(bytes.ends_with(&last), SeqCst);
            while bytes.ends_with(&mark) && !seen.load(SeqCst) {
                tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            }
            let body = tonic::body::Body::new(Full::new(bytes));
            store
                .oneshot(http::Request::from_parts(head, body))
                .await
                .unwrap()
        };
        Break(answer.boxed())
    })
    .await;
    cluster.ready().await;
    let others = (1..=LEASES).map(|id| LeaseKeepAliveRequest { id });
    let renewals = stream::iter([late].into_iter().chain(others));
    let answers = cluster.caches[0]
        .patient_etcd()
        .lease()
        .lease_keep_alive(renewals)
        .await;
    let first = answers.unwrap().into_inner().message().await;
    assert_eq!(first.unwrap().unwrap().id, late.id);
}
