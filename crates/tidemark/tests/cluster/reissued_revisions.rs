//! An etcd that is restored without a higher revision uses revisions for the second time.

use http_body_util::{BodyExt, Empty};
use hyper_util::rt::TokioIo;
use serde_json::Value;
use tidemark_proto::etcdserverpb::RangeRequest;

use crate::harness::*;

const PODS: &str = "/api/v1/pods";

#[tokio::test(flavor = "multi_thread")]
async fn such_a_revision_is_served_only_to_a_client_that_is_known_to_have_it_from_the_new_history()
{
    let cluster = start_as_if_on_etcd(&[]).await;
    let (member, cache) = (&cluster.stores[0], &cluster.caches[0]);
    let lists = async |name: &str| {
        until("the cache to follow", async || {
            cache.http().get(PODS).await.text().contains(name)
        })
        .await;
    };
    member.etcd().put_pod("kept", "n1").await;
    member.stop().await;
    let backup = member.copy_disk();
    member.start();
    member.ready().await;
    let mut held = 0;
    for nth in 0..20 {
        let revision = member.etcd().put_pod(&format!("lost{nth}"), "n1").await;
        held = if nth == 10 { revision } else { held };
    }
    lists("lost19").await;
    member.stop().await;
    member.restore_disk(&backup);
    member.start();
    member.ready().await;
    let store = member.etcd();
    store.put_pod("first", "n1").await;
    lists("first").await;
    let returning = cache.patient_client(&cache.etcd_url);
    returning.grant(60).await;
    while store.put_pod("new", "n1").await < held + 2 {}
    lists("new").await;

    let watch = |revision| format!("{PODS}?watch=true&resourceVersion={revision}");
    let refusal = cache.http().watch(&watch(held)).await.next().await;
    assert_eq!(refusal["object"]["code"], 410, "{refusal}");
    returning.list("/registry/").await;
    // The cache took up the new history at its floor, which the old one had too.
    let first = cache.metric("tidemark_cache_window_floor").await as i64;
    for (client, after) in [
        (cache.patient_client(&cache.etcd_url), first),
        (returning.clone(), held),
    ] {
        let mut old = client.watch("/registry/", after + 1).await;
        assert!(
            old.next().await.compact_revision > after,
            "{after} of {first} to {held}"
        );
    }

    let page = |key: &str, revision| RangeRequest {
        key: key.to_owned().into(),
        revision,
        ..Default::default()
    };
    for key in [&*pod_key("new"), "/other/a"] {
        let refusal = returning.try_range(page(key, held)).await.unwrap_err();
        assert!(refusal.message().contains("compacted"), "{refusal}");
        let first = returning.try_range(page(key, 0)).await.unwrap();
        let second = page(key, first.header.unwrap().revision);
        assert_eq!(returning.try_range(second).await.unwrap().kvs, first.kvs);
    }

    let socket = tokio::net::TcpStream::connect(cache.url.trim_start_matches("http://"));
    let handshake = hyper::client::conn::http1::handshake(TokioIo::new(socket.await.unwrap()));
    let (mut sender, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    let mut get = async |path: &str| {
        let request = http::Request::get(path).header("host", "cache");
        sender.ready().await.unwrap();
        let response = sender.send_request(request.body(Empty::<&[u8]>::new()).unwrap());
        response.await.unwrap().into_body()
    };
    let list = get(PODS).await.collect().await.unwrap().to_bytes();
    let listed = revision_of(&serde_json::from_slice::<Value>(&list).unwrap());
    let mut informer = Events::from(get(&watch(listed)).await);
    let (_, read) = returning.list("/registry/").await;
    let mut new = returning.watch("/registry/", read + 1).await;
    store.put_pod("last", "n1").await;
    assert_eq!(name_of(&informer.next().await["object"]), "last");
    assert_eq!(new.events(1).await.len(), 1);
}

/// Restores the store under a cache with a short window, and writes until a revision of the lost
/// history has left that window again. Returns the revision, and a page's token from then.
async fn restore_and_pass() -> (Cluster, i64, String) {
    let cluster = start_as_if_on_etcd(&["--window-age=1s"]).await;
    let (member, cache) = (&cluster.stores[0], &cluster.caches[0]);
    for name in ["a", "b"] {
        member.etcd().put_pod(name, "n1").await;
    }
    cache.http().names(PODS).await;
    member.stop().await;
    let backup = member.copy_disk();
    member.start();
    member.ready().await;
    let (store, mut page) = (member.etcd(), Value::Null);
    for nth in 0..100 {
        store.put_eventually(&pod_key("lost"), "{}").await;
        if nth == 10 || nth == 99 {
            let listed = eventually("a page", async || {
                Some(cache.http().get(&format!("{PODS}?limit=1")).await)
                    .filter(|it| it.status == 200)
            });
            let listed = listed.await.json();
            page = if nth == 10 { listed } else { page };
        }
    }
    member.stop().await;
    member.restore_disk(&backup);
    member.start();
    member.ready().await;
    until("the restore", async || {
        let list = cache.http().get(PODS).await;
        list.status == 200 && !list.text().contains("lost")
    })
    .await;
    let held = revision_of(&page);
    while member.etcd().put_pod("new", "n1").await < held + 3 {}
    until("the window to move on", async || {
        cache.metric("tidemark_cache_window_floor").await > held as f64
    })
    .await;
    let token = page["metadata"]["continue"].as_str().unwrap().to_owned();
    (cluster, held, token)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_at_such_a_revision_is_not_passed_on() {
    let (cluster, held, _) = restore_and_pass().await;
    let request = RangeRequest {
        key: pod_key("new").into(),
        revision: held,
        ..Default::default()
    };
    let refusal = cluster.caches[0]
        .etcd()
        .try_range(request)
        .await
        .unwrap_err();
    assert!(refusal.message().contains("compacted"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn behind_another_cache_it_is_still_the_clients_own_connection_that_counts() {
    let (mut cluster, _, _) = restore_and_pass().await;
    let upstream = cluster.caches[0].etcd_url.clone();
    let chained = cluster.add_cache(&upstream, &["--prefix=/other/", "--allow-empty-prefix"]);
    chained.start();
    chained.ready().await;
    let [reader, stranger] = [(); 2].map(|()| chained.patient_client(&chained.etcd_url));
    let (first, revision) = reader.list("/registry/pods/").await;
    let page = RangeRequest {
        key: "/registry/pods/".into(),
        range_end: prefix_end("/registry/pods/"),
        revision,
        ..Default::default()
    };
    assert_eq!(reader.try_range(page.clone()).await.unwrap().kvs, first);
    let refusal = stranger.try_range(page).await.unwrap_err();
    assert!(refusal.message().contains("compacted"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watch_of_other_keys_is_passed_on_only_from_the_new_history() {
    let (cluster, held, _) = restore_and_pass().await;
    let cache = cluster.caches[0].etcd();
    for start in [held - 12, held] {
        let response = cache.watch("/other/", start).await.next().await;
        assert!(response.compact_revision > start, "{response:?}");
    }
    let (_, read) = cache.list("/other/").await;
    let mut watch = cache.watch("/other/", read + 1).await;
    cache.put("/other/a", "").await;
    assert_eq!(watch.events(1).await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_token_in_the_refusal_of_an_old_one_works_on_that_connection() {
    let (cluster, _, token) = restore_and_pass().await;
    let socket =
        tokio::net::TcpStream::connect(cluster.caches[0].url.trim_start_matches("http://"));
    let handshake = hyper::client::conn::http1::handshake(TokioIo::new(socket.await.unwrap()));
    let (mut sender, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    let mut page = async |token: &str| {
        let request =
            http::Request::get(format!("{PODS}?continue={token}")).header("host", "cache");
        sender.ready().await.unwrap();
        let response = sender.send_request(request.body(Empty::<&[u8]>::new()).unwrap());
        let body = response.await.unwrap().collect().await.unwrap().to_bytes();
        serde_json::from_slice::<Value>(&body).unwrap()
    };
    let refusal = page(&token).await;
    assert_eq!(refusal["code"], 410);
    let rest = page(refusal["metadata"]["continue"].as_str().unwrap()).await;
    assert_eq!(rest["items"][0]["metadata"]["name"], "b", "{rest}");
}
