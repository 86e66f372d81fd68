//! A watch from memory lasts no longer than it would at kube-apiserver.

use crate::apiserver::REVIEWS;
use crate::world::{World, eventually, until_it_goes_to, within_a_minute};

#[tokio::test]
async fn a_watch_is_told_kube_apiservers_timeout_unless_it_names_its_own() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    for (options, is_told) in [
        ("&timeoutSeconds=7", false),
        ("", true),
        ("&timeoutSeconds=0&timeout=1h", true),
    ] {
        let uri = format!("/api/v1/pods?watch=1{options}");
        until_it_goes_to(&gateway, &ann, &uri, "memory").await;
        let timeout = world.memory.0.lock().server_timeout.take();
        assert_eq!(timeout.is_some(), is_told, "{options}");
        if let Some(timeout) = timeout {
            // This kube-apiserver ends the cache's own watch at once.
            within_a_minute(timeout.length()).await;
        }
    }
}

#[tokio::test]
async fn a_watch_is_authorized_again_whenever_a_measurement_fails() {
    let world = World::new(1);
    world.script.lock().fails_measurements = true;
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    until_it_goes_to(&gateway, &ann, "/api/v1/pods?watch=1", "memory").await;
    let reviews = world.seen(REVIEWS).len();
    let timeout = world.memory.0.lock().server_timeout.take().unwrap();
    let length = tokio::spawn(timeout.length());
    let is_reviewed_twice = || world.seen(REVIEWS).len() >= reviews + 2;
    eventually("it goes on while it is allowed", is_reviewed_twice).await;
    world.script.lock().denies = true;
    assert!(within_a_minute(length).await.unwrap().is_zero());
}

/// With `--goaway-chance`, each other request could cost it the connection.
#[tokio::test]
async fn a_measurement_has_a_connection_of_its_own() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    until_it_goes_to(&gateway, &ann, "/api/v1/pods?watch=1", "memory").await;
    let timeout = world.memory.0.lock().server_timeout.take().unwrap();
    within_a_minute(timeout.length()).await;
    let seen = world.script.lock().seen.clone();
    let measurement = seen.iter().find(|it| it.uri.ends_with("tidemark.timeout"));
    let own = measurement.unwrap().connection;
    assert!(world.seen("/version").iter().all(|it| it.connection != own));
}
