//! A lone store cannot tell an old copy of its disk, so it restarts above all that it may have issued.

use super::*;

#[tokio::test]
async fn a_lone_store_on_an_old_disk_issues_no_revision_twice() {
    const ABOVE_THE_CLOCK: &str = "--first-revision=4000000000000000";
    for flags in [&[][..], &["--first-revision=1"], &[ABOVE_THE_CLOCK]] {
        let cluster = stores(1, flags).await;
        let store = &cluster.stores[0];
        let lease = store.etcd().grant(600).await;
        put_on_lease(&store.etcd(), "/held", lease).await;
        store.pause();
        let copy = store.copy_disk();
        store.resume();
        let mut lost = store.etcd().put("/lost", "").await;
        for _ in 0..2 {
            store.restore_disk(&copy);
            store.start();
            // The first write comes as early as the store takes one.
            let first = store.etcd().put_eventually("/new", "").await;
            assert!(first > lost + 1, "{first} follows {lost}");
            assert!(too_old(&store.etcd(), lost).await > lost + 1);
            assert!(
                store
                    .etcd()
                    .watch("/", lost + 1)
                    .await
                    .next()
                    .await
                    .canceled
            );
            assert_eq!(agreed_keys([store]).await, ["/held", "/new"]);
            assert_eq!(time_to_live(&store.etcd(), lease).await.keys, ["/held"]);
            lost = first;
        }
    }
}

#[tokio::test]
async fn a_lone_store_that_is_ahead_of_the_clock_restarts_only_at_a_revision_that_it_is_given() {
    const AHEAD: i64 = 1 << 60;
    let cluster = stores(1, &[&format!("--first-revision={AHEAD}")]).await;
    let store = &cluster.stores[0];
    store.etcd().put("/a", "").await;
    store.kill();
    (store.arguments.lock()).retain(|it| !it.starts_with("--first-revision"));
    store.start();
    assert_eq!(store.exited().await.code(), Some(1));
    assert!(store.log().contains("correct the clock"));

    (store.arguments.lock()).push(format!("--first-revision={}", 2 * AHEAD));
    store.start();
    assert_eq!(agreed_keys([store]).await, ["/a"]);
    assert!(store.etcd().put("/b", "").await > 2 * AHEAD);
}

/// An export leaves it so, with an etcd that counts just above it.
#[tokio::test]
async fn a_read_only_lone_store_skips_only_when_its_alarm_is_lowered() {
    use pb::alarm_request::AlarmAction::{self, Activate, Deactivate};

    let cluster = stores(1, &[]).await;
    let store = &cluster.stores[0];
    let alarm = async |action: AlarmAction| {
        let request = pb::AlarmRequest {
            action: action.into(),
            member_id: 0,
            alarm: pb::AlarmType::Corrupt.into(),
        };
        store.etcd().maintenance().alarm(request).await.unwrap();
    };
    let last = store.etcd().put("/a", "").await;
    alarm(Activate).await;
    store.kill();
    store.start();
    assert_eq!(agreed_contents(&cluster.stores).await.1, last);
    alarm(Deactivate).await;
    assert!(too_old(&store.etcd(), last).await > last + 1);
    assert!(store.etcd().put("/b", "").await > last + 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn caches_follow_a_restarted_lone_store_and_tell_their_watchers_to_list_again() {
    const ON_N1: &str = "/api/v1/pods?fieldSelector=spec.nodeName=n1";
    let mut cluster = Cluster::builder().skipping_at_restart().start().await;
    cluster.add_edge(0, &[]).start();
    cluster.ready().await;
    let store = &cluster.stores[0];
    let before = store.etcd().put_pod("a", "n1").await;
    store.restart().await;
    store.etcd().put_pod("b", "n1").await;
    for cache in &cluster.caches {
        until("the cache to follow", async || {
            cache.http().get(ON_N1).await.status == 200
        })
        .await;
        assert_eq!(cache.http().names(ON_N1).await, ["a", "b"]);
        let resume = format!("{ON_N1}&watch=1&timeoutSeconds=1&resourceVersion={before}");
        // While a cache starts over, it ends watches with no event.
        let told = eventually("an answer to the resume", async || {
            Some(cache.http().get(&resume).await.text()).filter(|it| !it.is_empty())
        });
        let told = told.await;
        assert!(told.contains(r#""code":410"#), "{told}");
    }
}

#[tokio::test]
async fn a_cluster_restarts_with_its_history() {
    let cluster = stores(3, &[]).await;
    let revision = cluster.stores[0].etcd().put("/a", "").await;
    cluster.stores.iter().for_each(Node::kill);
    cluster.stores.iter().for_each(Node::start);
    assert_eq!(agreed_contents(&cluster.stores).await.1, revision);
}
