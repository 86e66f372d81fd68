//! What the cache cannot do in time it leaves to kube-apiserver, and one caller's trouble stays its own.

use std::collections::HashMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use http_body_util::BodyExt;
use tidemark_gateway::{Gateway, Reach};
use tidemark_net::Peer;
use tidemark_replica::Verdict;
use tokio::task::JoinSet;

use crate::apiserver::{PODS, REVIEWS, Seen};
use crate::world::{World, eventually, get, source, uncertified, within_a_minute};

const ONE_POD: &str = "/api/v1/namespaces/a/pods/p1";
const TOKEN: [(&str, &str); 1] = [("authorization", "Bearer good")];

fn is_from(seen: &Seen, user: &str) -> bool {
    seen.headers
        .get("x-remote-user")
        .is_some_and(|it| it == user)
}

/// Starts a read of each of these. They end with the result.
fn start_reads(
    gateway: &Arc<Gateway>,
    peer: &Peer,
    uris: impl Iterator<Item = String>,
) -> JoinSet<String> {
    let read = |uri: String| {
        let (gateway, peer) = (gateway.clone(), peer.clone());
        async move { source(&get(&gateway, &peer, &uri, &[]).await) }
    };
    uris.map(read).collect()
}

/// So it is while an admission webhook for every resource is down.
#[tokio::test]
async fn a_cache_starts_and_passes_reads_on_while_every_review_fails() {
    let world = World::new(1);
    world.script.lock().reviews_fail = true;
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    for uri in [ONE_POD, PODS, "/api/v1/pods?watch=1&resourceVersion=7"] {
        let by_certificate = get(&gateway, &ann, uri, &[]).await;
        let by_token = get(&gateway, &uncertified(), uri, &TOKEN).await;
        assert_eq!(
            [source(&by_certificate), source(&by_token)],
            [&*world.servers[0].url; 2]
        );
        let [first, second] = &world.seen(uri)[..] else {
            panic!("they were not passed on once each")
        };
        assert!(is_from(first, "ann") && second.certificate.is_none());
    }
}

#[tokio::test]
async fn a_watch_returns_to_memory_once_reviews_work_again() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    world.script.lock().reviews_fail = true;
    let watch = get(
        &gateway,
        &ann,
        "/api/v1/pods?watch=1&resourceVersion=7",
        &[],
    )
    .await;
    assert_eq!(source(&watch), world.servers[0].url);
    world.script.lock().reviews_fail = false;
    assert_eq!(source(&get(&gateway, &ann, PODS, &[]).await), "memory");
    let end = within_a_minute(watch.into_body().collect()).await;
    end.expect("it ends cleanly");
}

#[tokio::test]
async fn a_watch_that_kube_apiserver_never_begins_to_answer_returns_to_memory_too() {
    const WATCH: &str = "/api/v1/pods?watch=1&resourceVersion=7";
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    world.script.lock().reviews_fail = true;
    world.script.lock().stalls = Some(|seen| seen.uri == WATCH);
    let watches = start_reads(&gateway, &ann, [WATCH.into()].into_iter());
    eventually("it is passed on", || !world.seen(WATCH).is_empty()).await;
    world.script.lock().reviews_fail = false;
    assert_eq!(source(&get(&gateway, &ann, PODS, &[]).await), "memory");
    assert_eq!(within_a_minute(watches.join_all()).await, ["429"]);
    assert_eq!(source(&get(&gateway, &ann, WATCH, &[]).await), "memory");
}

#[tokio::test]
async fn a_resume_is_not_left_to_a_kube_apiserver_that_is_starting() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    assert_eq!(source(&get(&gateway, &ann, PODS, &[]).await), "memory");
    world.script.lock().is_unready = true;
    world.script.lock().reviews_fail = true;
    eventually("it is seen to be unready", || {
        gateway.check_ready().is_err()
    })
    .await;
    let resume = "/api/v1/pods?watch=1&resourceVersion=7";
    let refusal = get(&gateway, &ann, resume, &[]).await;
    assert_eq!(source(&refusal), "429");
    assert!(refusal.headers().contains_key("retry-after"));

    // Nor is it if the server gets ready while the review is on its way.
    world.script.lock().stalls = Some(|seen| seen.uri == REVIEWS);
    let earlier = world.seen(REVIEWS).len();
    let resumes = start_reads(&gateway, &ann, [resume.into()].into_iter());
    eventually("its review stalls", || world.seen(REVIEWS).len() > earlier).await;
    world.script.lock().is_unready = false;
    assert_eq!(resumes.join_all().await, ["429"]);
}

