//! A resume that is passed on is counted, and a client that fails the count does not fail it again.

use http_body_util::BodyExt;
use serde_json::json;

use crate::apiserver::{PODS, THINGS};
use crate::memory::{REVISION, SPLIT_REVISION};
use crate::world::{World, eventually, get};

const MARKER: &str = "/api/v1/namespaces/kube-system/events/tidemark-resume-point";
const AS_BOB: [(&str, &str); 1] = [("impersonate-user", "bob")];

#[tokio::test]
async fn only_a_resume_that_may_stand_on_several_events_starts_a_revision_earlier() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    // The first read has the cache find the kind in its store.
    get(&gateway, &ann, PODS, &[]).await;
    for (path, revision, is_counted) in [
        ("/api/v1/events", 7, true),
        ("/apis/events.k8s.io/v1/watch/namespaces/a/events", 7, true),
        ("/api/v1/events", 1, false),
        ("/api/v1/pods", 7, false),
        ("/api/v1/pods", SPLIT_REVISION, true),
        ("/apis/metrics.k8s.io/v1/nodes", 7, true),
    ] {
        let query = format!("watch=1&resourceVersion={revision}");
        get(&gateway, &ann, &format!("{path}?{query}"), &AS_BOB).await;
        let expected = match is_counted {
            true => format!("{path}?resourceVersion={}&{query}", revision - 1),
            false => format!("{path}?{query}"),
        };
        assert_eq!(world.seen(&expected).len(), 1, "{expected}");
    }
}

/// Revision 7 changed one key in the cache's store, which says nothing about any other.
#[tokio::test]
async fn every_resume_is_counted_unless_its_kind_is_known_to_lie_in_the_caches_store() {
    for reason in ["aggregated", "elsewhere", "unused"] {
        let world = World::new(1);
        if reason == "aggregated" {
            let service = json!({"metadata": {"name": "v1."}, "spec": {"service": {}}});
            world.script.lock().api_services.push(service);
        }
        world.script.lock().revision_offset = 1;
        let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
        if reason != "unused" {
            get(&gateway, &ann, PODS, &[]).await;
            assert_eq!(world.memory.0.lock().advances, 0, "{reason}");
            assert_eq!(gateway.report().kinds[0].reason, reason);
        }
        for (revision, added) in [("7", "resourceVersion=6&"), ("opaque", "")] {
            let query = format!("watch=1&resourceVersion={revision}");
            get(&gateway, &ann, &format!("{PODS}?{query}"), &AS_BOB).await;
            let passed_on = world.seen(&format!("{PODS}?{added}{query}"));
            assert_eq!(passed_on.len(), 1, "{reason} {revision}");
        }
    }
}

#[tokio::test]
async fn the_store_of_events_is_past_a_revision_before_a_client_hears_that_it_is_too_old() {
    // kube-apiserver's lists of events stay at `REVISION`, as if they had an etcd of their own.
    for (revision, markers) in [(REVISION - 1, 0), (REVISION, 1)] {
        let world = World::new(1);
        world.script.lock().events_expired_at = Some(revision);
        let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
        let uri = format!("/api/v1/events?watch=1&resourceVersion={revision}");
        let events = get(&gateway, &ann, &uri, &[]).await.into_body().collect();
        assert_eq!(events.await.unwrap().to_bytes(), "too old\n");
        assert_eq!(world.memory.0.lock().advances, 1);
        assert_eq!(world.seen(MARKER).len(), markers);
    }
}

