//! A watch from memory lasts no longer than it would at kube-apiserver.

use crate::world::{World, until_it_goes_to, within_a_minute};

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