#[tokio::test]
async fn a_resume_with_no_review_is_left_to_a_kube_apiserver_that_lacks_only_etcd() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    assert_eq!(source(&get(&gateway, &ann, PODS, &[]).await), "memory");
    world.script.lock().has_lost_etcd = true;
    world.script.lock().reviews_fail = true;
    eventually("that is seen", || gateway.reach() == Reach::WithoutStore).await;
    let resume = "/api/v1/pods?watch=1&resourceVersion=7";
    let watch = get(&gateway, &ann, resume, &[]).await;
    assert_eq!(source(&watch), world.servers[0].url);
}

#[tokio::test]
async fn a_streamed_list_is_passed_on_as_a_consistent_read_unless_it_names_a_future_revision() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    world.script.lock().reviews_fail = true;
    let list = "/api/v1/pods?watch=1&sendInitialEvents=true&allowWatchBookmarks=true";
    let naming = |revision| format!("{list}&resourceVersion={revision}");
    for revision in [0, 100, 101] {
        get(&gateway, &ann, &naming(revision), &[]).await;
    }
    assert_eq!(
        [list, &naming(101)].map(|uri| world.seen(uri).len()),
        [2, 1]
    );
}

#[tokio::test]
async fn only_a_few_of_a_storms_lists_reach_kube_apiserver() {
    let world = World::new(1);
    let gateway = world.ready_gateway().await;
    get(&gateway, &world.certified("ann"), PODS, &[]).await;
    world.script.lock().reviews_fail = true;
    world.script.lock().stalls = Some(|seen| seen.uri == PODS);
    let mut nodes = JoinSet::new();
    for node in Vec::from_iter((0..40).map(|number| world.certified(&format!("node-{number}")))) {
        let gateway = gateway.clone();
        nodes.spawn(async move { source(&get(&gateway, &node, PODS, &[]).await) });
    }
    for _ in 0..32 {
        assert_eq!(
            within_a_minute(nodes.join_next()).await.unwrap().unwrap(),
            "429"
        );
    }
    eventually("the others have arrived", || world.seen(PODS).len() == 8).await;
}

#[tokio::test]
async fn a_watch_that_was_passed_on_while_etcd_was_down_returns_to_memory() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    gateway.set_store_down(true);
    let watch = get(
        &gateway,
        &ann,
        "/api/v1/pods?watch=1&resourceVersion=7",
        &[],
    )
    .await;
    assert_eq!(source(&watch), world.servers[0].url);
    gateway.set_store_down(false);
    let end = within_a_minute(watch.into_body().collect()).await;
    end.expect("it ends cleanly");
}

#[tokio::test]
async fn a_passed_on_watch_without_bookmarks_stays_until_its_connection_is_dismissed() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    gateway.set_store_down(true);
    let watch = async |options| {
        let uri = format!("{PODS}?watch=1&resourceVersion=7{options}");
        get(&gateway, &ann, &uri, &[]).await.into_body()
    };
    let mut plain = watch("").await.collect();
    let resumable = watch("&allowWatchBookmarks=true").await.collect();
    ann.connection.close_gracefully();
    assert!((&mut plain).now_or_never().is_none());
    within_a_minute(resumable).await.expect("it ends cleanly");
    assert!((&mut plain).now_or_never().is_none());
    ann.connection.dismiss();
    within_a_minute(plain).await.expect("it ends cleanly");
}

#[tokio::test]
async fn a_cache_that_takes_long_to_fill_passes_no_list_on_and_takes_its_watches_back() {
    let world = World::new(1);
    world.memory.0.lock().is_filling = true;
    world.memory.0.lock().is_cut_off = true;
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    assert_eq!(source(&get(&gateway, &ann, PODS, &[]).await), "429");
    let watch = get(
        &gateway,
        &ann,
        "/api/v1/pods?watch=1&resourceVersion=7",
        &[],
    )
    .await;
    assert_eq!(source(&watch), world.servers[0].url);
    world.memory.0.lock().is_filling = false;
    world.memory.0.lock().is_cut_off = false;
    let end = within_a_minute(watch.into_body().collect()).await;
    end.expect("it ends cleanly");
}

