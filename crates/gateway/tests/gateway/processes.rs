//! What the gateway has learned of identities and authorizers belongs to one kube-apiserver process.

use std::time::Duration;

use tidemark_gateway::Authorizer;

use crate::apiserver::PODS;
use crate::floors::override_pods;
use crate::world::{World, eventually, get, metrics, source, until_it_goes_to, within_a_minute};

#[tokio::test]
async fn a_header_that_the_process_reads_is_removed_before_it_is_published() {
    let world = World::new(1);
    world.script.lock().unpublished_user_headers = vec!["who", "who-else"];
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    // The second gets a connection of its own, because of its broken escape.
    for uri in ["/shared", "/apart%"] {
        let sent = [("who", "admin"), ("who-else", "admin"), ("cookie", "a")];
        get(&gateway, &ann, uri, &sent).await;
        let headers = &world.seen(uri)[0].headers;
        let arrived = sent.map(|(name, _)| headers.contains_key(name));
        assert_eq!(arrived, [false, false, true], "{uri}");
    }
}

#[tokio::test]
async fn an_unknown_header_is_removed_if_the_process_cannot_be_asked_about_it() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    for (uri, reviews_fail) in [("/first", true), ("/second", false)] {
        world.script.lock().reviews_fail = reviews_fail;
        get(
            &gateway,
            &ann,
            uri,
            &[("who", "admin"), ("user-agent", "a")],
        )
        .await;
        let headers = &world.seen(uri)[0].headers;
        assert_eq!(headers.contains_key("who"), !reviews_fail);
        assert_eq!(headers["user-agent"], "a");
    }
}

#[tokio::test]
async fn reviews_follow_a_balancer_that_turns_to_another_process() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    assert_eq!(source(&get(&gateway, &ann, PODS, &[]).await), "memory");
    eventually("its flags are read", || !world.seen("/flagz").is_empty()).await;
    world.script.lock().process = 1;
    world.script.lock().denying_process = Some(1);
    until_it_goes_to(&gateway, &ann, PODS, &world.servers[0].url).await;
}