#[tokio::test]
async fn a_second_resume_at_a_restarted_server_is_served_if_exact_lists_differ_in_one_object() {
    const OLD: i64 = REVISION - 1;
    let list = |revision: i64, token: &str, items: &[(&str, i64)]| {
        let item = |(name, at): &(&str, i64)| json!({"metadata": {"name": name, "resourceVersion": at.to_string()}});
        let metadata = json!({"resourceVersion": revision.to_string(), "continue": token});
        json!({"metadata": metadata, "items": Vec::from_iter(items.iter().map(item))})
    };
    let before = [("a", 5), ("b", 6)];
    for (listed_at, token, after, is_served) in [
        (OLD, "", &before[..], true),
        (OLD, "", &[("a", 5), ("b", REVISION)], true),
        (OLD, "", &[("a", 5)], true),
        (OLD, "", &[("b", REVISION)], false),
        (OLD, "", &[], false),
        (OLD, "more", &before, false),
        (REVISION, "", &before, false),
    ] {
        let world = World::new(1);
        world.script.lock().things = [list(listed_at, token, &before), list(REVISION, "", after)];
        let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
        let resume = |revision| format!("{THINGS}?watch=1&resourceVersion={revision}");
        let first = get(&gateway, &ann, &resume(REVISION), &AS_BOB).await;
        let events = first.into_body().collect().await.unwrap();
        assert!(events.to_bytes().starts_with(br#"{"type":"ERROR""#));
        for (revision, is_served) in [(REVISION, is_served), (OLD, false)] {
            get(&gateway, &ann, &resume(revision), &AS_BOB).await;
            let uncounted = world.seen(&resume(revision)).len();
            assert_eq!(uncounted, usize::from(is_served), "{revision} {after:?}");
        }
    }
}

#[tokio::test]
async fn a_list_is_made_consistent_while_the_watch_cache_stands_at_a_refused_revision() {
    const OLD: i64 = REVISION - 1;
    let world = World::new(1);
    let list = |at: i64| json!({"metadata": {"resourceVersion": at.to_string()}});
    world.script.lock().things = [list(OLD), list(REVISION)];
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    let is_made_consistent = async |options: &str| {
        let consistent = format!("{THINGS}?labelSelector=a");
        let before = world.seen(&consistent).len();
        get(
            &gateway,
            &ann,
            &format!("{consistent}&resourceVersion={options}"),
            &AS_BOB,
        )
        .await;
        world.seen(&consistent).len() > before
    };
    assert!(!is_made_consistent("0").await);
    let resume = format!("{THINGS}?watch=1&resourceVersion={OLD}");
    let refusal = get(&gateway, &ann, &resume, &AS_BOB).await;
    refusal.into_body().collect().await.unwrap();
    assert!(is_made_consistent("0").await);
    assert!(is_made_consistent(&OLD.to_string()).await);
    assert!(!is_made_consistent(&format!("{OLD}&resourceVersionMatch=Exact")).await);
    assert!(!is_made_consistent(&REVISION.to_string()).await);

    world.script.lock().things[0] = list(REVISION);
    is_made_consistent("0").await;
    assert!(!is_made_consistent("0").await);
}

#[tokio::test]
async fn a_forbidden_event_is_reported_until_the_right_is_granted() {
    let world = World::new(1);
    world.script.lock().events_expired_at = Some(REVISION);
    world.script.lock().forbids_the_marker = true;
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    let uri = format!("/api/v1/events?watch=1&resourceVersion={REVISION}");
    let events = get(&gateway, &ann, &uri, &[]).await.into_body().collect();
    assert_eq!(events.await.unwrap().to_bytes(), "too old\n");
    let problem = || gateway.report().missing_right;
    assert!(problem().unwrap().contains("rights.yaml"));

    world.script.lock().forbids_the_marker = false;
    eventually("it has written the event", || problem().is_none()).await;
}

#[tokio::test]
async fn only_the_first_page_of_a_list_waits_for_a_revision_that_can_be_watched() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    for (uri, advances) in [
        ("/api/v1/events", 1),
        ("/api/v1/pods?watch=1", 1),
        ("/api/v1/events?continue=5", 0),
        ("/api/v1/namespaces/a/events/b", 0),
        ("/apis/just-defined.example/v1/things", 1),
    ] {
        get(&gateway, &ann, uri, &AS_BOB).await;
        let counted = std::mem::take(&mut world.memory.0.lock().advances);
        assert_eq!(counted, advances, "{uri}");
    }
}
