//! A client's certificate counts only while kube-apiserver trusts its authority.

use std::sync::Arc;

use http_body_util::BodyExt;
use tidemark_gateway::Gateway;

use crate::apiserver::{PODS, Seen};
use crate::world::{
    OtherAuthority, World, eventually, get, metrics, source, until_it_goes_to, within_a_minute,
};

fn bundle(world: &World, others: &[&OtherAuthority]) -> String {
    let own = std::fs::read_to_string(world.directory.path().join("ca.crt")).unwrap();
    others.iter().fold(own, |pem, other| pem + &other.pem)
}

/// Writes the copy that `--ca` names.
fn write_copy(world: &World, others: &[&OtherAuthority]) {
    let copy = world.directory.path().join("copy.crt");
    std::fs::write(copy, bundle(world, others)).unwrap();
}

fn start(world: &World) -> Arc<Gateway> {
    world.start_trusting(&world.directory.path().join("copy.crt"))
}

/// kube-apiserver trusts these authorities, and `--ca` has them too.
fn trusting(servers: usize, others: &[&OtherAuthority]) -> World {
    let mut world = World::new(servers);
    world.restart_trusting(&bundle(&world, others));
    world.script.lock().authorities = bundle(&world, others);
    write_copy(&world, others);
    world
}

fn drop_at(world: &World, server: usize, pem: &str) {
    let url = world.servers[server].url.clone();
    (world.script.lock().dropped_authorities).insert(url, pem.to_owned());
}

fn namesakes() -> [OtherAuthority; 2] {
    ["kubernetes"; 2].map(World::other_authority)
}

async fn answer_to(gateway: &Gateway, authority: &OtherAuthority) -> String {
    source(&get(gateway, &authority.client, PODS, &[]).await)
}

/// Both the published list and `--ca` still hold it.
#[tokio::test]
async fn an_authority_that_the_handshake_no_longer_names_vouches_for_nobody() {
    let retired = World::other_authority("retired");
    let world = trusting(1, &[&retired]);
    let gateway = start(&world);
    assert_eq!(answer_to(&gateway, &retired).await, "memory");

    let at_apiserver = world.directory.path().join("client-ca.crt");
    std::fs::write(at_apiserver, bundle(&world, &[])).unwrap();
    until_it_goes_to(&gateway, &retired.client, "/other", "401").await;
    assert_eq!(answer_to(&gateway, &retired).await, "401");
    until_it_goes_to(&gateway, &world.certified("ann"), PODS, "memory").await;
    assert_eq!(gateway.check_ready(), Ok(()));
}

/// The handshakes and the published list are the same in all these cases.
#[tokio::test]
async fn of_two_namesakes_only_the_one_that_kube_apiserver_has_kept_counts() {
    let [first, second] = &namesakes();
    for (kept, dropped) in [(first, second), (second, first)] {
        let world = trusting(1, &[first, second]);
        world.install_probe(kept);
        world.install_probe(dropped);
        let gateway = start(&world);
        for authority in [kept, dropped] {
            assert_eq!(answer_to(&gateway, authority).await, "memory");
        }

        drop_at(&world, 0, &dropped.pem);
        until_it_goes_to(&gateway, &dropped.client, PODS, "401").await;
        for gateway in [&gateway, &start(&world)] {
            assert_eq!(answer_to(gateway, dropped).await, "401");
            assert_eq!(answer_to(gateway, kept).await, "memory");
            assert_eq!(gateway.check_ready(), Ok(()));
        }

        // The copy is edited the other way than kube-apiserver's file.
        write_copy(&world, &[dropped]);
        for gateway in [&gateway, &start(&world)] {
            assert_eq!(answer_to(gateway, dropped).await, "401");
        }
    }
}