/// So it is while the caller's priority level is full.
#[tokio::test]
async fn a_caller_whose_reviews_stall_is_passed_on_and_holds_up_nobody_else() {
    let world = World::new(1);
    let gateway = world.ready_gateway().await;
    world.script.lock().stalls = Some(|seen| seen.uri == REVIEWS && is_from(seen, "busy"));
    let names = (0..200).map(|number| format!("/api/v1/namespaces/a/pods/p{number}"));
    let stalled = start_reads(&gateway, &world.certified("busy"), names);
    eventually("its reviews stall", || world.seen(REVIEWS).len() >= 16).await;
    assert_eq!(
        source(&get(&gateway, &world.certified("ann"), PODS, &[]).await),
        "memory"
    );
    assert_eq!(stalled.join_all().await, vec![&*world.servers[0].url; 200]);
}

#[tokio::test]
async fn a_get_does_not_wait_for_the_cache_to_fill() {
    let world = World::new(1);
    world.memory.0.lock().is_filling = true;
    let response = get(&world.start(), &world.certified("ann"), ONE_POD, &[]).await;
    assert_eq!(source(&response), world.servers[0].url);
}

#[tokio::test]
async fn requests_avoid_a_server_that_has_not_answered_an_earlier_one() {
    let world = World::new(2);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    eventually("both are ready", || {
        gateway
            .report()
            .apiservers
            .iter()
            .all(|it| it.problem.is_none())
    })
    .await;
    world.script.lock().stalls = Some(|seen| seen.uri == "/stalled");
    let _stalled = start_reads(&gateway, &ann, ["/stalled".into()].into_iter());
    eventually("it has arrived", || world.seen("/stalled").len() == 1).await;
    for _ in 0..10 {
        assert_ne!(
            source(&get(&gateway, &ann, "/other", &[]).await),
            world.seen("/stalled")[0].server
        );
    }
}

#[tokio::test]
async fn a_read_with_a_token_leaves_a_frozen_server() {
    let world = World::new(2);
    let (gateway, robot) = (world.ready_gateway().await, uncertified());
    eventually("both are ready", || {
        gateway
            .report()
            .apiservers
            .iter()
            .all(|it| it.problem.is_none())
    })
    .await;
    world.script.lock().frozen = world.servers[0].url.clone();
    let reads = join_all((0..4).map(|_| get(&gateway, &robot, "/other", &TOKEN)));
    for response in within_a_minute(reads).await {
        assert_eq!(source(&response), world.servers[1].url);
    }
    assert!(
        world.seen("/other").len() > 4,
        "none went to the frozen one"
    );
}

/// Go closes a connection on which 400 requests wait for a handler, and counts cancelled ones too.
#[tokio::test]
async fn no_connection_carries_enough_cancelled_requests_to_be_closed_for_them() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    world.script.lock().stalls = Some(|seen| seen.uri == "/stalled");
    for round in 1..=10 {
        let mut reads = start_reads(&gateway, &ann, (0..50).map(|_| "/stalled".into()));
        eventually("they have arrived", || {
            world.seen("/stalled").len() == 50 * round
        })
        .await;
        reads.shutdown().await;
    }
    let mut carried = HashMap::<_, usize>::new();
    for seen in world.seen("/stalled") {
        *carried.entry(seen.connection).or_default() += 1;
    }
    assert!(carried.values().all(|count| *count < 400), "{carried:?}");
}

/// A node that is cut off from the others sees the same, while etcd goes on taking writes.
#[tokio::test]
async fn a_streamed_list_is_refused_while_neither_side_has_etcd() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    gateway.set_store_down(true);
    for revision in [0, 7] {
        let uri = format!(
            "{PODS}?watch=1&sendInitialEvents=true&allowWatchBookmarks=true&resourceVersion={revision}"
        );
        assert_eq!(source(&get(&gateway, &ann, &uri, &[]).await), "429");
    }
}

/// Like `source`, but it gives the type and the code of a watch's first event if that is the gateway's own.
async fn outcome(response: http::Response<axum::body::Body>) -> String {
    let source = source(&response);
    if source != "200" {
        return source;
    }
    let body = axum::body::to_bytes(response.into_body(), usize::MAX).await;
    let event: serde_json::Value = serde_json::from_slice(&body.unwrap()).unwrap();
    format!(
        "{} {}",
        event["type"].as_str().unwrap(),
        event["object"]["code"]
    )
}

