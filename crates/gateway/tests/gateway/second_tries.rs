//! A question that has got no answer is asked again, or elsewhere, with no other client's help.

use std::time::Duration;

use futures::future::join_all;
use http_body_util::BodyExt;
use tidemark_gateway::Awaited;

use crate::apiserver::PODS;
use crate::world::{World, eventually, get, source, until_it_goes_to, within_a_minute};

const RESUME: &str = "/api/v1/pods?watch=1&resourceVersion=7";

#[tokio::test]
async fn a_watch_that_got_no_review_returns_although_no_other_read_is_reviewed() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    until_it_goes_to(&gateway, &ann, PODS, "memory").await;
    world.script.lock().reviews_fail = true;
    let watch = get(&gateway, &ann, RESUME, &[]).await;
    assert_eq!(source(&watch), world.servers[0].url);
    world.script.lock().reviews_fail = false;
    within_a_minute(watch.into_body().collect()).await.unwrap();
}

#[tokio::test]
async fn a_watch_of_a_shard_returns_if_the_first_probe_for_shards_was_late() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    world.script.lock().stalls = Some(|seen| seen.uri.contains("shardRange"));
    let watch = get(&gateway, &ann, &format!("{RESUME}&shardSelector=s"), &[]).await;
    assert_eq!(source(&watch), world.servers[0].url);
    world.script.lock().stalls = None;
    within_a_minute(watch.into_body().collect()).await.unwrap();
}

#[tokio::test]
async fn the_feature_gates_are_asked_for_again_while_the_first_answer_is_awaited() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    const GATES: &str = "/metrics?name%5B%5D=kubernetes_feature_enabled";
    world.script.lock().stalls = Some(|seen| seen.uri == GATES);
    get(&gateway, &ann, PODS, &[]).await;
    eventually("it has asked", || !world.seen(GATES).is_empty()).await;
    world.script.lock().stalls = None;
    eventually("they are held", || !world.memory.held_releases().is_empty()).await;
    assert_eq!(
        world.seen("/api/v1/pods?limit=1").len(),
        1,
        "it started over"
    );
}

#[tokio::test]
async fn a_silent_cache_is_waited_for_only_once_by_all_who_ask_it_together_or_soon_after() {
    let world = World::new(1);
    let gateway = world.ready_gateway().await;
    until_it_goes_to(&gateway, &world.certified("ann"), PODS, "memory").await;
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let caches = world.memory.0.lock().other_caches.take().unwrap();
    let ask = |awaited| caches.ask(silent.local_addr().unwrap(), awaited, Default::default());
    for _ in 0..2 {
        let questions = [Some(Awaited::Past), None, Some(Awaited::State)].map(ask);
        assert!(join_all(questions).await.iter().all(Result::is_err));
    }
    silent.set_nonblocking(true).unwrap();
    assert_eq!(silent.incoming().map_while(Result::ok).count(), 1);
}

#[tokio::test]
async fn a_kind_is_not_located_again_until_a_silent_store_answers() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    world.memory.0.lock().is_cut_off = true;
    world.memory.0.lock().revision_delay = Some(Duration::from_millis(100));
    get(&gateway, &ann, PODS, &[]).await;
    let asked = || world.memory.0.lock().revisions_asked_for;
    let wanted = asked() + 6;
    eventually("the store is asked again", || asked() >= wanted).await;
    // Each attempt asks kube-apiserver once whether it knows this field.
    let seen = world.script.lock().seen.clone();
    let attempts = seen.iter().filter(|it| it.uri.contains("spec.nodeName"));
    assert!(attempts.count() <= 1);
    world.memory.0.lock().is_cut_off = false;
    until_it_goes_to(&gateway, &ann, PODS, "memory").await;
}

#[tokio::test]
async fn a_sick_cache_sends_away_a_read_that_it_is_holding() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    until_it_goes_to(&gateway, &ann, PODS, "memory").await;
    let sickening = async {
        eventually("it is held", || world.memory.0.lock().has_slow_read).await;
        world.memory.0.lock().is_sick = true;
    };
    let (held, ()) = tokio::join!(get(&gateway, &ann, "/api/v1/pods?slow=1", &[]), sickening);
    assert_eq!(source(&held), "429");
    assert_eq!(held.headers()["retry-after"], "1");
    assert_eq!(ann.connection.state(), tidemark_net::State::Retired);
}
