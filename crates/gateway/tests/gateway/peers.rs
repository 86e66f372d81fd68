//! Who may ask a cache for a kind as another cache does.

use crate::apiserver::PODS;
use crate::world::{World, get, source, uncertified, until_it_goes_to};

#[tokio::test]
async fn only_a_caller_who_may_read_the_whole_kind_is_given_it_and_nothing_is_passed_on() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    until_it_goes_to(&gateway, &ann, PODS, "memory").await;
    let pods = format!("/tidemark/v1/shown{PODS}");
    let ask = async |peer, uri: &str, headers| source(&get(&gateway, peer, uri, headers).await);
    let (stranger, as_other) = (uncertified(), [("impersonate-user", "bob")]);

    assert_eq!(ask(&ann, &pods, &[]).await, "memory");
    assert_eq!(
        ask(&ann, &format!("{pods}?awaits=past"), &[]).await,
        "memory"
    );
    assert_eq!(ask(&stranger, &pods, &[]).await, "401");
    assert_eq!(ask(&ann, &pods, &as_other).await, "403");
    for narrower in ["/api/v1/namespaces/a/pods", "/api/v1/pods?labelSelector=a"] {
        let uri = format!("/tidemark/v1/shown{narrower}");
        assert_eq!(ask(&ann, &uri, &[]).await, "403");
    }
    world.script.lock().denies = true;
    assert_eq!(ask(&ann, &pods, &[]).await, "403");
    assert!(world.seen(&pods).is_empty());
}