#[tokio::test]
async fn nothing_that_goes_on_from_a_revision_is_passed_on_while_revisions_are_in_doubt() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    let ask = async |uri: &str| outcome(get(&gateway, &ann, uri, &[]).await).await;
    assert_eq!(ask(PODS).await, "memory");
    world.script.lock().reviews_fail = true;
    let passed_on = &*world.servers[0].url;
    for (uri, refusal) in [
        ("pods?watch=1&resourceVersion=7", Some("ERROR 410")),
        ("pods?continue=ours-at-pods/a/p1", Some("410")),
        ("events?watch=1&resourceVersion=7", Some("ERROR 410")),
        ("watch/events?resourceVersion=7000", Some("ERROR 410")),
        ("events?continue=theirs", Some("410")),
        ("events?resourceVersion=7&limit=1", Some("410")),
        (
            "events?resourceVersion=7&resourceVersionMatch=Exact",
            Some("410"),
        ),
        ("events", None),
        ("events?resourceVersion=7", None),
        ("events?resourceVersion=0&limit=1", None),
        ("events?watch=1&resourceVersion=0", None),
        (
            "events?watch=1&resourceVersion=7&sendInitialEvents=true",
            None,
        ),
    ] {
        let uri = format!("/api/v1/{uri}");
        world.memory.0.lock().verdict = Verdict::Trusted;
        assert_eq!(ask(&uri).await, passed_on, "{uri}");
        for (verdict, refusal) in [
            (Verdict::Reused, refusal),
            (Verdict::Unexplained, refusal.and(Some("429"))),
        ] {
            world.memory.0.lock().unnoticed_verdict = Some(verdict);
            // A list on the same connection proves nothing.
            ask("/api/v1/events").await;
            assert_eq!(ask(&uri).await, refusal.unwrap_or(passed_on), "{uri}");
        }
        world.memory.0.lock().unnoticed_verdict = None;
    }
}

#[tokio::test]
async fn only_creations_and_nodes_leases_are_written_while_revisions_are_in_doubt() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    let (pod, passed_on) = ("/api/v1/namespaces/a/pods/b", &*world.servers[0].url);
    let lease = "/apis/coordination.k8s.io/v1/namespaces/kube-node-lease/leases/n1";
    for (method, uri, way) in [
        ("PUT", pod, "429"),
        ("PATCH", pod, "429"),
        ("DELETE", pod, "429"),
        ("POST", "/api/v1/namespaces/a/pods", passed_on),
        ("POST", "/api/v1/namespaces/binding/pods", passed_on),
        ("POST", "/api/v1/namespaces/a/pods/b/eviction", "429"),
        ("POST", "/api/v1/namespaces/a/pods/b/evictio%6E/", "429"),
        ("POST", "/api/v1/namespaces/a/pods/b/binding", "429"),
        ("POST", "/api/v1/namespaces/a/bindings", "429"),
        ("PUT", lease, passed_on),
    ] {
        for verdict in [Verdict::Reused, Verdict::Unexplained] {
            world.memory.0.lock().verdict = verdict;
            let write = http::Request::builder().method(method).uri(uri);
            let write = write.body(Default::default()).unwrap();
            assert_eq!(source(&gateway.respond(&ann, write).await), way, "{method}");
        }
    }
}

#[tokio::test]
async fn a_cache_that_is_cut_off_keeps_its_last_verdict_on_restores() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    world.memory.0.lock().was_restored = true;
    world.memory.0.lock().is_cut_off = true;
    for (verdict, way) in [
        (Verdict::Trusted, &*world.servers[0].url),
        (Verdict::Reused, "ERROR 410"),
    ] {
        world.memory.0.lock().verdict = verdict;
        for headers in [&[][..], &[("impersonate-user", "bob")]] {
            let resume = "/api/v1/events?watch=1&resourceVersion=7";
            let answer = get(&gateway, &ann, resume, headers).await;
            assert_eq!(outcome(answer).await, way);
        }
    }
}

#[tokio::test]
async fn a_persons_list_of_a_namespace_leaves_a_large_kind_that_is_listed_but_late() {
    let world = World::new(1);
    world.script.lock().more_pods = 150_000;
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    assert_eq!(source(&get(&gateway, &ann, PODS, &[]).await), "memory");
    eventually("it is listed", || world.memory.0.lock().lists == 1).await;
    let late = get(&gateway, &ann, "/api/v1/namespaces/a/pods?slow=1", &[]);
    assert_eq!(source(&within_a_minute(late).await), world.servers[0].url);
}
