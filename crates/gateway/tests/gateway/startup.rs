//! No caller is refused on the word of a kube-apiserver that is not ready.

use axum::body::Body;
use futures::future::join_all;
use http::Request;
use tidemark_gateway::{Gateway, Reach};
use tidemark_net::Peer;

use crate::apiserver::PODS;
use crate::world::{World, eventually, get, source, uncertified, within_a_minute};

const GUARDED: &str = "/guarded";
const PROXIED: &str = "/api/v1/nodes/n/proxy/guarded";
const CHECK: &str = "/readyz?exclude=etcd&exclude=etcd-readiness";
const TOKEN: [(&str, &str); 1] = [("authorization", "Bearer good")];
const BAD_TOKEN: [(&str, &str); 1] = [("authorization", "Bearer bad")];

async fn status(gateway: &Gateway, peer: &Peer, uri: &str, headers: &[(&str, &str)]) -> u16 {
    get(gateway, peer, uri, headers).await.status().as_u16()
}

async fn post(gateway: &Gateway, peer: &Peer, uri: &str) -> u16 {
    let request = Request::post(uri).body(Body::from("written")).unwrap();
    gateway.respond(peer, request).await.status().as_u16()
}

async fn make_unready(world: &World, gateway: &Gateway) {
    world.script.lock().is_unready = true;
    eventually("it is noticed", || gateway.check_ready().is_err()).await;
}

#[tokio::test]
async fn a_refusal_counts_only_once_kube_apiserver_has_started() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    world.script.lock().denies = true;
    let statuses = async || {
        [
            status(&gateway, &ann, GUARDED, &[]).await,
            status(&gateway, &uncertified(), GUARDED, &TOKEN).await,
            status(&gateway, &uncertified(), GUARDED, &BAD_TOKEN).await,
            status(&gateway, &uncertified(), GUARDED, &[]).await,
        ]
    };
    make_unready(&world, &gateway).await;
    assert_eq!(statuses().await, [429; 4]);
    world.script.lock().denies = false;
    assert_eq!(statuses().await, [200, 200, 429, 429]);
    world.script.lock().denies = true;
    world.script.lock().has_lost_etcd = true;
    world.script.lock().is_unready = false;
    eventually("it has started", || gateway.reach() == Reach::WithoutStore).await;
    assert_eq!(statuses().await, [403, 403, 401, 401]);
}

#[tokio::test]
async fn a_review_that_an_unready_server_denies_neither_allows_a_read_nor_passes_it_on() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    // A token's reviews leave the front proxy's connection unasked, as a new one is.
    let list = within_a_minute(get(&gateway, &uncertified(), PODS, &TOKEN)).await;
    assert_eq!(source(&list), "memory");
    world.script.lock().denies = true;
    make_unready(&world, &gateway).await;
    for uri in ["?watch=1&resourceVersion=7", "?resourceVersion=0"].map(|it| [PODS, it].concat()) {
        assert_eq!(status(&gateway, &ann, &uri, &[]).await, 429);
        assert!(world.seen(&uri).is_empty());
    }
}

#[tokio::test]
async fn a_starting_process_at_a_ready_address_refuses_nobody_and_is_left() {
    let world = World::new(1);
    let gateway = world.ready_gateway().await;
    // The cache's own connection stays with the first process, as behind a balancer.
    world.script.lock().starting_process = Some(1);
    world.script.lock().process = 1;
    assert_eq!(status(&gateway, &uncertified(), GUARDED, &TOKEN).await, 429);
    world.script.lock().process = 0;
    assert_eq!(status(&gateway, &uncertified(), GUARDED, &TOKEN).await, 200);
}

#[tokio::test]
async fn a_restart_since_the_last_check_refuses_no_stranger() {
    let world = World::new(1);
    let gateway = world.ready_gateway().await;
    world.script.lock().is_unready = true;
    assert_eq!(status(&gateway, &uncertified(), GUARDED, &[]).await, 429);
}

#[tokio::test]
async fn a_write_is_sent_once_and_not_at_all_if_it_may_act_before_its_refusal() {
    let world = World::new(2);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    world.script.lock().denies = true;
    make_unready(&world, &gateway).await;
    for (uri, times_sent) in [(GUARDED, 1), (PROXIED, 0)] {
        assert_eq!(post(&gateway, &ann, uri).await, 429);
        assert_eq!(world.seen(uri).len(), times_sent, "{uri}");
    }
    world.script.lock().is_unready = false;
    eventually("it is ready", || gateway.check_ready().is_ok()).await;
    assert_eq!(post(&gateway, &ann, PROXIED).await, 403);
}

#[tokio::test]
async fn real_refusals_cost_one_check_for_each_connection() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    world.script.lock().denies = true;
    for _ in 0..10 {
        let burst = join_all((0..20).map(|_| status(&gateway, &ann, GUARDED, &[])));
        assert_eq!(within_a_minute(burst).await, [403; 20]);
    }
    assert_eq!(world.seen(GUARDED).len(), 200);
    assert_eq!(world.seen(CHECK).len(), 1);
}
