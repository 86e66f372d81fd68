//! No forwarded watch resumes from below its resource's floor, or goes on past a new one.

use futures::StreamExt;
use serde_json::{Value, json};
use tidemark_gateway::Gateway;
use tidemark_replica::Verdict;

use crate::apiserver::{CUSTOM_PODS, PODS};
use crate::memory::REVISION;
use crate::world::{World, eventually, get, source, until_it_goes_to, within_a_minute};

const NOTE: &str = "tidemark%defaults-floor-pods";
pub const AS_BOB: [(&str, &str); 1] = [("impersonate-user", "bob")];

pub fn note(world: &World) -> Value {
    let stored = world.memory.0.lock().own_keys.get(NOTE).cloned();
    stored.map_or(Value::Null, |it| serde_json::from_slice(&it).unwrap())
}

pub fn set_note(world: &World, note: Value) {
    (world.memory.0.lock().own_keys).insert(NOTE.into(), note.to_string().into());
}

pub fn override_pods(world: &World) {
    world.script.lock().revision_offset = 30;
    world.script.lock().overrides_only_pods = true;
}

fn event_at(revision: i64) -> String {
    let object = json!({"metadata": {"resourceVersion": revision.to_string()}});
    format!("{{\"type\":\"MODIFIED\",\"object\":{object}}}\n")
}