#[tokio::test]
async fn declared_authorizers_are_refused_unless_the_metrics_show_them_and_no_webhook() {
    let decisions = |of| format!(r#"decisions_total{{decision="allowed",name="a",type="{of}"}}"#);
    let (node, rbac) = (&*decisions("Node"), &*decisions("RBAC"));
    for (metrics, is_refused) in [
        (vec![node, rbac], false),
        (vec![node], true),
        (vec![rbac], true),
        (vec![node, rbac, "webhook_evaluations_total"], true),
        (vec![node, rbac, "config_controller_last_config_info"], true),
    ] {
        let mut world = World::new(1);
        world.options.authorization_mode = vec![Authorizer::Node, Authorizer::Rbac];
        let lines = metrics
            .iter()
            .map(|it| format!("apiserver_authorization_{it} 1\n"));
        world.script.lock().metrics = lines.collect();
        let gateway = world.ready_gateway().await;
        eventually("it is asked", || !world.seen("/flagz").is_empty()).await;
        // Its answer has been taken in by the time that the next process is asked.
        world.script.lock().process += 1;
        eventually("the next is asked", || world.seen("/flagz").len() > 1).await;
        assert_eq!(
            gateway.report().refused_flag.is_some(),
            is_refused,
            "{metrics:?}"
        );
    }
}

#[tokio::test]
async fn a_front_proxys_certificate_opens_the_metrics_only_to_a_user_whom_it_names() {
    let world = World::new(1);
    let own = std::mem::take(&mut world.script.lock().authorities);
    // Only `--ca` takes this authority for that of clients.
    world.script.lock().proxy_authorities = own;
    let (gateway, proxy) = (world.ready_gateway().await, world.certified("front-proxy"));
    until_it_goes_to(&gateway, &proxy, PODS, "401").await;
    for (user, expected) in [("ann", 200), ("", 401), ("system:anonymous", 403)] {
        let status = metrics(&gateway, &proxy, &[("x-remote-user", user)]).await;
        assert_eq!(status, expected, "{user}");
    }
}

#[tokio::test]
async fn without_kube_apiserver_the_metrics_are_open_to_clients_but_not_to_a_front_proxy() {
    let mut world = World::new(1);
    world.servers.clear();
    let gateway = world.start();
    for (name, expected) in [("ann", 200), ("front-proxy", 401)] {
        assert_eq!(
            metrics(&gateway, &world.certified(name), &[]).await,
            expected
        );
    }
}

/// The proxy may no longer remove that header from what its own clients send.
#[tokio::test]
async fn a_front_proxy_names_no_group_in_a_header_that_kube_apiserver_has_dropped() {
    for (read, expected) in [
        (vec!["x-remote-group", "x-teams"], vec!["usual", "other"]),
        (vec!["x-remote-group"], vec!["usual"]),
    ] {
        let world = World::new(1);
        let own = world.script.lock().authorities.clone();
        world.script.lock().proxy_authorities = own;
        world.script.lock().group_headers = read;
        let (gateway, proxy) = (world.ready_gateway().await, world.certified("front-proxy"));
        let sent = [
            ("x-remote-user", "ann"),
            ("x-remote-group", "usual"),
            ("x-teams", "other"),
        ];
        get(&gateway, &proxy, "/other", &sent).await;
        let headers = &world.seen("/other")[0].headers;
        let groups = Vec::from_iter(headers.get_all("x-remote-group"));
        assert_eq!(groups, [expected, vec!["system:authenticated"]].concat());
    }
}

/// The published list keeps its authority and its name.
#[tokio::test]
async fn a_front_proxy_is_believed_only_while_kube_apiserver_takes_the_caches_own_for_one() {
    let world = World::new(1);
    let own = world.script.lock().authorities.clone();
    world.script.lock().proxy_authorities = own;
    let (gateway, proxy) = (world.ready_gateway().await, world.certified("front-proxy"));
    for (is_withdrawn, expected) in [(false, 200), (true, 429), (false, 200)] {
        world.script.lock().refuses_the_proxy = is_withdrawn;
        within_a_minute(async {
            while metrics(&gateway, &proxy, &[("x-remote-user", "ann")]).await != expected {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        })
        .await;
    }
}

#[tokio::test]
async fn a_front_proxy_is_still_believed_while_the_check_of_the_caches_own_gets_no_answer() {
    let world = World::new(1);
    let own = std::mem::take(&mut world.script.lock().authorities);
    world.script.lock().proxy_authorities = own;
    let proxy = world.certified("front-proxy");
    let (gateway, named) = (world.ready_gateway().await, [("x-remote-user", "ann")]);
    assert_eq!(source(&get(&gateway, &proxy, PODS, &named).await), "memory");
    const CHECK: &str = "/tidemark/front-proxy-check";
    world.script.lock().stalls = Some(|seen| seen.uri == CHECK);
    // The first has been given up by the time of the second.
    let checks = world.seen(CHECK).len();
    within_a_minute(async {
        while world.seen(CHECK).len() < checks + 2 {
            // A certificate that only `--ca` trusts has the settings read again.
            get(&gateway, &proxy, PODS, &[]).await;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    })
    .await;
    assert_eq!(metrics(&gateway, &proxy, &named).await, 200);
}

#[tokio::test]
async fn a_review_that_hangs_is_not_waited_for_again_and_again() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    const REVIEWS: &str = "/apis/authentication.k8s.io/v1/selfsubjectreviews";
    world.script.lock().stalls = Some(|seen| seen.uri == REVIEWS);
    // The first dial has made one, which was answered.
    world.script.lock().seen.clear();
    for uri in ["/apart%", "/shared"] {
        let answer = get(&gateway, &ann, uri, &[("x-request-id", "1")]).await;
        assert_eq!(source(&answer), world.servers[0].url);
    }
    assert_eq!(world.seen(REVIEWS).len(), 1);
}

#[tokio::test]
async fn a_kind_has_the_json_of_the_release_that_shows_it_and_not_of_the_newest() {
    let world = World::new(2);
    world.memory.0.lock().differs_by_release = true;
    world.script.lock().canary = world.servers[1].url.clone();
    // So the kind can be followed only at the older server.
    override_pods(&world);
    world.script.lock().without_override = world.servers[0].url.clone();
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    let are_ready = || (gateway.report().apiservers.iter()).all(|it| it.problem.is_none());
    eventually("both are ready", are_ready).await;
    until_it_goes_to(&gateway, &ann, PODS, "memory").await;
    let release = || world.memory.0.lock().minor_release;
    eventually("it has that release's JSON", || release() == Some(1)).await;
}