#[tokio::test]
async fn a_namesake_with_no_probe_is_refused_with_the_command_that_ends_that() {
    let [old, new] = &namesakes();
    let world = trusting(1, &[old, new]);
    write_copy(&world, &[old]);
    let gateway = start(&world);
    assert_eq!(answer_to(&gateway, old).await, "429");
    let why = gateway.check_ready().unwrap_err();
    assert!(why.contains("tidemark certs --probe"), "{why}");
    assert_eq!(gateway.report().untried_authorities, Some(why));

    world.install_probe(old);
    until_it_goes_to(&gateway, &old.client, PODS, "memory").await;
    assert_eq!(gateway.report().untried_authorities, None);
}

#[tokio::test]
async fn while_a_key_is_untried_the_metrics_refuse_whomever_the_other_paths_do() {
    let [kept, dropped, untried] = &["kubernetes"; 3].map(World::other_authority);
    let of_etcd = &World::other_authority("etcd-ca");
    let world = trusting(1, &[kept, dropped, untried]);
    write_copy(&world, &[kept, dropped, untried, of_etcd]);
    world.install_probe(kept);
    world.install_probe(dropped);
    drop_at(&world, 0, &dropped.pem);
    let gateway = start(&world);
    let mut statuses = Vec::new();
    for authority in [kept, dropped, untried, of_etcd] {
        let of_pods = get(&gateway, &authority.client, PODS, &[]).await.status();
        let of_metrics = metrics(&gateway, &authority.client, &[]).await;
        statuses.push((of_pods.as_u16(), of_metrics));
    }
    assert_eq!(statuses, [200, 401, 429, 401].map(|it| (it, it)));
}

/// That is the first step of a rotation, which goes node by node.
#[tokio::test]
async fn adding_a_namesake_locks_out_no_client_of_the_old_key() {
    let [old, new] = &namesakes();
    let mut world = trusting(2, &[old]);
    world.install_probe(old);
    let gateway = start(&world);
    assert_eq!(answer_to(&gateway, old).await, "memory");

    drop_at(&world, 0, &new.pem);
    world.script.lock().authorities += &new.pem;
    write_copy(&world, &[old, new]);
    until_it_goes_to(&gateway, &new.client, PODS, "429").await;
    assert_eq!(answer_to(&gateway, old).await, "memory");
    assert_eq!(gateway.check_ready(), Ok(()));
    assert!(gateway.report().untried_authorities.is_some());

    // Only the second server has the new key, and then that one stops.
    world.install_probe(new);
    until_it_goes_to(&gateway, &new.client, PODS, "401").await;
    world.servers.pop();
    let has_stopped = || gateway.report().apiservers[1].problem.is_some();
    eventually("it has stopped", has_stopped).await;
    // It counts as gone at its second check.
    let checks = world.seen("/readyz").len();
    eventually("it is gone", || world.seen("/readyz").len() > checks + 2).await;
    assert_eq!(answer_to(&gateway, old).await, "memory");
    assert_eq!(answer_to(&gateway, new).await, "401");
    assert_eq!(gateway.check_ready(), Ok(()));
}

#[tokio::test]
async fn a_server_that_has_stopped_keeps_no_key_trusted_that_the_other_then_drops() {
    let [kept, dropped] = &namesakes();
    let mut world = trusting(2, &[kept, dropped]);
    world.install_probe(kept);
    world.install_probe(dropped);
    let gateway = start(&world);
    until_it_goes_to(&gateway, &dropped.client, PODS, "memory").await;

    world.servers.pop();
    drop_at(&world, 0, &dropped.pem);
    until_it_goes_to(&gateway, &dropped.client, PODS, "401").await;
    until_it_goes_to(&gateway, &kept.client, PODS, "memory").await;
    assert_eq!(answer_to(&gateway, dropped).await, "401");
}