pub async fn is_forwarded(world: &World, gateway: &Gateway, revision: i64) -> bool {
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
        let send = |revision| events.unbounded_send(event_at(revision)).unwrap();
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
async fn an_event_waits_only_for_the_survey_of_earlier_writes_to_its_crd() {
    let world = World::new(1);
    world.script.lock().definition = Some(json!({
        "metadata": {"name": "pods.shop.example", "generation": 1, "resourceVersion": "7"},
        "spec": {"group": "shop.example", "names": {"plural": "pods"}, "versions": [{"name": "v1", "served": true}]},
    }));
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    let (events, next_watch) = futures::channel::mpsc::unbounded();
    world.script.lock().next_watch = Some(next_watch);
    let uri = format!("{CUSTOM_PODS}?watch=1&resourceVersion=7");
    let watch = get(&gateway, &ann, &uri, &AS_BOB).await;
    let mut watch = watch.into_body().into_data_stream();

    world.memory.0.lock().has_busy_definition = true;
    events.unbounded_send(event_at(REVISION)).unwrap();
    assert!(matches!(watch.next().await, Some(Ok(_))));
    events.unbounded_send(event_at(REVISION + 2)).unwrap();
    let later = tokio::time::timeout(std::time::Duration::from_secs(1), watch.next());
    assert!(later.await.is_err());
}

#[tokio::test]
async fn only_a_caller_who_may_read_is_told_that_a_revision_is_too_old() {
    let world = World::new(1);
    set_note(&world, json!({"since": 50}));
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    assert!(!is_forwarded(&world, &gateway, 7).await);
    for (verdict, options, status) in [
        (Verdict::Trusted, "watch=1&resourceVersion=7", 403),
        (Verdict::Trusted, "watch=1&resourceVersion=7", 500),
        (Verdict::Reused, "watch=1&resourceVersion=70", 401),
        (Verdict::Reused, "limit=1&resourceVersion=70", 403),
    ] {
        world.memory.0.lock().verdict = verdict;
        world.script.lock().refuses_impersonation = Some(status);
        let answer = get(&gateway, &ann, &format!("{PODS}?{options}"), &AS_BOB).await;
        assert_eq!(answer.status(), status, "{options}");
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
async fn a_resume_from_below_the_first_floor_is_left_to_a_watch_cache_that_reaches_back_to_it() {
    let world = World::new(1);
    world.script.lock().oldest_resumed = 50;
    world.script.lock().oldest_resumed_of_pods = 20;
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    until_it_goes_to(&gateway, &ann, PODS, "memory").await;
    eventually("it is noted", || !world.memory.0.lock().own_keys.is_empty()).await;
    assert!(!is_forwarded(&world, &gateway, 19).await);
    assert!(is_forwarded(&world, &gateway, 20).await);
    // Memory refuses what is below the floor.
    for (revision, way) in [(19, "memory"), (20, &world.servers[0].url), (50, "memory")] {
        let resume = format!("{PODS}?watch=1&resourceVersion={revision}");
        assert_eq!(source(&get(&gateway, &ann, &resume, &[]).await), way);
    }
    set_note(&world, json!({"since": 30}));
    assert!(!is_forwarded(&world, &gateway, 20).await);
}

#[tokio::test]
async fn a_watch_cache_vouches_for_all_revisions_and_an_uncompacted_etcd_for_none() {
    for has_watch_cache in [true, false] {
        let world = World::new(1);
        world.script.lock().oldest_resumed = 50;
        world.script.lock().oldest_resumed_of_pods = has_watch_cache.into();
        let gateway = world.ready_gateway().await;
        eventually("it is noted", || !world.memory.0.lock().own_keys.is_empty()).await;
        assert_eq!(is_forwarded(&world, &gateway, 7).await, has_watch_cache);
    }
}

#[tokio::test]
async fn a_kind_in_another_etcd_has_a_floor_as_soon_as_any_cache_has_found_it_back() {
    let world = World::new(1);
    override_pods(&world);
    let gateway = world.ready_gateway().await;
    get(&gateway, &world.certified("ann"), PODS, &[]).await;
    eventually("it is noted", || note(&world)["is_elsewhere"] == true).await;
    assert!(is_forwarded(&world, &gateway, 7).await);
    world.script.lock().revision_offset = 0;
    set_note(&world, json!({"since": REVISION + 1}));
    assert!(!is_forwarded(&world, &gateway, 7).await);
}

#[tokio::test]
async fn a_kind_in_another_etcd_has_a_floor_as_soon_as_kube_apiserver_restarts_without_it() {
    let world = World::new(1);
    override_pods(&world);
    set_note(&world, json!({"since": 50}));
    let gateway = world.ready_gateway().await;
    get(&gateway, &world.certified("ann"), PODS, &[]).await;
    // Each look lists twice, and the pause after the fourth lasts 8 s.
    let looks = || world.seen(&format!("{PODS}?limit=1")).len() / 2;
    let processes_met = || world.seen("/flagz").len();
    eventually("looks are rare", || looks() >= 4 && processes_met() > 0).await;
    assert!(is_forwarded(&world, &gateway, 7).await);
    world.script.lock().revision_offset = 0;
    world.script.lock().process += 1;
    eventually("the next process is met", || processes_met() > 1).await;
    assert!(!is_forwarded(&world, &gateway, 7).await);
}

#[tokio::test]
async fn a_kind_in_another_etcd_has_a_floor_as_soon_as_the_last_kube_apiserver_with_the_override_leaves()
 {
    let world = World::new(2);
    let [old, new] = [0, 1].map(|it| world.servers[it].url.clone());
    override_pods(&world);
    set_note(&world, json!({"since": 50}));
    let gateway = world.ready_gateway().await;
    get(&gateway, &world.certified("ann"), PODS, &[]).await;
    // Each look lists twice at each server, and the pause after the fourth lasts 8 s.
    eventually("looks are rare", || {
        world.seen(&format!("{PODS}?limit=1")).len() / 4 >= 4
    })
    .await;
    assert!(is_forwarded(&world, &gateway, 7).await);
    world.script.lock().without_override = new;
    world.script.lock().unready = old;
    let is_noticed = || gateway.report().apiservers[0].version.is_empty();
    eventually("the old one is unready", is_noticed).await;
    assert!(!is_forwarded(&world, &gateway, 7).await);
}

#[tokio::test]
async fn a_return_at_another_kube_apiserver_expires_no_watch_at_one_that_keeps_the_override() {
    let world = World::new(1);
    override_pods(&world);
    let gateway = world.ready_gateway().await;
    get(&gateway, &world.certified("ann"), PODS, &[]).await;
    eventually("it is noted", || note(&world)["is_elsewhere"] == true).await;
    set_note(&world, json!({"since": REVISION + 1}));
    assert!(is_forwarded(&world, &gateway, 7).await);
    eventually("it is noted again", || note(&world)["is_elsewhere"] == true).await;
    assert_eq!(note(&world)["since"], REVISION + 1, "the floor has risen");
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

#[tokio::test]
async fn a_resume_that_its_review_denies_and_kube_apiserver_allows_is_held_to_the_floor() {
    let world = World::new(1);
    set_note(&world, json!({"since": 50}));
    world.script.lock().denies = true;
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    for (revision, is_served) in [(49, false), (50, true)] {
        let resume = format!("{PODS}?watch=1&resourceVersion={revision}");
        let answer = get(&gateway, &ann, &resume, &[]).await;
        assert_eq!(answer.headers().contains_key("served-by"), is_served);
    }
}
