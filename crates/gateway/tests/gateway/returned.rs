//! A resource that has returned from another etcd goes on from no revision, until the operator accepts.

use serde_json::json;
use tidemark_gateway::{Gateway, mark_key};
use tidemark_replica::Verdict;

use crate::apiserver::PODS;
use crate::floors::{AS_BOB, is_forwarded, note, override_pods, set_note};
use crate::memory::REVISION;
use crate::world::{World, eventually, get, source, until_it_goes_to};

fn is_marked(world: &World) -> bool {
    let own_keys = &world.memory.0.lock().own_keys;
    own_keys.contains_key(&mark_key("pods"))
}

/// Whether a resume from far above every floor is served, from memory and by kube-apiserver.
async fn resumes(world: &World, gateway: &Gateway) -> [bool; 2] {
    let (ann, far) = (world.certified("ann"), REVISION + 1000);
    let resume = format!("{PODS}?watch=1&resourceVersion={far}");
    let answer = get(gateway, &ann, &resume, &[]).await;
    let is_served = answer.headers().contains_key("served-by");
    [is_served, is_forwarded(world, gateway, far).await]
}

async fn with_pods_elsewhere(world: &World) -> std::sync::Arc<Gateway> {
    override_pods(world);
    let gateway = world.ready_gateway().await;
    let apiserver = &world.servers[0].url;
    until_it_goes_to(&gateway, &world.certified("ann"), PODS, apiserver).await;
    gateway
}

#[tokio::test]
async fn a_returned_resource_serves_lists_but_no_revision_until_its_mark_is_deleted() {
    let world = World::new(1);
    let (gateway, ann) = (with_pods_elsewhere(&world).await, world.certified("ann"));
    assert!(is_marked(&world) && gateway.report().returned.is_empty());
    assert_eq!(resumes(&world, &gateway).await, [true; 2]);

    world.script.lock().revision_offset = 0;
    until_it_goes_to(&gateway, &ann, PODS, "memory").await;
    eventually("it is noted", || note(&world)["is_elsewhere"] == false).await;
    assert_eq!(resumes(&world, &gateway).await, [false; 2]);
    assert_eq!(gateway.report().returned, ["pods"]);
    for options in ["continue=theirs", "limit=1&resourceVersion=2000"] {
        for headers in [&AS_BOB[..], &[]] {
            let page = get(&gateway, &ann, &format!("{PODS}?{options}"), headers).await;
            assert_eq!(source(&page), "410", "{options}");
        }
    }

    (world.memory.0.lock().own_keys).remove(&mark_key("pods"));
    assert_eq!(resumes(&world, &gateway).await, [true; 2]);
    assert!(gateway.report().returned.is_empty());
}

#[tokio::test]
async fn an_override_at_a_kube_apiserver_that_is_not_followed_stops_resumes() {
    let world = World::new(2);
    // The second server is restarting, with an override.
    override_pods(&world);
    world.script.lock().without_override = world.servers[0].url.clone();
    world.script.lock().unready = world.servers[1].url.clone();
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    until_it_goes_to(&gateway, &ann, PODS, "memory").await;
    assert!(!is_marked(&world));
    world.script.lock().unready.clear();

    eventually("it is marked", || is_marked(&world)).await;
    let resume = format!("{PODS}?watch=1&resourceVersion={}", REVISION + 30);
    let answer = get(&gateway, &ann, &resume, &[]).await;
    assert_ne!(source(&answer), "memory");
}

#[tokio::test]
async fn the_mark_outlasts_a_return_that_0_7_finds_first() {
    let world = World::new(1);
    drop(with_pods_elsewhere(&world).await);
    world.script.lock().revision_offset = 0;
    set_note(&world, json!({"since": 50, "is_elsewhere": false}));
    let gateway = world.ready_gateway().await;
    assert_eq!(resumes(&world, &gateway).await, [false; 2]);
}

#[tokio::test]
async fn a_return_that_only_0_7_knows_of_waits_unless_the_store_has_passed_the_other_etcd() {
    for (noted, waits) in [
        (json!({"is_elsewhere": true, "reached_elsewhere": 60}), true),
        (
            json!({"since": 50, "reached_elsewhere": REVISION + 30}),
            true,
        ),
        (json!({"since": 50, "reached_elsewhere": 60}), false),
    ] {
        let world = World::new(1);
        set_note(&world, noted);
        let gateway = world.ready_gateway().await;
        assert_eq!(resumes(&world, &gateway).await, [!waits; 2]);
        eventually("the floor has risen", || note(&world)["since"] == i64::MAX).await;
        assert_eq!(is_marked(&world), waits);
    }
}

#[tokio::test]
async fn a_resource_waits_as_soon_as_one_of_the_kube_apiservers_has_it_back() {
    for back in 0..2 {
        let world = World::new(2);
        override_pods(&world);
        set_note(&world, json!({"is_elsewhere": true}));
        world.script.lock().without_override = world.servers[back].url.clone();
        let gateway = world.ready_gateway().await;
        let is_ready = |it: &tidemark_gateway::ServerReport| it.problem.is_none();
        eventually("both are ready", || {
            gateway.report().apiservers.iter().all(is_ready)
        })
        .await;
        assert_eq!(resumes(&world, &gateway).await, [false; 2]);
    }
}

#[tokio::test]
async fn what_only_looks_like_an_override_leaves_no_mark() {
    // The first is a kube-apiserver that has everything in the etcd which the store was copied from.
    for verdict in [Verdict::Trusted, Verdict::Reused] {
        let world = World::new(1);
        override_pods(&world);
        world.script.lock().overrides_only_pods = verdict == Verdict::Reused;
        world.memory.0.lock().verdict = verdict;
        let (gateway, apiserver) = (world.ready_gateway().await, &world.servers[0].url);
        until_it_goes_to(&gateway, &world.certified("ann"), PODS, apiserver).await;
        assert_eq!(gateway.report().kinds[0].reason, "elsewhere");
        assert!(!is_marked(&world) && note(&world).is_null());
    }
}

#[tokio::test]
async fn the_floor_rises_only_once_for_each_mark() {
    let world = World::new(1);
    (world.memory.0.lock().own_keys).insert(mark_key("pods"), "{}".into());
    set_note(&world, json!({"since": REVISION + 1, "is_elsewhere": true}));
    let gateway = world.ready_gateway().await;
    until_it_goes_to(&gateway, &world.certified("ann"), PODS, "memory").await;
    eventually("it is noted", || note(&world)["is_elsewhere"] == false).await;
    assert_eq!(note(&world)["since"], REVISION + 1);
}

#[tokio::test]
async fn a_return_at_another_cache_that_raises_no_floor_expires_no_watch_in_the_other_etcd() {
    let world = World::new(1);
    let gateway = with_pods_elsewhere(&world).await;
    set_note(&world, json!({"is_elsewhere": false}));
    assert_eq!(resumes(&world, &gateway).await, [true; 2]);
}
