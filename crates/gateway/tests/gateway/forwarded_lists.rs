//! The build that has answered an informer's forwarded list is in the record of defaults.

use std::time::Duration;

use tokio::time::sleep;

use crate::apiserver::PODS;
use crate::floors::AS_BOB;
use crate::memory::{RECORD, record_of};
use crate::world::{World, eventually, get, source, uncertified};

#[tokio::test]
async fn the_only_kube_apiserver_is_recorded_although_no_kind_is_followed() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    assert_eq!(get(&gateway, &ann, PODS, &AS_BOB).await.status(), 200);
    eventually("it is held", || world.memory.held_releases() == ["v1.1.0"]).await;
}

#[tokio::test]
async fn a_build_is_recorded_again_if_the_cache_had_yet_to_see_its_removal() {
    let world = World::new(2);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    get(&gateway, &ann, PODS, &AS_BOB).await;
    eventually("it is held", || !world.memory.held_releases().is_empty()).await;
    let names = Vec::from_iter(world.memory.0.lock().defaults.keys().cloned());

    let world = World::new(2);
    (world.memory.0.lock().own_keys).insert(RECORD.into(), record_of(&names));
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    get(&gateway, &ann, PODS, &AS_BOB).await;
    assert!(world.memory.held_releases().is_empty());
    (world.memory.0.lock().unseen_own_keys).insert(RECORD.into(), record_of(&[]));
    assert_eq!(get(&gateway, &ann, PODS, &AS_BOB).await.status(), 200);
    eventually("it is held", || world.memory.held_releases() == ["v1.1.0"]).await;
}

#[tokio::test]
async fn a_list_is_refused_if_its_build_does_not_name_its_gates() {
    let world = World::new(1);
    world.script.lock().stalls = Some(|seen| seen.uri.starts_with("/metrics?"));
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    assert_eq!(source(&get(&gateway, &ann, PODS, &AS_BOB).await), "429");
}

#[tokio::test]
async fn a_list_is_answered_only_once_the_record_has_its_build() {
    let world = World::new(1);
    world.memory.0.lock().is_slow_to_record = true;
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    let holding = async {
        eventually("it is held", || !world.memory.held_releases().is_empty()).await;
        sleep(Duration::from_millis(100)).await;
    };
    tokio::select! {
        answer = get(&gateway, &ann, PODS, &AS_BOB) => assert_eq!(source(&answer), "429"),
        () = holding => {}
    }
    let names = Vec::from_iter(world.memory.0.lock().defaults.keys().cloned());
    (world.memory.0.lock().own_keys).insert(RECORD.into(), record_of(&names));
    assert_eq!(get(&gateway, &ann, PODS, &AS_BOB).await.status(), 200);
}

#[tokio::test]
async fn behind_a_balancer_the_build_on_the_callers_own_connection_is_recorded() {
    let with_token = [AS_BOB[0], ("authorization", "Bearer good")];
    // An upgrade takes a connection of its own.
    let upgrade = [AS_BOB[0], ("connection", "upgrade"), ("upgrade", "any")];
    for headers in [&with_token[..], &upgrade] {
        let world = World::new(1);
        let gateway = world.ready_gateway().await;
        world.script.lock().canary_process = Some(1);
        world.script.lock().process = 1;
        let caller = match headers == with_token {
            true => uncertified(),
            false => world.certified("ann"),
        };
        assert_eq!(get(&gateway, &caller, PODS, headers).await.status(), 200);
        assert_eq!(world.memory.held_releases(), ["v1.2.0"]);
    }
}

#[tokio::test]
async fn lists_leave_a_process_that_only_the_callers_connection_still_reaches() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    get(&gateway, &ann, "/echo", &[]).await;
    let drained = world.seen("/echo")[0].connection;
    world.script.lock().processes.insert(drained, 7);
    get(&gateway, &ann, PODS, &AS_BOB).await;
    assert_eq!(get(&gateway, &ann, PODS, &AS_BOB).await.status(), 200);
}