#[tokio::test]
async fn a_key_keeps_its_verdict_while_its_probe_gets_no_answer() {
    let [kept, dropped] = &namesakes();
    let world = trusting(1, &[kept, dropped]);
    world.install_probe(kept);
    world.install_probe(dropped);
    drop_at(&world, 0, &dropped.pem);
    let gateway = start(&world);
    assert_eq!(answer_to(&gateway, kept).await, "memory");

    const CHECK: &str = "/tidemark/front-proxy-check";
    world.script.lock().stalls =
        Some(|seen| seen.uri == CHECK && !seen.headers.contains_key("x-remote-user"));
    // Each round tries both, so the first has been given up by the time of the third.
    let checks = world.seen(CHECK).len();
    eventually("it goes on", || world.seen(CHECK).len() > checks + 4).await;
    assert_eq!(answer_to(&gateway, kept).await, "memory");
    assert_eq!(answer_to(&gateway, dropped).await, "401");
}

/// The handshake names the front proxies' authorities too.
#[tokio::test]
async fn an_authority_whose_name_is_left_only_for_front_proxies_vouches_for_no_client() {
    let [of_clients, namesake] = &namesakes();
    for of_proxies in [of_clients, namesake] {
        let world = trusting(1, &[of_clients]);
        world.script.lock().proxy_authorities = of_proxies.pem.clone();
        world.install_probe(of_clients);
        let gateway = start(&world);
        assert_eq!(answer_to(&gateway, of_clients).await, "memory");
        drop_at(&world, 0, &of_clients.pem);
        until_it_goes_to(&gateway, &of_clients.client, PODS, "401").await;
    }
}

#[tokio::test]
async fn the_front_proxys_certificate_is_the_probe_of_its_own_authority() {
    let world = World::new(1);
    world.script.lock().proxy_authorities = bundle(&world, &[]);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    assert_eq!(source(&get(&gateway, &ann, PODS, &[]).await), "memory");
    drop_at(&world, 0, &bundle(&world, &[]));
    until_it_goes_to(&gateway, &ann, PODS, "401").await;
}

async fn make_unready(world: &World, gateway: &Gateway) {
    world.script.lock().is_unready = true;
    eventually("it is not ready", || gateway.check_ready().is_err()).await;
    // A reading that had begun is over after these.
    let checks = world.seen("/readyz").len();
    eventually("it stays so", || world.seen("/readyz").len() > checks + 4).await;
}

#[tokio::test]
async fn a_kube_apiserver_that_is_not_ready_can_drop_a_key() {
    let [kept, dropped] = &namesakes();
    let world = trusting(1, &[kept, dropped]);
    world.install_probe(kept);
    world.install_probe(dropped);
    let gateway = start(&world);
    assert_eq!(answer_to(&gateway, dropped).await, "memory");
    make_unready(&world, &gateway).await;
    drop_at(&world, 0, &dropped.pem);
    until_it_goes_to(&gateway, &dropped.client, PODS, "401").await;
}

