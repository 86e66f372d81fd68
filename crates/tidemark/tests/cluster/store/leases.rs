//! Leases last while they are renewed, and end once.

use std::time::Duration;

use tidemark_proto::mvccpb::event::EventType;
use tokio::time::sleep;

use super::*;

#[tokio::test]
async fn a_lease_is_the_same_on_every_member_and_is_revoked_in_one_revision() {
    let cluster = stores(3, &[]).await;
    let [a, b, c] = [0, 1, 2].map(|index| cluster.stores[index].etcd());
    let id = a.grant(1000).await;
    put_on_lease(&b, "/y", id).await;
    let revision = put_on_lease(&c, "/x", id).await;
    for etcd in [&a, &b, &c] {
        assert_eq!(etcd.renew(id).await, Some(1000));
        let lease = time_to_live(etcd, id).await;
        assert_eq!(
            (lease.granted_ttl, lease.keys),
            (1000, vec!["/x".into(), "/y".into()])
        );
        assert!((1..1000).contains(&lease.ttl));
        let listed = etcd
            .lease()
            .lease_leases(pb::LeaseLeasesRequest {})
            .await
            .unwrap();
        assert_eq!(listed.into_inner().leases, [pb::LeaseStatus { id }]);
    }
    b.lease()
        .lease_revoke(pb::LeaseRevokeRequest { id })
        .await
        .unwrap();
    assert_eq!(c.list("/").await, (vec![], revision + 1));
    assert_eq!(
        (a.renew(id).await, time_to_live(&a, id).await.ttl),
        (Some(0), -1)
    );
}

#[tokio::test]
async fn a_lease_still_ends_after_every_member_restarted() {
    let cluster = stores(3, &[]).await;
    let etcd = cluster.stores[0].etcd();
    let written = put_on_lease(&etcd, "/a", etcd.grant(10).await).await;
    cluster.stores.iter().for_each(Node::kill);
    cluster.stores.iter().for_each(Node::start);
    cluster.ready().await;
    let events = cluster.stores[1]
        .etcd()
        .watch("/", written + 1)
        .await
        .events(1)
        .await;
    assert_eq!(events[0].r#type(), EventType::Delete);
}

/// etcd-io/etcd#15247
#[tokio::test]
async fn a_thawed_leader_does_not_revoke_a_lease_that_was_renewed_meanwhile() {
    let cluster = stores(3, &[]).await;
    let leader = cluster.leader().await;
    let follower = cluster.stores_except(leader)[0].etcd();
    let id = follower.grant(10).await;
    let written = put_on_lease(&follower, "/a", id).await;

    let renewing = async {
        loop {
            assert_ne!(follower.renew(id).await, Some(0), "the lease was revoked");
            sleep(Duration::from_millis(500)).await;
        }
    };
    let stall = async {
        leader.pause();
        sleep(Duration::from_secs(20)).await;
        leader.resume();
        leader.ready().await;
        sleep(Duration::from_secs(2)).await;
        assert_eq!(leader.etcd().revision().await, written);
    };
    tokio::select! { () = renewing => {}, () = stall => {} }

    let events = follower.watch("/", written + 1).await.events(1).await;
    assert_eq!(events[0].r#type(), EventType::Delete);
    assert_eq!(
        agreed_contents(&cluster.stores).await,
        (vec![], written + 1)
    );
}

#[tokio::test]
async fn a_follower_that_has_restarted_promises_no_more_time_than_the_leader_gives() {
    let cluster = stores(3, &["--election-timeout=10s"]).await;
    let leader = cluster.leader().await;
    let follower = cluster.stores_except(leader)[0];
    let id = leader.etcd().grant(1000).await;
    let seconds_left = async |store: &Node| time_to_live(&store.etcd(), id).await.ttl;
    until("the lease to age", async || {
        seconds_left(leader).await < 997
    })
    .await;
    follower.stop().await;
    follower.start();
    follower.ready().await;
    let before = seconds_left(leader).await;
    let promised = seconds_left(follower).await;
    assert!((seconds_left(leader).await..=before).contains(&promised));
}

#[tokio::test]
async fn a_leader_without_a_majority_ends_no_lease() {
    // The leader goes on leading for longer than the lease lasts.
    let cluster = stores(3, &["--election-timeout=6s"]).await;
    let leader = cluster.leader().await;
    let (etcd, followers) = (leader.etcd(), cluster.stores_except(leader));
    let id = etcd.grant(5).await;
    followers.iter().for_each(|follower| follower.pause());
    sleep(Duration::from_secs(6)).await;
    followers.iter().for_each(|follower| follower.resume());
    let ttl = eventually("a renewal", async || etcd.renew(id).await).await;
    assert_eq!(ttl, 5);
}
