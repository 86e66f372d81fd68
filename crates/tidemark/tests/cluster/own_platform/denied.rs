//! Revoking one certificate.

use tidemark_net::Role;
use tidemark_net::pki::Subject;
use tonic::Code;

use crate::harness::*;

#[tokio::test]
async fn a_denied_name_loses_its_watches_and_gets_nothing_until_it_is_let_in_again() {
    let directory = tempfile::tempdir().unwrap();
    let file = directory.path().join("denied");
    std::fs::write(&file, "").unwrap();
    let flags = ["--denied", file.to_str().unwrap()];
    let cluster = Cluster::builder()
        .tls()
        .store_args(&flags)
        .cache_args(&flags)
        .start()
        .await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    let pods = |node: &str| format!("/api/v1/pods?fieldSelector=spec.nodeName={node}");
    let node = |name| Http::new(&cluster.credentials(&Subject::node(name)), &cache.url);
    let (stolen, honest) = (node("stolen"), node("honest"));
    let thief = cluster.credentials(&Subject::client("thief", &[Role::Writer]));

    let mut kept = honest.stream(&pods("honest")).await;
    kept.initial_state().await;
    let over_http = [
        stolen.stream(&pods("stolen")).await,
        stolen.clone().http2().stream(&pods("stolen")).await,
    ];
    let mut over_etcd = Vec::new();
    for server in cluster.nodes() {
        over_etcd.push(
            Etcd::new(&thief, &server.etcd_url)
                .watch("/registry/pods/", 0)
                .await,
        );
    }

    std::fs::write(&file, "system:node:stolen\nthief\n").unwrap();
    patiently("the watches to end", async {
        for mut watch in over_http {
            while let Ok(Some(_)) = watch.try_next().await {}
        }
        for mut watch in over_etcd {
            while let Ok(Some(_)) = watch.try_next().await {}
        }
    })
    .await;
    // A file that has vanished lets nobody in.
    std::fs::remove_file(&file).unwrap();
    until("a warning", async || {
        cache.log().contains("keeping the previous denied names")
    })
    .await;
    let refusal = stolen.get(&pods("stolen")).await;
    assert!(
        refusal.status == 401 && refusal.text().contains("--denied"),
        "{refusal:?}"
    );
    for server in cluster.nodes() {
        let outcome = Etcd::new(&thief, &server.etcd_url).try_put("a", "b").await;
        assert_eq!(outcome.unwrap_err().code(), Code::Unauthenticated);
        assert_eq!(server.metric("tidemark_denied_names").await, 2.0);
    }
    store.etcd().put_pod("web", "honest").await;
    assert_eq!(name_of(&kept.next_change().await["object"]), "web");

    std::fs::write(&file, "thief").unwrap();
    until("the node is let in", async || {
        stolen.get(&pods("stolen")).await.status == 200
    })
    .await;
}

#[tokio::test]
async fn a_list_that_could_not_work_is_refused_at_the_start() {
    let cache = [
        "cache",
        "--upstream=127.0.0.1:1",
        "--listen=127.0.0.1:0",
        "--denied=missing",
    ]
    .map(String::from);
    assert!(
        tidemark(&cache)
            .await
            .failure()
            .contains("without TLS no client has a name")
    );
    let cluster = Cluster::builder().tls().build();
    let output = tidemark(cache.into_iter().chain(cluster.administrator.flags())).await;
    assert!(output.failure().contains("cannot read --denied missing"));
}
