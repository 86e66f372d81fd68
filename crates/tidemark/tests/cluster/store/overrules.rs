//! When an overrule is refused, and the revision at which it goes on.

use tidemark_net::pki::Subject;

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

#[tokio::test]
async fn a_member_that_fails_on_certificates_is_not_taken_for_gone() {
    for lacks_role in [true, false] {
        let cluster = Cluster::builder().stores(2).caches(0).tls().start().await;
        let (survivor, other) = (&cluster.stores[0], &cluster.stores[1]);
        cluster.stores.iter().for_each(Node::kill);
        if lacks_role {
            cluster.issue(&Subject::cache(&survivor.name, &[survivor.ip.to_string()]));
        } else {
            cluster.issue(&Subject::store(&other.name, &["elsewhere".to_owned()]));
        }
        let starts = || {
            other
                .log()
                .matches("asking the other members whether")
                .count()
        };
        let before = starts();
        cluster.stores.iter().for_each(Node::start);
        until("both to wait", async || {
            let reply = survivor.http().try_get("/readyz").await;
            starts() > before && reply.is_ok_and(|reply| reply.text().contains("waiting for"))
        })
        .await;
        let mut arguments = cluster.administrator.flags();
        let overrule = [
            "overrule",
            "--accept-data-loss",
            "--endpoints",
            &survivor.url,
        ];
        arguments.splice(..0, overrule.map(str::to_owned));
        let refusal = tidemark(&arguments).await.failure();
        assert!(refusal.contains("store-2 answers"), "{refusal}");
        other.kill();
        tidemark(&arguments).await.success();
    }
}
