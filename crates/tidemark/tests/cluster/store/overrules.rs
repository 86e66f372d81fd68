//! The revision at which an overrule goes on.

use super::*;

#[tokio::test]
async fn an_overrule_refuses_a_revision_that_only_the_log_shows_and_prints_the_new_one() {
    let cluster = stores(2, &[]).await;
    let survivor = &cluster.stores[0];
    survivor.etcd().put("/first", "").await;
    // Of two members, both have logged it. The commit is recorded only with the next entry.
    let confirmed = survivor.etcd().put("/last", "").await;
    cluster.stores.iter().for_each(Node::kill);
    survivor.start();
    until("the survivor to wait", async || {
        let reply = survivor.http().try_get("/readyz").await;
        reply.is_ok_and(|reply| reply.text().contains("waiting for"))
    })
    .await;
    let overrule = async |revision: i64| {
        let (revision, url) = (format!("--revision={revision}"), &survivor.url);
        tidemark([
            "overrule",
            "--accept-data-loss",
            "--endpoints",
            url,
            &revision,
        ])
        .await
    };

    let refusal = overrule(confirmed).await.failure();
    assert!(
        refusal.contains(&format!("reached {confirmed}")),
        "{refusal}"
    );
    let printed = overrule(confirmed + 100).await.success();
    let (_, revision) = survivor.etcd().list("/").await;
    assert!(
        printed.contains(&format!("at revision {revision}")),
        "{printed}"
    );
}
