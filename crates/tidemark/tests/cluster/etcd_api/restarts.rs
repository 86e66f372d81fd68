//! What clients see, or do not see, while members restart or are cut off.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use futures::future::join_all;
use tidemark_proto::etcdserverpb::PutRequest;

use super::{revisions, watch_of};
use crate::harness::{Cluster, Etcd, Link, Node, until};

/// Writes `key` until told to stop, and checks that each write was applied exactly once. As etcd's
/// client does, it sends a write again only if it could not connect.
async fn write_until(stop: &AtomicBool, etcd: Etcd, key: String) {
    let mut acknowledged = 0;
    while !stop.load(SeqCst) {
        match etcd.try_put(&key, "value").await {
            Ok(_) => acknowledged += 1,
            Err(failure) if tidemark_etcd::never_arrived(&failure) => {
                tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            }
            Err(failure) => panic!("the write of {key} failed: {failure:?}"),
        }
    }
    assert_eq!(etcd.list(&key).await.0[0].version, acknowledged);
}

async fn restart_each_store_under_writes(cluster: &Cluster, written_to: &[Node]) {
    let stop = AtomicBool::new(false);
    let writers = written_to.iter().flat_map(|node| {
        let key = move |writer| format!("/registry/{}/{writer}", node.name);
        let stop = &stop;
        (0..4).map(move |writer| write_until(stop, node.etcd(), key(writer)))
    });
    let restarts = async {
        for store in &cluster.stores {
            store.stop().await;
            store.start();
            cluster.ready().await;
        }
        stop.store(true, SeqCst);
    };
    tokio::join!(join_all(writers), restarts);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_fails_no_write_to_a_member() {
    let cluster = Cluster::builder().stores(3).caches(0).tls().start().await;
    restart_each_store_under_writes(&cluster, &cluster.stores).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_fails_no_write_through_a_cache() {
    let cluster = Cluster::start(3, 2).await;
    restart_each_store_under_writes(&cluster, &cluster.caches).await;
}

/// The others take the write only once it names their history.
#[tokio::test(flavor = "multi_thread")]
async fn a_write_waits_for_a_member_that_has_yet_to_learn_its_history() {
    let cluster = Cluster::start(3, 0).await;
    let member = &cluster.stores[0];
    member.kill();
    member.wipe();
    cluster.isolate(member, Link::Cut);
    member.start();
    until("it to listen", async || {
        member.http().try_get("/livez").await.is_ok()
    })
    .await;
    let client = member.patient_etcd();
    let heal = async {
        let passed_on = r#"tidemark_etcd_passed_on_total{method="Put"}"#;
        until("the write", async || member.metric(passed_on).await > 0.0).await;
        cluster.heal();
    };
    tokio::join!(client.put("/early", ""), heal);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_waits_for_a_store_that_is_starting() {
    let cluster = Cluster::start(3, 1).await;
    cluster.stores.iter().for_each(Node::kill);
    let first = &cluster.stores[0];
    first.start();
    until("the member to listen", async || {
        first.http().try_get("/livez").await.is_ok()
    })
    .await;
    let (direct, cached) = (first.etcd(), cluster.caches[0].etcd());
    let start_the_others = async {
        for node in [first, &cluster.caches[0]] {
            let waiting = "tidemark_etcd_requests_total{method=\"Put\"}";
            until("the write to arrive", async || {
                node.metric(waiting).await > 0.0
            })
            .await;
        }
        cluster.stores[1..].iter().for_each(Node::start);
    };
    tokio::join!(
        direct.put("/a", "1"),
        cached.put("/b", "1"),
        start_the_others
    );
    let (written, _) = direct.list("/").await;
    assert_eq!(
        written.iter().map(|kv| kv.version).collect::<Vec<_>>(),
        [1, 1]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_passed_on_watch_neither_starts_in_the_past_nor_stays_on_a_cut_off_member() {
    let cluster = Cluster::start(3, 1).await;
    let cache = &cluster.caches[0];
    let mut stream = cache.etcd().watch("/other/first", 0).await;
    // The cache's feed has no event to send, so the member that sends this one holds the watch.
    cache.etcd().put("/other/first", "").await;
    stream.events(1).await;
    let events = "tidemark_etcd_watch_events_total";
    let sent = join_all(cluster.stores.iter().map(|store| store.metric(events))).await;
    let cut_off = &cluster.stores[sent.iter().position(|&events| events > 0.0).unwrap()];
    cluster.separate(cut_off, &cluster.stores, Link::Cut);

    let healthy = cluster.stores_except(cut_off)[0].etcd();
    let before = healthy.put_eventually("/other/second", "before").await;
    stream.create(watch_of("/other/second", 0));
    // The stream may end before the watch is created, but it must end.
    while let Ok(response) = stream.try_next().await {
        let response = response.unwrap();
        assert!(
            response.created && response.header.unwrap().revision >= before,
            "{response:?}"
        );
    }
    let after = healthy.put("/other/second", "after").await;
    let mut resumed = cache.etcd().watch("/other/second", before + 1).await;
    assert_eq!(revisions(&resumed.events(1).await), [after]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_at_a_member_without_a_leader_waits_for_one_or_is_referred() {
    let cluster = Cluster::start(3, 0).await;
    let (survivor, others) = cluster.stores.split_first().unwrap();
    others.iter().for_each(Node::kill);
    let etcd = survivor.patient_etcd();
    let put = || PutRequest {
        key: "/key".into(),
        ..Default::default()
    };
    until("a referral of etcd's Go client", async || {
        let mut request = tonic::Request::new(put());
        (request.metadata_mut()).insert("client-api-version", "3.6".parse().unwrap());
        let refusal = etcd.kv().put(request).await.unwrap_err();
        tidemark_net::is_referral(&refusal)
    })
    .await;

    let puts = async || (survivor.metric("tidemark_etcd_requests_total{method=\"Put\"}")).await;
    let before = puts().await;
    let restarting = async {
        until("the write to arrive", async || puts().await > before).await;
        others.iter().for_each(Node::start);
    };
    let mut kv = etcd.kv();
    let (written, ()) = tokio::join!(kv.put(put()), restarting);
    written.unwrap();
}
