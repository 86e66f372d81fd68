//! Removing a healthy member fails no write.

use std::time::Duration;

use super::*;

#[tokio::test]
async fn the_writes_that_a_member_takes_outlast_its_removal() {
    for removes_leader in [true, false] {
        let cluster = stores(3, &[]).await;
        let leader = cluster.leader().await;
        let followers = cluster.stores_except(leader);
        let leaving = if removes_leader { leader } else { followers[0] };
        let etcd = leaving.etcd();
        // The writers are out of step, so that some write arrives while the removal is being committed.
        let write = async |key: usize| loop {
            match etcd.try_put(&format!("/{key}"), "").await {
                Ok(_) => tokio::time::sleep(Duration::from_millis(rand::random_range(0..4))).await,
                // Its port has closed.
                Err(status) if std::error::Error::source(&status).is_some() => return,
                Err(status) => panic!("{status}"),
            }
        };
        let endpoint = &followers[1].url;
        let remove = tidemark(["member", "remove", &leaving.name, "--endpoints", endpoint]);
        let writes = futures::future::join_all((0..64).map(write));
        let (_, removed) = tokio::join!(patiently("the member to stop", writes), remove);
        removed.success();
    }
}

#[tokio::test]
async fn a_member_whose_removal_was_refused_takes_writes_at_once() {
    let cluster = stores(3, &[]).await;
    let leader = cluster.leader().await;
    let followers = cluster.stores_except(leader);
    followers[1].kill();
    let removal = |member: &Node| {
        tidemark(["member", "remove", &member.name, "--endpoints", &leader.url].map(str::to_owned))
    };
    let (one, other) = tokio::join!(removal(leader), removal(followers[0]));
    for refusal in [one.failure(), other.failure()] {
        assert!(refusal.contains("too few healthy"), "{refusal}");
    }
    let etcd = leader.etcd();
    let written = tokio::time::timeout(Duration::from_secs(5), etcd.put("/a", "")).await;
    written.expect("both members still stand aside");
}

#[tokio::test]
async fn a_write_succeeds_on_a_member_that_has_yet_to_hear_of_its_removal() {
    let cluster = stores(3, &["--election-timeout=10s"]).await;
    let leader = cluster.leader().await;
    let followers = cluster.stores_except(leader);
    let (leaving, etcd) = (followers[0], followers[0].patient_etcd());
    etcd.put("/before", "").await;
    // A member hears the others on the connections that it makes.
    for other in cluster.stores_except(leaving) {
        cluster.link(leaving, other, Link::Frozen);
    }
    let remove = tidemark([
        "member",
        "remove",
        &leaving.name,
        "--endpoints",
        &leader.url,
    ]);
    remove.await.success();
    let heal = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.heal();
    };
    tokio::join!(etcd.put("/after", ""), heal);
    let keys = agreed_keys(cluster.stores_except(leaving)).await;
    assert_eq!(keys, ["/after", "/before"]);
}
