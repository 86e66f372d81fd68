//! The build that has answered an informer's forwarded list is in the record of defaults afterwards.

use serde_json::json;

use crate::apiserver::PODS;
use crate::floors::AS_BOB;
use crate::world::{World, eventually, get};

const RECORD: &str = "tidemark%defaults";

fn record_of(names: &[String]) -> Vec<u8> {
    json!({"defaults": names, "since": 0}).to_string().into()
}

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
