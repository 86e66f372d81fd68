//! Two members of etcd lose a write that the third has never had, and the third keeps running. Here all
//! three are servers in front of one store, which goes back to an older disk.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use futures::future::ready;
use futures::{FutureExt, StreamExt};
use http_body_util::{BodyExt, BodyStream, StreamBody};
use prost::Message;
use tidemark_proto::etcdserverpb::{RangeRequest, WatchResponse};
use tokio::sync::Notify;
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
    refuses_feeds: Arc<AtomicBool>,
    /// Ends the feeds that are open.
    feeds_end: Arc<Notify>,
    /// While this is set, a request for a page of the copy is never answered.
    holds_pages: Arc<AtomicBool>,
    pages_asked_for: Arc<AtomicUsize>,
    feeds_asked_for: Arc<AtomicUsize>,
    /// So many of its first feeds send nothing more.
    silent_feeds: Arc<AtomicUsize>,
    /// How long each linearizable read takes.
    read_delay: Duration,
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
        let is_page = range.key.starts_with(b"/registry/")
            && range.limit > 1
            && !range.keys_only
            && range.revision == 0;
        self.pages_asked_for.fetch_add(is_page.into(), SeqCst);
        let is_held = is_page && self.holds_pages.load(SeqCst);
        if is_held || (!range.serializable && self.lags.load(SeqCst)) {
            std::future::pending::<()>().await;
        }
        if !range.serializable && !self.read_delay.is_zero() {
            tokio::time::sleep(self.read_delay).await;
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
        let earlier_feeds = (self.feeds_asked_for).fetch_add((!is_sentinel).into(), SeqCst);
        if is_sentinel && self.keeps_running {
            return answer_with(WatchResponse::default()).map(|body| {
                let message = BodyStream::new(body).take(1);
                let requests = frames.filter_map(|_| async { None });
                Body::new(StreamBody::new(message.chain(requests)))
            });
        } else if !is_sentinel && self.refuses_feeds.load(SeqCst) {
            return Status::unavailable("").into_http();
        }
        let frames = futures::stream::iter(first).chain(frames);
        let body = Body::new(StreamBody::new(frames));
        let answer = store.channel.oneshot(http::Request::from_parts(head, body));
        let answer = (answer.await).unwrap_or_else(|_| Status::unavailable("").into_http());
        let end = async move {
            match is_sentinel {
                true => std::future::pending().await,
                false => self.feeds_end.notified().await,
            }
        };
        let is_heard = move || is_sentinel || earlier_feeds >= self.silent_feeds.load(SeqCst);
        answer.map(|body| {
            let frames = BodyStream::new(body).filter(move |_| ready(is_heard()));
            Body::new(StreamBody::new(frames.take_until(end)))
        })
    }
}

async fn start_cache(cluster: &mut Cluster, members: &[&Member]) {
    let mut urls = Vec::new();
    for member in members {
        urls.push(member.start(cluster).await);
    }
    let arguments = ["--log-level", "info,tidemark_mirror=debug"];
    cluster.add_cache(&urls.join(","), &arguments).start();
}

async fn put(disk: &Node, name: &str) -> i64 {
    let value = pod(name, "n1").to_string();
    disk.etcd().put_eventually(&pod_key(name), &value).await
}

async fn back_up(disk: &Node) -> tempfile::TempDir {
    disk.stop().await;
    let backup = disk.copy_disk();
    disk.start();
    disk.ready().await;
    backup
}

/// Starts the store from `backup`, which reaches the same term again, and writes until it is past `last`.
async fn roll_back(disk: &Node, backup: &tempfile::TempDir, last: i64) {
    disk.stop().await;
    disk.restore_disk(backup);
    disk.start();
    disk.ready().await;
    while put(disk, "new").await < last + 10 {}
}

