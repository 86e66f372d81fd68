//! Two members of etcd lose a write that the third has never had, and the third keeps running. Here all
//! three are servers in front of one store, which goes back to an older disk.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use futures::{FutureExt, StreamExt};
use http_body_util::{BodyExt, BodyStream, StreamBody};
use prost::Message;
use tidemark_proto::etcdserverpb::{RangeRequest, WatchResponse};
use tonic::Status;
use tonic::body::Body;
use tower::ServiceExt;

use crate::harness::*;

const PODS: &str = "/api/v1/pods";

#[derive(Clone, Default)]
struct Member {
    /// Its sentinels outlast the store's restarts.
    keeps_running: bool,
    /// While this is set, it answers no linearizable read.
    lags: Arc<AtomicBool>,
    /// Servers with the same id have only one vote.
    hides_id: bool,
    refuses_feeds: bool,
    feeds_asked_for: Arc<AtomicUsize>,
}

impl Member {
    fn lagging(lags: bool) -> Self {
        Self {
            keeps_running: true,
            lags: Arc::new(lags.into()),
            ..Self::default()
        }
    }

    async fn start(&self, cluster: &Cluster) -> String {
        let (member, store) = (self.clone(), cluster.stores[0].etcd());
        go_between(cluster, move |request| {
            let (member, store) = (member.clone(), store.clone());
            match request.uri().path() {
                path if path.starts_with("/tidemark.") => refuse(Status::unimplemented("")),
                "/etcdserverpb.Cluster/MemberList" => refuse(Status::unimplemented("")),
                "/etcdserverpb.KV/Range" => Break(member.read(store, request).boxed()),
                "/etcdserverpb.Watch/Watch" => Break(member.watch(store, request).boxed()),
                _ => Continue(request),
            }
        })
        .await
    }

    async fn read(self, store: Etcd, request: http::Request<Body>) -> http::Response<Body> {
        let Ok(framed) = request.collect().await.map(|it| it.to_bytes()) else {
            return Status::cancelled("").into_http();
        };
        let range = RangeRequest::decode(framed.get(5..).unwrap_or_default()).unwrap();
        if !range.serializable && self.lags.load(SeqCst) {
            std::future::pending::<()>().await;
        }
        match store.try_range(range).await {
            Ok(mut answer) => {
                let header = answer.header.as_mut().filter(|_| self.hides_id);
                header.into_iter().for_each(|it| it.member_id = 0);
                answer_with(answer)
            }
            Err(refusal) => refusal.into_http(),
        }
    }

    async fn watch(self, store: Etcd, request: http::Request<Body>) -> http::Response<Body> {
        let (head, body) = request.into_parts();
        let mut frames = BodyStream::new(body);
        let first = frames.next().await;
        let bytes = (first.iter().flatten()).find_map(|frame| frame.data_ref());
        let is_sentinel =
            bytes.is_some_and(|it| String::from_utf8_lossy(it).contains("tidemark-probe"));
        self.feeds_asked_for
            .fetch_add((!is_sentinel).into(), SeqCst);
        if is_sentinel && self.keeps_running {
            return answer_with(WatchResponse::default()).map(|body| {
                let message = BodyStream::new(body).take(1);
                let requests = frames.filter_map(|_| async { None });
                Body::new(StreamBody::new(message.chain(requests)))
            });
        } else if !is_sentinel && self.refuses_feeds {
            return Status::unavailable("").into_http();
        }
        let frames = futures::stream::iter(first).chain(frames);
        let body = Body::new(StreamBody::new(frames));
        let answer = store.channel.oneshot(http::Request::from_parts(head, body));
        (answer.await).unwrap_or_else(|_| Status::unavailable("").into_http())
    }
}

async fn start_cache(cluster: &mut Cluster, members: &[&Member]) {
    let mut urls = Vec::new();
    for member in members {
        urls.push(member.start(cluster).await);
    }
    cluster.add_cache(&urls.join(","), &[]).start();
}

/// Why the cache's latest events cannot show the loss.
#[derive(PartialEq)]
enum LostWrite {
    IsCompacted,
    CameWithTheCopy,
}

async fn assert_noticed(lost_write: LostWrite) {
    let mut cluster = Cluster::start(1, 0).await;
    let (disk, store) = (&cluster.stores[0], cluster.stores[0].etcd());
    store.put_pod("kept", "n1").await;
    disk.stop().await;
    let backup = disk.copy_disk();
    disk.start();
    disk.ready().await;
    let put = async |name: &str| {
        let value = pod(name, "n1").to_string();
        store.put_eventually(&pod_key(name), &value).await
    };
    let is_copied = lost_write == LostWrite::CameWithTheCopy;
    if is_copied {
        put("lost").await;
    }
    let (first, third) = (Member::default(), Member::lagging(is_copied));
    let second = Member {
        hides_id: true,
        ..Member::default()
    };
    start_cache(&mut cluster, &[&first, &second, &third]).await;
    cluster.ready().await;
    let (disk, cache) = (&cluster.stores[0], &cluster.caches[0]);
    if !is_copied {
        third.lags.store(true, SeqCst);
        put("lost").await;
    }
    let last = store.put_eventually("/other", "").await;
    assert_eq!(cache.http().names(PODS).await, ["kept", "lost"]);

    cache.pause();
    disk.stop().await;
    disk.restore_disk(&backup);
    // The older disk reaches the same term again.
    disk.start();
    disk.ready().await;
    while put("new").await < last + 10 {}
    if !is_copied {
        store.compact(last).await;
    }
    third.lags.store(false, SeqCst);
    cache.resume();

    let list = eventually("a list", async || {
        Some(cache.http().get(PODS).await).filter(|it| it.status == 200)
    });
    let list = list.await.text();
    assert!(!list.contains("lost"), "{list}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lagging_member_hides_no_loss_whose_events_are_compacted() {
    assert_noticed(LostWrite::IsCompacted).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lagging_member_hides_no_loss_of_a_write_that_came_with_the_copy() {
    assert_noticed(LostWrite::CameWithTheCopy).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_feed_never_opens_at_a_member_that_may_lack_what_the_cache_holds() {
    let mut cluster = Cluster::start(1, 0).await;
    cluster.stores[0].etcd().put_pod("kept", "n1").await;
    let [sound, lagging] = [(); 2].map(|()| Member {
        refuses_feeds: true,
        ..Member::default()
    });
    start_cache(&mut cluster, &[&sound, &lagging]).await;
    let asked = |member: &Member| member.feeds_asked_for.load(SeqCst);
    until("a feed", async || asked(&lagging) > 0).await;
    lagging.lags.store(true, SeqCst);
    // One may have been on its way.
    let moves = async |count| {
        let wanted = asked(&sound) + count;
        until("more moves", async || asked(&sound) >= wanted).await;
        asked(&lagging)
    };
    assert_eq!(moves(1).await, moves(2).await);
}
