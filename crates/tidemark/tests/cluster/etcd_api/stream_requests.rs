//! Requests on a watch stream that must not be taken at their word.

use std::fs;

use tidemark_net::pki::Authority;
use tonic::Code;

use super::watch_of;
use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_watch_from_far_beyond_the_store_is_cancelled_and_one_from_just_beyond_it_waits() {
    let cluster = Cluster::start(1, 1).await;
    let store = cluster.stores[0].etcd();
    for node in cluster.nodes() {
        let (etcd, head) = (node.etcd(), store.put(&pod_key("a"), "{}").await);
        let mut near = etcd.watch("/registry/", head + 2).await;
        let mut far = etcd.watch("/registry/", head + 2_000_000).await;
        let ending = far.next().await;
        assert!(ending.canceled && ending.compact_revision == head + 1);
        store.put(&pod_key("a"), "{}").await;
        store.put(&pod_key("a"), "{}").await;
        assert_eq!(super::revisions(&near.events(1).await), [head + 2]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_whose_authority_is_removed_keeps_its_watches_and_starts_no_more() {
    let cluster = Cluster::builder().caches(0).tls().start().await;
    let (store, bundle) = (&cluster.stores[0], cluster.path().join("pki/ca.crt"));
    let (administrator, own) = (store.etcd(), fs::read_to_string(&bundle).unwrap());
    administrator.revision().await;
    let other = Authority::open_or_create(&cluster.path().join("other")).unwrap();
    let subject = tidemark_net::pki::Subject::client("former", &[tidemark_net::Role::Admin]);
    let mut former = other.issue(&subject).unwrap();
    let other = fs::read_to_string(former.ca.replace(bundle.clone()).unwrap()).unwrap();
    fs::write(&bundle, format!("{own}{other}")).unwrap();
    let former = former.load().unwrap();
    let gets_in = async || {
        Http::new(&former, &store.url)
            .try_get("/livez")
            .await
            .is_ok()
    };
    until("the authority to be trusted", gets_in).await;
    let mut watch = Etcd::new(&former, &store.url).watch("/old/", 0).await;

    fs::write(&bundle, own).unwrap();
    until("the authority to be dropped", async || !gets_in().await).await;
    administrator.put("/old/key", "").await;
    watch.events(1).await;
    watch.create(watch_of("/registry/secrets/", 0));
    let refusal = watch.try_next().await.unwrap_err();
    assert_eq!(refusal.code(), Code::Unavailable, "{refusal}");
}
