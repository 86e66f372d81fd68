//! A cache stays with its store when the members change their addresses.

use std::time::Duration;

use crate::harness::*;
use crate::strays::names_once_served;

fn set_members(store: &Node, members: &str) {
    let mut arguments = store.arguments.lock();
    match arguments.iter().position(|it| it == "--members") {
        Some(flag) => arguments[flag + 1] = members.into(),
        None => arguments.extend(["--members".into(), members.into()]),
    }
}

fn listed(stores: &[Node]) -> String {
    let members = stores
        .iter()
        .map(|it| format!("{}={}", it.name, it.proxied_url));
    Vec::from_iter(members).join(",")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_keeps_its_id_is_followed_to_its_new_address() {
    let cluster = Cluster::start(1, 1).await;
    let (store, cache) = (&cluster.stores[0], &cluster.caches[0]);
    set_members(store, &format!("{}={}", store.name, store.url));
    store.restart().await;
    until("the new address", async || {
        cache.http().json("/tidemark/status").await["members"][0] == *store.url
    })
    .await;
    // Only the former address leads through a proxy.
    cluster.isolate(cache, Link::Cut);
    store.etcd().put_pod("a", "n1").await;
    assert_eq!(names_once_served(cache).await, ["a"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_that_is_a_second_late_learns_of_a_move_and_ignores_its_former_addresses() {
    let mut cluster = Cluster::start(3, 1).await;
    cluster.stores[0].etcd().put_pod("a", "n1").await;
    (0..3).for_each(|_| _ = cluster.add_store(&[]));
    let (cache, (old, new)) = (&cluster.caches[0], cluster.stores.split_at(3));
    let member = async |arguments: &[&str], at: &Node| {
        let command = [&["member"], arguments, &["--endpoints", &at.url]].concat();
        Some(tidemark(command).await).filter(|it| it.succeeded)
    };
    cache.pause();
    for store in new {
        let add = ["add", &store.name, &store.proxied_url];
        eventually("the addition", async || member(&add, &old[0]).await).await;
        set_members(store, &listed(&cluster.stores));
        store.start();
    }
    until("six voters", async || {
        let list = member(&["list"], &old[0]).await;
        list.is_some_and(|it| it.stdout.matches("voter").count() == 6)
    })
    .await;
    let remove = async {
        for store in old {
            let remove = ["remove", &store.name];
            eventually("the removal", async || member(&remove, &new[0]).await).await;
        }
    };
    let wake = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        cache.resume();
    };
    tokio::join!(remove, wake);
    old.iter().for_each(Node::wipe);
    new[0]
        .etcd()
        .put_eventually(&pod_key("b"), pod("b", "n1").to_string())
        .await;
    assert_eq!(names_once_served(cache).await, ["a", "b"]);

    for store in old {
        cluster.separate(store, new, Link::Cut);
        store.start_new_store();
    }
    cluster.separate(cache, new, Link::Cut);
    until("the former addresses' answer", async || {
        cache.log().contains("serves another history")
    })
    .await;
    let list = cache.http().get("/api/v1/pods").await;
    assert_eq!(list.status, 429, "{}", list.text());
    cluster.separate(cache, new, Link::Open);
    assert_eq!(names_once_served(cache).await, ["a", "b"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_whose_only_member_is_cut_off_moves_to_one_that_it_has_learned_of() {
    let mut cluster = Cluster::start(3, 0).await;
    let url = cluster.stores[0].proxied_url.clone();
    cluster.add_cache(&url, &[]).start();
    cluster.ready().await;
    let (cache, own) = (&cluster.caches[0], &cluster.stores[0]);
    until("the other members", async || {
        cache.http().json("/tidemark/status").await["members"][2].is_string()
    })
    .await;
    cluster.separate(own, &cluster.stores, Link::Cut);
    let (key, value) = (pod_key("a"), pod("a", "n1").to_string());
    cluster.stores[1].etcd().put_eventually(&key, value).await;
    assert_eq!(names_once_served(cache).await, ["a"]);
}
