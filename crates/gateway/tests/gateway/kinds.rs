//! A kind comes from memory only while it is followed at a kube-apiserver that keeps it in our store.

use std::pin::pin;
use std::time::Duration;

use http_body_util::BodyExt;
use serde_json::json;
use tidemark_gateway::{Ending, Gateway, Recording};
use tokio::time::timeout;

use crate::apiserver::PODS;
use crate::memory::REVISION;
use crate::world::{World, eventually, get, source, until_it_goes_to, within_a_minute};

fn reason(gateway: &Gateway) -> Option<String> {
    gateway.report().kinds.pop().map(|kind| kind.reason)
}

fn end_own_watches(world: &World) {
    std::mem::take(&mut world.script.lock().watches).cancel();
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
    world.memory.0.lock().is_filling = false;
    assert_eq!(source(&read.await), "memory");
    assert!(world.seen(PODS).is_empty());
}

#[tokio::test]
async fn neither_a_resume_nor_a_get_has_a_large_kind_listed() {
    let world = World::new(1);
    world.script.lock().more_pods = 150_000;
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    let resume = get(
        &gateway,
        &ann,
        "/api/v1/pods?watch=1&resourceVersion=7",
        &[],
    )
    .await;
    assert_eq!(source(&resume), "memory");
    let one = "/api/v1/namespaces/a/pods/p1";
    assert_eq!(
        source(&get(&gateway, &ann, one, &[]).await),
        world.servers[0].url
    );
    assert_eq!(world.script.lock().own_lists, 0);

    assert_eq!(source(&get(&gateway, &ann, PODS, &[]).await), "memory");
    assert_eq!(source(&get(&gateway, &ann, one, &[]).await), "memory");
    eventually("it is listed", || world.script.lock().own_lists == 1).await;
}

#[tokio::test]
async fn a_large_kind_is_listed_for_a_fleet_of_nodes_but_not_for_a_few() {
    let world = World::new(1);
    world.script.lock().more_pods = 150_000;
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    let own_pods = "/api/v1/pods?fieldSelector=spec.nodeName=n";
    assert_eq!(
        source(&get(&gateway, &ann, own_pods, &[]).await),
        world.servers[0].url
    );
    assert_eq!(world.script.lock().own_lists, 0);
    for _ in 0..150 {
        get(&gateway, &ann, own_pods, &[]).await;
    }
    assert!(world.seen(own_pods).len() <= 100);
    eventually("it is listed", || world.script.lock().own_lists == 1).await;
}

#[tokio::test]
async fn a_kind_is_listed_once_at_its_first_read() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    assert_eq!(world.script.lock().own_lists, 0);
    for _ in 0..20 {
        assert_eq!(source(&get(&gateway, &ann, PODS, &[]).await), "memory");
    }
    eventually("it is listed", || world.memory.0.lock().lists == 1).await;
    assert_eq!(world.script.lock().own_lists, 1);
}

#[tokio::test]
async fn an_empty_kind_in_another_etcd_or_under_another_prefix_is_passed_on() {
    for (revision_offset, has_other_prefix) in [(-1, false), (1, false), (0, true)] {
        let world = World::new(1);
        world.script.lock().pods.clear();
        world.script.lock().revision_offset = revision_offset;
        world.memory.0.lock().has_other_prefix = has_other_prefix;
        let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
        let answer = get(&gateway, &ann, PODS, &[]).await;
        assert_eq!(source(&answer), world.servers[0].url);
        assert_eq!(reason(&gateway).unwrap(), "elsewhere");
    }
}

#[tokio::test]
async fn a_kind_that_the_cache_may_not_watch_is_passed_on_until_it_may() {
    let world = World::new(1);
    world.script.lock().watch_refusal = Some(403);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    get(&gateway, &ann, PODS, &[]).await;
    eventually("it is refused", || {
        reason(&gateway).unwrap() == "unlistable"
    })
    .await;
    world.script.lock().watch_refusal = None;
    eventually("it is listed", || world.memory.0.lock().lists == 1).await;
    eventually("it is served", || reason(&gateway).unwrap() == "shown").await;
}

#[tokio::test]
async fn a_kind_about_which_a_ready_server_never_answers_is_passed_on() {
    let world = World::new(1);
    world.script.lock().stalls = Some(|seen| seen.uri.ends_with("pods?limit=1"));
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    within_a_minute(async {
        while source(&get(&gateway, &ann, PODS, &[]).await) != world.servers[0].url {}
    })
    .await;
}

#[tokio::test]
async fn a_group_that_an_api_service_hands_on_is_passed_on() {
    let world = World::new(1);
    let service = serde_json::json!({"metadata": {"name": "v1."}, "spec": {"service": {}}});
    world.script.lock().api_services.push(service);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    assert_eq!(
        source(&get(&gateway, &ann, PODS, &[]).await),
        world.servers[0].url
    );
    assert_eq!(reason(&gateway).unwrap(), "aggregated");
}

