//! A kind comes from memory only while it is shown to be equal.

use std::pin::pin;
use std::time::Duration;

use http_body_util::BodyExt;
use tidemark_gateway::{Gateway, Way};
use tokio::time::timeout;

use crate::apiserver::PODS;
use crate::memory::{REVISION, pods};
use crate::world::{World, eventually, get, source};

const FULL_COMPARISON: &str = "/api/v1/pods?limit=500";

fn verdict(gateway: &Gateway) -> (Way, String) {
    let kind = gateway.report().kinds.remove(0);
    (kind.way, kind.explanation)
}

#[tokio::test]
async fn a_read_is_held_while_the_cache_fills_and_never_passed_on() {
    let world = World::new(1);
    world.memory.0.lock().is_filling = true;
    let (gateway, ann) = (world.start(), world.certified("ann"));
    let mut read = pin!(get(&gateway, &ann, PODS, &[]));
    assert!(
        timeout(Duration::from_millis(500), &mut read)
            .await
            .is_err()
    );
    assert!(gateway.check_ready().is_err());
    world.memory.0.lock().is_filling = false;
    assert_eq!(source(&read.await), "memory");
    assert!(world.seen(PODS).is_empty());
}

#[tokio::test]
async fn one_object_that_differs_on_a_later_page_is_named_and_its_kind_is_passed_on() {
    let world = World::new(1);
    world.memory.0.lock().pods = pods(600);
    world.script.lock().pods = pods(600);
    world.script.lock().pods[555]["spec"] = "a new default".into();
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    let (way, why) = verdict(&gateway);
    assert!(way == Way::PassedOn && why.starts_with("a/p555 "), "{why}");
    assert_eq!(
        source(&get(&gateway, &ann, PODS, &[]).await),
        world.servers[0].url
    );
    assert_eq!(
        source(&get(&gateway, &ann, "/api/v1/pods?continue=ours", &[]).await),
        "410"
    );
}

#[tokio::test]
async fn an_empty_kind_in_another_etcd_is_passed_on() {
    let world = World::new(1);
    world.memory.0.lock().pods.clear();
    world.script.lock().pods.clear();
    world.script.lock().revision_offset = -90;
    assert_eq!(
        world.ready_gateway().await.report().kinds[0].reason,
        "elsewhere"
    );
}

#[tokio::test]
async fn a_restart_compares_in_full_only_if_the_release_has_changed() {
    let world = World::new(1);
    let first = world.ready_gateway().await;
    eventually("the comparison is recorded", || {
        !world.script.lock().ledger.is_null()
    })
    .await;
    drop(first);
    assert_eq!(verdict(&*world.ready_gateway().await).0, Way::Memory);
    assert_eq!(world.seen(FULL_COMPARISON).len(), 1);

    world.script.lock().release = "v1.2.0".into();
    world.script.lock().pods[29]["spec"] = "a new default".into();
    assert_eq!(verdict(&*world.ready_gateway().await).0, Way::PassedOn);
}

#[tokio::test]
async fn a_new_release_with_a_new_default_ends_the_watches_until_the_objects_are_rewritten() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    let watch = get(&gateway, &ann, "/api/v1/pods?watch=1", &[]).await;
    assert_eq!(source(&watch), "memory");
    world.script.lock().pods[29]["spec"] = "a new default".into();
    world.script.lock().release = "v1.2.0".into();
    let ended = timeout(Duration::from_secs(30), watch.into_body().collect()).await;
    ended
        .expect("the watch goes on")
        .expect("the watch was reset");
    assert_eq!(verdict(&gateway).0, Way::PassedOn);

    world.memory.0.lock().pods[29]["spec"] = "a new default".into();
    eventually("it comes from memory again", || {
        verdict(&gateway).0 == Way::Memory
    })
    .await;
    // The objects that differed are still in the window.
    for (revision, expected) in [(REVISION - 1, &*world.servers[0].url), (REVISION, "memory")] {
        let list = format!("{PODS}?resourceVersion={revision}&resourceVersionMatch=Exact");
        assert_eq!(source(&get(&gateway, &ann, &list, &[]).await), expected);
    }
}

#[tokio::test]
async fn a_newly_written_object_that_differs_is_noticed() {
    let world = World::new(1);
    let gateway = world.ready_gateway().await;
    world.script.lock().pods[3]["status"] = "set on read".into();
    world.memory.0.lock().written.push("pods/a/p3".into());
    eventually("it is passed on", || verdict(&gateway).0 == Way::PassedOn).await;
}

