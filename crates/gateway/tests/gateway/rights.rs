//! Memory answers only those whom kube-apiserver allows.

use std::time::Duration;

use futures::future::join_all;
use serde_json::Value;

use crate::apiserver::{PODS, REVIEWS};
use crate::world::{World, eventually, get, source, uncertified};

#[tokio::test]
async fn only_a_known_and_allowed_caller_is_answered_from_memory() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    let apiserver = &*world.servers[0].url;
    for (peer, header, expected) in [
        (&ann, ("accept", "*/*"), "memory"),
        (&ann, ("impersonate-user", "bob"), apiserver),
        (
            &ann,
            ("accept", "application/json;as=Table;g=meta.k8s.io;v=v1"),
            apiserver,
        ),
        (&uncertified(), ("authorization", "Bearer good"), "memory"),
        (&uncertified(), ("authorization", "Bearer bad"), apiserver),
        (&uncertified(), ("accept", "*/*"), apiserver),
    ] {
        assert_eq!(
            source(&get(&gateway, peer, PODS, &[header]).await),
            expected,
            "{header:?}"
        );
    }
    world.script.lock().denies = true;
    assert_eq!(
        source(&get(&gateway, &world.certified("bob"), PODS, &[]).await),
        apiserver
    );
}

#[tokio::test]
async fn only_an_authenticated_caller_counts_among_the_clients() {
    let world = World::new(1);
    let gateway = world.ready_gateway().await;
    for (peer, header, expected) in [
        (world.certified("ann"), ("accept", "*/*"), 1),
        (uncertified(), ("authorization", "Bearer good"), 1),
        (uncertified(), ("authorization", "Bearer bad"), 0),
        (uncertified(), ("accept", "*/*"), 0),
    ] {
        let steering = tidemark_net::Steering::default();
        let _registered = steering.register(&peer.connection);
        get(&gateway, &peer, PODS, &[header]).await;
        assert_eq!(steering.clients(), expected, "{header:?}");
    }
}

/// Admission webhooks are shown the body of every review.
#[tokio::test]
async fn reviews_are_asked_as_the_caller_and_a_token_is_in_no_body() {
    let world = World::new(1);
    let (gateway, token) = (
        world.ready_gateway().await,
        ("authorization", "Bearer good"),
    );
    let by_token = get(&gateway, &uncertified(), PODS, &[token]).await;
    let by_certificate = get(&gateway, &world.certified("ann"), PODS, &[]).await;
    let bodies = world.script.lock().bodies.concat();
    assert!(!bodies.contains("good"), "{bodies}");
    assert_eq!([source(&by_token), source(&by_certificate)], ["memory"; 2]);

    let [robot, ann] = &world.seen(REVIEWS)[..] else {
        panic!("they were not reviewed once each")
    };
    assert_eq!(robot.certificate, None);
    assert_eq!(robot.headers["authorization"], token.1);
    assert_eq!(ann.certificate.as_deref(), Some("front-proxy"));
    assert_eq!(ann.headers["x-remote-user"], "ann");
}

#[tokio::test]
async fn equal_reads_share_a_review_whose_yes_is_not_kept() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    let answers = join_all((0..50).map(|_| get(&gateway, &ann, PODS, &[]))).await;
    assert!(answers.iter().all(|answer| source(answer) == "memory"));
    // The first read's, and one for all that came while it was under way.
    assert_eq!(world.seen(REVIEWS).len(), 2);

    world.script.lock().denies = true;
    assert_ne!(source(&get(&gateway, &ann, PODS, &[]).await), "memory");
}

#[tokio::test]
async fn what_memory_answers_is_audited_at_each_stage() {
    let mut world = World::new(1);
    let path = world.directory.path().join("audit.log");
    world.options.audit_log_path = Some(path.clone());
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    get(&gateway, &ann, "/other", &[]).await;
    let watch = get(&gateway, &ann, "/api/v1/namespaces/a/pods?watch=1", &[]).await;
    let id = watch.headers()["audit-id"].clone();
    drop(watch);

    let log = || std::fs::read_to_string(&path).unwrap();
    eventually("two events are written", || {
        log().matches('\n').count() == 2
    })
    .await;
    for (line, stage) in log().lines().zip(["ResponseStarted", "ResponseComplete"]) {
        let event: Value = serde_json::from_str(line).unwrap();
        assert_eq!(event["stage"], stage);
        assert_eq!(event["auditID"], id.to_str().unwrap());
        assert_eq!(event["verb"], "watch");
        assert_eq!(event["user"]["username"], "ann");
        assert_eq!(event["objectRef"]["namespace"], "a");
    }
}

#[tokio::test]
async fn a_refusal_that_kube_apiserver_never_sees_is_audited() {
    let mut world = World::new(1);
    let path = world.directory.path().join("audit.log");
    world.options.audit_log_path = Some(path.clone());
    let (gateway, stranger) = (world.start(), World::new(1).certified("ann"));
    assert_eq!(source(&get(&gateway, &stranger, PODS, &[]).await), "401");
    gateway.finish().await;
    let event: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    assert_eq!(event["responseStatus"]["code"], 401);
    assert_eq!(event["verb"], "list");
}

#[tokio::test]
async fn an_authority_that_only_the_port_trusts_vouches_for_nobody() {
    let (world, etcd) = (World::new(1), World::new(1));
    let (ann, stranger) = (world.certified("ann"), etcd.certified("ann"));
    let bundle = [&world, &etcd].map(|world| world.script.lock().authorities.clone());
    std::fs::write(world.directory.path().join("ca.crt"), bundle.concat()).unwrap();
    let gateway = world.ready_gateway().await;
    assert_eq!(source(&get(&gateway, &ann, PODS, &[]).await), "memory");
    assert_eq!(source(&get(&gateway, &stranger, PODS, &[]).await), "401");
}

/// kube-apiserver checks a certificate at every request. The authorities that it publishes only
/// grow, so the removal shows in `--ca` alone.
#[tokio::test]
async fn a_removed_authority_stops_vouching_for_connections_that_are_still_open() {
    let (mut world, retired) = (World::new(1), World::other_authority("retired"));
    let (ann, old) = (world.certified("ann"), retired.client);
    let bundle = [world.script.lock().authorities.clone(), retired.pem];
    let file = world.directory.path().join("bundle.crt");
    std::fs::write(&file, bundle.concat()).unwrap();
    world.script.lock().authorities = bundle.concat();
    world.restart_trusting(&bundle.concat());
    let gateway = world.start_trusting(&file);
    assert_eq!(source(&get(&gateway, &old, PODS, &[]).await), "memory");

    std::fs::write(&file, &bundle[0]).unwrap();
    let refused = async {
        while source(&get(&gateway, &old, "/other", &[]).await) != "401" {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let outcome = tokio::time::timeout(Duration::from_secs(30), refused).await;
    outcome.expect("it is still passed on as its user");
    assert_eq!(source(&get(&gateway, &ann, PODS, &[]).await), "memory");
}

#[tokio::test]
async fn an_authority_that_was_just_added_to_the_port_vouches_for_nobody() {
    let (world, etcd) = (World::new(1), World::new(1));
    let gateway = world.ready_gateway().await;
    let (ann, stranger) = (world.certified("ann"), etcd.certified("ann"));
    assert_eq!(source(&get(&gateway, &ann, PODS, &[]).await), "memory");
    let bundle = [&world, &etcd].map(|world| world.script.lock().authorities.clone());
    std::fs::write(world.directory.path().join("ca.crt"), bundle.concat()).unwrap();
    assert_eq!(source(&get(&gateway, &stranger, PODS, &[]).await), "401");
}
