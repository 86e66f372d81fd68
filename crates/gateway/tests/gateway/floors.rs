//! No forwarded watch resumes from below its resource's floor, or goes on past a new one.

use futures::StreamExt;
use serde_json::{Value, json};
use tidemark_gateway::Gateway;

use crate::apiserver::PODS;
use crate::memory::REVISION;
use crate::world::{World, eventually, get, until_it_goes_to, within_a_minute};

const NOTE: &str = "tidemark%defaults-floor-pods";
const AS_BOB: [(&str, &str); 1] = [("impersonate-user", "bob")];

fn note(world: &World) -> Value {
    let stored = world.memory.0.lock().own_keys.get(NOTE).cloned();
    stored.map_or(Value::Null, |it| serde_json::from_slice(&it).unwrap())
}

fn set_note(world: &World, note: Value) {
    (world.memory.0.lock().own_keys).insert(NOTE.into(), note.to_string().into());
}

async fn is_forwarded(world: &World, gateway: &Gateway, revision: i64) -> bool {
    let resume = format!("{PODS}?watch=1&resourceVersion={revision}");
    let answer = get(gateway, &world.certified("ann"), &resume, &AS_BOB).await;
    assert_eq!(answer.status(), 200);
    answer.headers().contains_key("served-by")
}

#[tokio::test]
async fn an_open_watch_ends_before_a_floor_that_kube_apiserver_passes_sooner_than_the_cache() {
    for key in ["tidemark%defaults", NOTE] {
        let world = World::new(1);
        let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
        let (events, next_watch) = futures::channel::mpsc::unbounded();
        world.script.lock().next_watch = Some(next_watch);
        let send = |revision: i64| {
            let object = json!({"metadata": {"resourceVersion": revision.to_string()}});
            let event = format!("{{\"type\":\"MODIFIED\",\"object\":{object}}}\n");
            events.unbounded_send(event).unwrap();
        };
        let watch = get(
            &gateway,
            &ann,
            "/api/v1/pods?watch=1&allowWatchBookmarks=true",
            &AS_BOB,
        )
        .await;
        let mut watch = watch.into_body().into_data_stream();
        send(REVISION);
        assert!(watch.next().await.unwrap().is_ok());

        let risen = json!({"since": REVISION + 1}).to_string();
        (world.memory.0.lock().unseen_own_keys).insert(key.into(), risen.into());
        send(REVISION + 2);
        assert!(within_a_minute(watch.next()).await.is_none(), "{key}");
    }
}

#[tokio::test]
async fn the_first_floor_is_where_kube_apiserver_stops_vouching_for_the_past() {
    let world = World::new(1);
    world.script.lock().oldest_resumed = 50;
    let gateway = world.ready_gateway().await;
    until_it_goes_to(&gateway, &world.certified("ann"), PODS, "memory").await;
    eventually("it is noted", || !world.memory.0.lock().own_keys.is_empty()).await;
    assert!(!is_forwarded(&world, &gateway, 49).await);
    assert!(is_forwarded(&world, &gateway, 50).await);
}

#[tokio::test]
async fn a_kind_in_another_etcd_has_a_floor_as_soon_as_any_cache_has_found_it_back() {
    let world = World::new(1);
    world.script.lock().revision_offset = 30;
    let gateway = world.ready_gateway().await;
    get(&gateway, &world.certified("ann"), PODS, &[]).await;
    eventually("it is noted", || {
        note(&world)["reached_elsewhere"] == REVISION + 30
    })
    .await;
    assert!(is_forwarded(&world, &gateway, 7).await);
    set_note(&world, json!({"since": REVISION + 1}));
    assert!(!is_forwarded(&world, &gateway, 7).await);
}

#[tokio::test]
async fn a_kind_is_passed_on_while_the_store_will_not_note_its_return() {
    let world = World::new(1);
    set_note(&world, json!({"is_elsewhere": true}));
    world.memory.0.lock().is_full = true;
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    until_it_goes_to(&gateway, &ann, PODS, &world.servers[0].url).await;
    assert_eq!(gateway.report().kinds[0].reason, "unrecorded");
    world.memory.0.lock().is_full = false;
    until_it_goes_to(&gateway, &ann, PODS, "memory").await;
    assert_eq!(note(&world)["is_elsewhere"], false);
}