#[tokio::test]
async fn an_option_that_the_cache_refuses_is_passed_on() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    let response = get(&gateway, &ann, "/api/v1/pods?unknownOption=1", &[]).await;
    assert_eq!(source(&response), world.servers[0].url);
}

#[tokio::test]
async fn a_read_that_waited_is_not_answered_if_its_kind_has_come_into_doubt() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    let upgrade = async {
        eventually("the read waits", || world.memory.0.lock().has_slow_read).await;
        // This keeps the new comparison from ending.
        world.memory.0.lock().is_filling = true;
        world.script.lock().release = "v1.2.0".into();
        eventually("it is compared", || verdict(&gateway).0 == Way::Held).await;
        world.memory.0.lock().has_slow_read = false;
    };
    let (answer, ()) = tokio::join!(get(&gateway, &ann, "/api/v1/pods?slow=1", &[]), upgrade);
    assert_eq!(source(&answer), "429");
}

#[tokio::test]
async fn our_continue_token_expires_if_its_page_cannot_be_read() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    let answer = get(&gateway, &ann, "/api/v1/pods?continue=ours", &[]).await;
    assert_eq!(source(&answer), "410");
}

/// Where an exact list at `revision` goes.
async fn source_of_past(world: &World, gateway: &Gateway, revision: i64) -> String {
    let list = format!("{PODS}?resourceVersion={revision}&resourceVersionMatch=Exact");
    source(&get(gateway, &world.certified("ann"), &list, &[]).await)
}

#[tokio::test]
async fn a_restart_remembers_before_which_revision_a_kind_differed() {
    let world = World::new(1);
    let is_recorded = || world.script.lock().ledger["pods"].is_string();
    let first = world.ready_gateway().await;
    eventually("the comparison is recorded", is_recorded).await;
    drop(first);
    let second = world.ready_gateway().await;
    assert_eq!(
        source_of_past(&world, &second, REVISION - 1).await,
        "memory"
    );

    world.script.lock().pods[3]["spec"] = "a new default".into();
    world.memory.0.lock().written.push("pods/a/p3".into());
    eventually("the difference is recorded", || !is_recorded()).await;
    drop(second);
    // The migration runs while no cache does. The first start after it compares every object, and
    // the second only a sample.
    world.memory.0.lock().pods[3]["spec"] = "a new default".into();
    for _ in 0..2 {
        let gateway = world.ready_gateway().await;
        for (revision, expected) in [(REVISION - 1, &*world.servers[0].url), (REVISION, "memory")] {
            assert_eq!(source_of_past(&world, &gateway, revision).await, expected);
        }
        eventually("the comparison is recorded", is_recorded).await;
    }
    assert_eq!(world.seen(FULL_COMPARISON).len(), 2);
}

#[tokio::test]
async fn a_revision_recorded_before_a_restore_does_not_keep_resumes_from_memory() {
    let world = World::new(1);
    world.script.lock().ledger["pods_since"] = (REVISION + 900).to_string().into();
    let gateway = world.ready_gateway().await;
    assert_eq!(source_of_past(&world, &gateway, REVISION).await, "memory");
}

#[tokio::test]
async fn a_selector_on_a_field_that_kube_apiserver_does_not_know_gets_its_refusal() {
    let world = World::new(1);
    world.script.lock().unknown_field = Some("spec.hostNetwork");
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    for (selector, expected) in [
        ("spec.nodeName=n", 200),
        ("spec.hostNetwork=true", 400),
        ("spec.nodeName=n,spec.hostNetwork!=true&watch=1", 400),
    ] {
        let list = format!("{PODS}?fieldSelector={selector}");
        let answer = get(&gateway, &ann, &list, &[]).await;
        assert_eq!(answer.status(), expected, "{selector}");
        assert_eq!(source(&answer) == "memory", expected == 200, "{selector}");
    }
}

#[tokio::test]
async fn answers_from_memory_carry_the_warning_about_a_deprecated_kind() {
    const WARNING: &str = r#"299 - "v1 Pod is deprecated""#;
    let world = World::new(1);
    world.script.lock().warning = Some(WARNING);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    for read in [PODS, "/api/v1/pods?watch=1", "/api/v1/namespaces/a/pods/p1"] {
        let answer = get(&gateway, &ann, read, &[]).await;
        assert_eq!(source(&answer), "memory");
        let warnings = Vec::from_iter(answer.headers().get_all("warning"));
        assert_eq!(warnings, [WARNING], "{read}");
    }
}
