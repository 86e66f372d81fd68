//! An etcd that is restored without a higher revision uses revisions for the second time.

use http_body_util::{BodyExt, Empty};
use hyper_util::rt::TokioIo;
use serde_json::Value;

use crate::harness::*;

const PODS: &str = "/api/v1/pods";

#[tokio::test(flavor = "multi_thread")]
async fn such_a_revision_is_resumed_only_by_a_client_that_is_known_to_have_it_from_the_new_history()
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
    while store.put_pod("new", "n1").await < held + 2 {}
    lists("new").await;

    let watch = |revision| format!("{PODS}?watch=true&resourceVersion={revision}");
    let refusal = cache.http().watch(&watch(held)).await.next().await;
    assert_eq!(refusal["object"]["code"], 410, "{refusal}");
    let returning = cache.patient_client(&cache.etcd_url);
    returning.list("/registry/").await;
    let mut old = returning.watch("/registry/", held + 1).await;
    assert!(old.next().await.compact_revision > held);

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
    let mut new = returning.watch("/registry/", listed + 1).await;
    store.put_pod("last", "n1").await;
    assert_eq!(name_of(&informer.next().await["object"]), "last");
    assert_eq!(new.events(1).await.len(), 1);
}