async fn assert_lost_is_not_listed(cache: &Node) {
    let list = eventually("a list", async || {
        Some(cache.http().get(PODS).await).filter(|it| it.status == 200)
    });
    let list = list.await.text();
    assert!(!list.contains("lost"), "{list}");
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
    let backup = back_up(disk).await;
    let is_copied = lost_write == LostWrite::CameWithTheCopy;
    if is_copied {
        put(disk, "lost").await;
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
        put(disk, "lost").await;
    }
    let last = store.put_eventually("/other", "").await;
    assert_eq!(cache.http().names(PODS).await, ["kept", "lost"]);

    cache.pause();
    roll_back(disk, &backup, last).await;
    if !is_copied {
        store.compact(last).await;
    }
    third.lags.store(false, SeqCst);
    cache.resume();
    assert_lost_is_not_listed(cache).await;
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
        refuses_feeds: Arc::new(true.into()),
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

/// etcd serves a watch that has fallen behind in bursts, and a new one would be further behind.
#[tokio::test(flavor = "multi_thread")]
async fn the_feed_stays_for_a_while_with_a_member_whose_watch_is_silent_but_whose_reads_are_current()
 {
    let mut cluster = Cluster::start(1, 0).await;
    // The member has twice as long as a probe takes to show that it is current, so this leaves it slack.
    let member = Member {
        read_delay: Duration::from_millis(150),
        ..Member::default()
    };
    start_cache(&mut cluster, &[&member]).await;
    cluster.ready().await;
    let (disk, cache) = (&cluster.stores[0], &cluster.caches[0]);
    // By the second of these, the watch that began with the copy has been replaced.
    for name in ["first", "second"] {
        cache.reached(put(disk, name).await).await;
    }

    let (feeds, began) = (member.feeds_asked_for.load(SeqCst), Instant::now());
    member.silent_feeds.store(feeds, SeqCst);
    put(disk, "withheld").await;
    let list = eventually("a list", async || {
        Some(cache.http().get(PODS).await).filter(|it| it.status == 200)
    });
    assert!(list.await.text().contains("withheld"));
    // Any other member is left after 0.3 s. A busy machine only makes this longer.
    let stayed = began.elapsed();
    assert!(stayed > Duration::from_secs(2), "{stayed:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_with_a_write_that_was_lost_before_the_feed_had_it_is_never_served() {
    let mut cluster = Cluster::start(1, 0).await;
    put(&cluster.stores[0], "kept").await;
    let backup = back_up(&cluster.stores[0]).await;
    let member = Member::lagging(false);
    member.holds_pages.store(true, SeqCst);
    member.refuses_feeds.store(true, SeqCst);
    start_cache(&mut cluster, &[&member]).await;
    let (disk, cache) = (&cluster.stores[0], &cluster.caches[0]);
    until("a page", async || member.pages_asked_for.load(SeqCst) > 0).await;
    let last = put(disk, "lost").await;
    member.holds_pages.store(false, SeqCst);
    until("the last page", async || {
        cache.log().contains("the copy has all its keys")
    })
    .await;

    cache.pause();
    roll_back(disk, &backup, last).await;
    // The survivor would have moved the term on.
    back_up(disk).await;
    member.refuses_feeds.store(false, SeqCst);
    cache.resume();
    assert_lost_is_not_listed(cache).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_during_a_restarted_caches_copy_is_compared_with_its_witness() {
    let mut cluster = Cluster::start(1, 0).await;
    put(&cluster.stores[0], "kept").await;
    let member = Member::default();
    start_cache(&mut cluster, &[&member]).await;
    cluster.ready().await;
    let (disk, cache) = (&cluster.stores[0], &cluster.caches[0]);
    let backup = back_up(disk).await;
    let last = put(disk, "lost").await;
    cache.reached(last).await;
    cache.stop().await;
    member.holds_pages.store(true, SeqCst);
    let pages_before = member.pages_asked_for.load(SeqCst);
    cache.start();
    until("a page", async || {
        member.pages_asked_for.load(SeqCst) > pages_before
    })
    .await;

    cache.pause();
    roll_back(disk, &backup, last).await;
    member.holds_pages.store(false, SeqCst);
    cache.resume();
    let is_refusing = async || cache.metric("tidemark_cache_revisions_refused").await == 1.0;
    until("the verdict", is_refusing).await;
}

async fn await_note_after(disk: &Node, revision: i64) {
    let request = || RangeRequest {
        key: tidemark_kube::own_keys::RESTORE_NOTE.into(),
        ..RangeRequest::default()
    };
    until("a new note", async || {
        let notes = disk.etcd().try_range(request()).await.unwrap().kvs;
        notes.iter().any(|it| it.mod_revision > revision)
    })
    .await;
}

/// Has a write come with a second copy. Returns a disk from before that, and the last revision.
async fn copy_again_and_await_note(arguments: &[&str]) -> (Cluster, tempfile::TempDir, i64) {
    let mut cluster = Cluster::start(1, 0).await;
    put(&cluster.stores[0], "kept").await;
    let member = Member::default();
    let url = member.start(&cluster).await;
    cluster.add_cache(&url, arguments).start();
    cluster.ready().await;
    let (disk, cache) = (&cluster.stores[0], &cluster.caches[0]);
    member.refuses_feeds.store(true, SeqCst);
    let feeds_before = member.feeds_asked_for.load(SeqCst);
    until("the feed's end", async || {
        member.feeds_end.notify_waiters();
        member.feeds_asked_for.load(SeqCst) > feeds_before
    })
    .await;
    // A restart would have the cache write its note anyway.
    disk.pause();
    let backup = disk.copy_disk();
    disk.resume();
    let lost = put(disk, "lost").await;
    disk.etcd().put_eventually("/other", "").await;
    let last = disk.etcd().put_eventually("/other", "").await;
    disk.etcd().compact(last).await;
    member.refuses_feeds.store(false, SeqCst);
    await_note_after(disk, lost).await;
    cache.reached(last).await;
    assert_eq!(cache.metric("tidemark_cache_refills_total").await, 2.0);
    (cluster, backup, last)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_witness_covers_a_write_that_came_with_a_second_copy() {
    let (cluster, backup, last) = copy_again_and_await_note(&[]).await;
    let (disk, cache) = (&cluster.stores[0], &cluster.caches[0]);
    cache.stop().await;
    roll_back(disk, &backup, last).await;
    cache.start();
    cache.listening().await;
    let is_refusing = async || cache.metric("tidemark_cache_revisions_refused").await == 1.0;
    until("the verdict", is_refusing).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_with_no_file_covers_a_second_copy_by_a_new_note_too() {
    copy_again_and_await_note(&["--stateless"]).await;
}