#[tokio::test]
async fn a_kube_apiserver_that_is_not_ready_can_drop_a_front_proxy() {
    let world = World::new(1);
    world.script.lock().proxy_authorities = bundle(&world, &[]);
    let (gateway, proxy) = (world.ready_gateway().await, world.certified("front-proxy"));
    let answer = async || get(&gateway, &proxy, PODS, &[("x-remote-user", "ann")]).await;
    assert_eq!(source(&answer().await), "memory");
    let is_disbelieved = async || {
        let body = answer().await.into_body().collect().await.unwrap();
        String::from_utf8_lossy(&body.to_bytes()).contains("believe this front proxy")
    };
    make_unready(&world, &gateway).await;
    assert!(!is_disbelieved().await);
    world.script.lock().refuses_the_proxy = true;
    // Trust also ends when an idle connection closes. So it must be one from before that is refused.
    let checks = || world.seen("/tidemark/front-proxy-check");
    let earlier = checks();
    let is_on_earlier = |check: &Seen| earlier.iter().any(|it| it.connection == check.connection);
    let is_asked_again = || checks()[earlier.len()..].iter().any(is_on_earlier);
    eventually("it asks the unready server again", is_asked_again).await;
    within_a_minute(async {
        while !is_disbelieved().await {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    })
    .await;
}

#[tokio::test]
async fn a_kube_apiserver_that_refuses_the_cache_can_drop_an_authority() {
    let retired = World::other_authority("retired");
    let world = trusting(1, &[&retired]);
    let gateway = start(&world);
    assert_eq!(answer_to(&gateway, &retired).await, "memory");
    world.script.lock().hides_its_process = true;
    let at_apiserver = world.directory.path().join("client-ca.crt");
    std::fs::write(at_apiserver, bundle(&world, &[])).unwrap();
    until_it_goes_to(&gateway, &retired.client, PODS, "401").await;
}

#[tokio::test]
async fn a_refused_probe_counts_although_no_namesake_is_published() {
    let replaced = World::other_authority("kubernetes");
    let world = trusting(1, &[&replaced]);
    world.install_probe(&replaced);
    let gateway = start(&world);
    assert_eq!(answer_to(&gateway, &replaced).await, "memory");
    drop_at(&world, 0, &replaced.pem);
    until_it_goes_to(&gateway, &replaced.client, PODS, "401").await;
}

#[tokio::test]
async fn trust_lapses_unless_kube_apiserver_renews_it() {
    let [first, second] = &namesakes();
    let world = trusting(1, &[first, second]);
    world.install_probe(first);
    let gateway = start(&world);
    assert_eq!(answer_to(&gateway, first).await, "memory");

    world.script.lock().stalls =
        Some(|seen| (seen.certificate.as_ref()).is_some_and(|name| name.contains("probe")));
    until_it_goes_to(&gateway, &first.client, PODS, "429").await;
    assert!(gateway.check_ready().is_err());
    assert_eq!(metrics(&gateway, &first.client, &[]).await, 200);
    world.script.lock().stalls = None;
    until_it_goes_to(&gateway, &first.client, PODS, "memory").await;
}

#[tokio::test]
async fn groups_go_in_a_published_header_that_kube_apiserver_still_reads() {
    // If it does not say which one that is, they go in all.
    for reviews_fail in [false, true] {
        let world = World::new(1);
        world.script.lock().group_headers = vec!["x-teams"];
        world.script.lock().reviews_fail = reviews_fail;
        let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
        get(&gateway, &ann, "/other", &[]).await;
        let headers = &world.seen("/other")[0].headers;
        assert!(headers.contains_key("x-teams"));
        assert_eq!(headers.contains_key("x-remote-group"), reviews_fail);
    }
}

#[tokio::test]
async fn nobody_is_passed_on_without_groups_although_no_review_shows_that_they_are_dropped() {
    let world = World::new(1);
    world.script.lock().group_headers = vec!["x-unpublished"];
    world.script.lock().reviews_fail = true;
    let gateway = world.start();
    let says_why = || {
        gateway
            .check_ready()
            .is_err_and(|it| it.contains("reads groups from none"))
    };
    eventually("it says why it is not ready", says_why).await;
    let answer = get(&gateway, &world.certified("ann"), "/other", &[]).await;
    assert_eq!(source(&answer), "429");
}

#[tokio::test]
async fn a_key_needs_a_probe_once_the_file_has_a_namesake_that_is_not_published() {
    let [old, new] = &namesakes();
    let world = trusting(1, &[old]);
    let gateway = start(&world);
    assert_eq!(answer_to(&gateway, old).await, "memory");
    write_copy(&world, &[old, new]);
    assert_eq!(answer_to(&gateway, old).await, "429");
    // One that kube-apiserver refuses has not taken its place.
    drop_at(&world, 0, &new.pem);
    world.install_probe(new);
    until_it_goes_to(&gateway, &old.client, PODS, "memory").await;
    world.script.lock().dropped_authorities.clear();
    until_it_goes_to(&gateway, &old.client, PODS, "429").await;
    world.install_probe(old);
    until_it_goes_to(&gateway, &old.client, PODS, "memory").await;
}