#[tokio::test]
async fn a_kind_is_listed_again_when_its_watch_moves_to_another_process() {
    let mut world = World::new(2);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    get(&gateway, &ann, PODS, &[]).await;
    eventually("it is listed", || world.memory.0.lock().lists == 1).await;
    // The same process takes the watch again.
    end_own_watches(&world);
    eventually("it is watched again", || {
        world.script.lock().own_watches.len() == 2
    })
    .await;
    assert_eq!(world.script.lock().own_lists, 1);

    let watched = world.script.lock().own_watches[1].clone();
    world.servers.retain(|server| server.url != watched);
    end_own_watches(&world);
    eventually("it is listed again", || world.memory.0.lock().lists == 2).await;
}

#[tokio::test]
async fn an_exact_list_from_before_the_kind_was_located_is_passed_on() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    for (revision, expected) in [(REVISION, "memory"), (REVISION - 1, &world.servers[0].url)] {
        let list = format!("{PODS}?resourceVersionMatch=Exact&resourceVersion={revision}");
        assert_eq!(source(&get(&gateway, &ann, &list, &[]).await), expected);
    }
}

#[tokio::test]
async fn the_watches_of_a_kind_end_when_the_cache_finds_it_to_lie_elsewhere() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    let watch = get(&gateway, &ann, "/api/v1/pods?watch=1", &[]).await;
    assert_eq!(source(&watch), "memory");
    eventually("it is listed", || world.memory.0.lock().lists == 1).await;
    world.memory.0.lock().ending = Some(Ending::Elsewhere);
    world.script.lock().watch_refusal = Some(429);
    end_own_watches(&world);
    watch.into_body().collect().await.unwrap();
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
        eventually("it is listed", || world.memory.0.lock().lists == 1).await;
        // This keeps the new check from ending.
        world.memory.0.lock().is_filling = true;
        world.memory.0.lock().ending = Some(Ending::Broken);
        world.script.lock().watch_refusal = Some(429);
        end_own_watches(&world);
        eventually("it is checked", || reason(&gateway).unwrap() == "checking").await;
        world.memory.0.lock().has_slow_read = false;
    };
    let (answer, ()) = tokio::join!(get(&gateway, &ann, "/api/v1/pods?slow=1", &[]), upgrade);
    assert_eq!(source(&answer), "429");
}

#[tokio::test]
async fn a_read_that_meets_the_end_of_a_history_is_answered_from_the_next() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    get(&gateway, &ann, PODS, &[]).await;
    eventually("it is listed", || world.memory.0.lock().lists == 1).await;
    world.memory.0.lock().ending = Some(Ending::Broken);
    let tell_the_supplier = async {
        eventually("it is met", || world.memory.0.lock().reads_after_ending > 0).await;
        world.script.lock().watch_refusal = Some(429);
        end_own_watches(&world);
        eventually("it has ended", || world.memory.0.lock().ending.is_none()).await;
        world.script.lock().watch_refusal = None;
    };
    let (answer, ()) = tokio::join!(get(&gateway, &ann, PODS, &[]), tell_the_supplier);
    assert_eq!(answer.status(), 200);
    assert_eq!(source(&answer), "memory");
}

#[tokio::test]
async fn our_continue_token_expires_if_neither_side_can_go_on_from_it() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    let answer = get(&gateway, &ann, "/api/v1/pods?continue=ours", &[]).await;
    assert_eq!(source(&answer), "410");
}

/// Where an exact list at `revision` goes.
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

#[tokio::test]
async fn a_page_that_selects_on_the_namespace_gets_kube_apiservers_own_count() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    for (limit, expected) in [("", "memory"), ("&limit=2", &world.servers[0].url)] {
        let list = format!("{PODS}?fieldSelector=metadata.namespace=a{limit}");
        assert_eq!(source(&get(&gateway, &ann, &list, &[]).await), expected);
    }
}

/// Its connections would take 15 s to count as lost, and this one even answers their pings.
#[tokio::test]
async fn a_survey_leaves_a_server_that_has_frozen_under_it() {
    let world = World::new(2);
    world.memory.0.lock().is_cut_off = true;
    let gateway = world.start();
    let are_ready = || {
        gateway
            .report()
            .apiservers
            .iter()
            .all(|it| it.problem.is_none())
    };
    eventually("both are ready", are_ready).await;
    world.script.lock().frozen = world.servers[1].url.clone();
    world.memory.0.lock().is_cut_off = false;
    let surveyed = eventually("the kinds are known", || gateway.check_ready().is_ok());
    timeout(Duration::from_secs(20), surveyed).await.unwrap();
}

/// Definitions of custom kinds are looked up in the same way.
#[tokio::test]
async fn a_copy_that_lags_is_still_checked_for_a_change_that_no_survey_has_seen() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    assert_eq!(source(&get(&gateway, &ann, PODS, &[]).await), "memory");
    world.memory.0.lock().lags_with_news = true;
    let answer = get(&gateway, &ann, "/api/v1/namespaces/a/pods/p1", &[]).await;
    assert_eq!(source(&answer), world.servers[0].url);
}

