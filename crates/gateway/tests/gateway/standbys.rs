//! What the other kube-apiservers do for a cache when one has frozen.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::StreamExt;
use futures::future::join_all;
use serde_json::json;
use tidemark_gateway::{Archive, Standbys};

use crate::apiserver::PODS;
use crate::world::{World, eventually, get, source, until_it_goes_to, within_a_minute};

#[tokio::test]
async fn a_standby_gets_the_watch_and_the_fetches_of_a_frozen_kube_apiserver() {
    let world = World::new(2);
    let pod = json!({"metadata": {"namespace": "a", "name": "b", "resourceVersion": "7"}});
    world.script.lock().pods = vec![pod];
    let gateway = world.ready_gateway().await;
    until_it_goes_to(&gateway, &world.certified("ann"), PODS, "memory").await;
    let watches = || world.script.lock().own_watches.clone();
    eventually("it is watched", || !watches().is_empty()).await;
    let past = world.memory.0.lock().long_past.take().unwrap();
    let defaults = past.defaults().await.unwrap();
    let standbys = Arc::new(Standbys::new(past, defaults));
    tokio::select! {
        never = standbys.keep_looking() => match never {},
        () = eventually("there is a standby", || standbys.are_known()) => {}
    }

    let followed = watches().pop().unwrap();
    world.script.lock().frozen = followed.clone();
    tokio::spawn(standbys.watch(7).count());
    let fetched = standbys.fetch("a", b"b", 7).await;
    assert_eq!(fetched.map(|it| it.revision), Ok(7));
    eventually("the other is watched", || {
        watches().last() != Some(&followed)
    })
    .await;
}

/// The others fail their `/readyz` too, whenever they ask the member of etcd on the same machine.
#[tokio::test]
async fn a_read_leaves_a_frozen_kube_apiserver_although_no_other_is_ready() {
    let world = World::new(2);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    let are_ready = || (gateway.report().apiservers.iter()).all(|it| it.problem.is_none());
    eventually("both are ready", are_ready).await;
    world.script.lock().frozen = world.servers[0].url.clone();
    world.script.lock().has_lost_etcd = true;
    let reads = [(); 4].map(|()| get(&gateway, &ann, "/api", &[]));
    for answer in within_a_minute(join_all(reads)).await {
        assert_eq!(source(&answer), world.servers[1].url);
    }
}

#[tokio::test]
async fn a_kube_apiserver_stays_in_use_if_etcd_holds_up_one_of_its_checks() {
    static HAS_STALLED: AtomicBool = AtomicBool::new(false);
    let world = World::new(1);
    let gateway = world.ready_gateway().await;
    let checks = world.seen("/readyz").len();
    world.script.lock().stalls = Some(|it| it.uri == "/readyz" && !HAS_STALLED.swap(true, Relaxed));
    eventually("it is checked again", || {
        assert!(gateway.report().apiservers[0].problem.is_none());
        world.seen("/readyz").len() >= checks + 3
    })
    .await;
}