/// A restore can take the record back.
#[tokio::test]
async fn a_page_expires_by_the_record_of_defaults_under_which_the_history_began() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    assert_eq!(source(&get(&gateway, &ann, PODS, &[]).await), "memory");
    for (since, expected) in [(500, "410"), (0, "memory")] {
        eventually("they are held", || !world.memory.held_releases().is_empty()).await;
        world.memory.record(Recording::Since(since));
        world.memory.0.lock().ending = Some(Ending::Broken);
        world.script.lock().watch_refusal = Some(500);
        std::mem::take(&mut world.script.lock().watches).cancel();
        eventually("the history has ended", || {
            world.memory.0.lock().ending.is_none()
        })
        .await;
        world.script.lock().watch_refusal = None;
        let page = "/api/v1/pods?continue=ours-at-pods/a/p1";
        until_it_goes_to(&gateway, &ann, page, expected).await;
    }
}

#[tokio::test]
async fn a_kind_is_passed_on_while_the_store_will_not_record_its_defaults() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    assert_eq!(source(&get(&gateway, &ann, PODS, &[]).await), "memory");
    eventually("they are held", || !world.memory.held_releases().is_empty()).await;
    world.memory.record(Recording::Refused("it is full".into()));
    until_it_goes_to(&gateway, &ann, PODS, &world.servers[0].url).await;
    let report = gateway.report().kinds.remove(0);
    assert!(report.is_a_problem && report.reason == "unrecorded");
    assert!(report.explanation.contains("etcdctl alarm disarm"));

    world.memory.record(Recording::Since(0));
    until_it_goes_to(&gateway, &ann, PODS, "memory").await;
}

#[tokio::test]
async fn a_kind_that_moves_to_other_defaults_ends_its_watches_cleanly_and_lets_go_of_the_old() {
    let world = World::new(2);
    // It answers only once it has the new release, since a process is asked for that just once.
    world.script.lock().frozen = world.servers[1].url.clone();
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    let watch = get(&gateway, &ann, "/api/v1/pods?watch=1", &[]).await;
    assert_eq!(source(&watch), "memory");
    eventually("they are held", || {
        world.memory.held_releases() == ["v1.1.0"]
    })
    .await;

    eventually("it is watched", || {
        !world.script.lock().own_watches.is_empty()
    })
    .await;
    {
        let mut script = world.script.lock();
        (script.release, script.frozen) = ("v1.2.0".into(), script.own_watches[0].clone());
    }
    eventually("it has moved", || {
        world.memory.held_releases() == ["v1.2.0"]
    })
    .await;
    within_a_minute(watch.into_body().collect()).await.unwrap();
    until_it_goes_to(&gateway, &ann, PODS, "memory").await;
}

#[tokio::test]
async fn a_custom_kind_is_listed_only_where_the_open_api_document_has_its_new_schema() {
    const LIST: &str = "/apis/shop.example/v1/pods";
    let schema = |default| json!({"properties": {"size": {"type": "string", "default": default}}});
    let document = |it| json!({"components": {"schemas": {"example.shop.v1.Pod": schema(it)}}});
    let world = World::new(1);
    world.script.lock().open_api = document("old");
    world.script.lock().definition = Some(json!({
        "metadata": {"name": "pods.shop.example", "generation": 2, "resourceVersion": "7"},
        "spec": {
            "group": "shop.example", "names": {"plural": "pods"}, "scope": "Namespaced",
            "versions": [{"name": "v1", "served": true, "schema": {"openAPIV3Schema": schema("new")}}],
        },
        "status": {
            "acceptedNames": {"kind": "Pod", "listKind": "PodList"},
            "conditions": [{"type": "Established", "status": "True"}],
        },
    }));
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    let one = format!("{LIST}?fieldSelector=metadata.name%3Dp1");
    assert_eq!(
        source(&get(&gateway, &ann, &one, &[]).await),
        world.servers[0].url
    );
    assert!(world.seen(LIST).is_empty());

    world.script.lock().open_api = document("new");
    until_it_goes_to(&gateway, &ann, &one, "memory").await;
    eventually("it is listed", || !world.seen(LIST).is_empty()).await;
    // Whoever was passed on meanwhile may hold the old form.
    let page = get(&gateway, &ann, &format!("{LIST}?continue=ours"), &[]).await;
    assert_eq!(source(&page), "410");
}

#[tokio::test]
async fn a_streamed_list_is_left_to_a_kube_apiserver_that_refuses_those() {
    let world = World::new(1);
    world.script.lock().refuses_streamed_lists = true;
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    for (option, expected) in [
        ("", "memory"),
        ("&sendInitialEvents=true", &world.servers[0].url),
    ] {
        let watch = get(&gateway, &ann, &format!("{PODS}?watch=1{option}"), &[]).await;
        assert_eq!(source(&watch), expected);
    }
}
