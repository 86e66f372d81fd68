//! Which kube-apiservers may replay a kind's long past.

use futures::StreamExt;
use tidemark_gateway::Replayed;

use crate::apiserver::PODS;
use crate::world::{World, eventually, until_it_goes_to};

#[tokio::test]
async fn no_past_is_replayed_by_a_kube_apiserver_that_keeps_the_kind_in_another_etcd() {
    for (offset, servers_used) in [(0, 2), (1, 1)] {
        let world = World::new(2);
        let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
        until_it_goes_to(&gateway, &ann, PODS, "memory").await;
        let are_ready = || (gateway.report().apiservers.iter()).all(|it| it.problem.is_none());
        eventually("both are ready", are_ready).await;
        let watches = || world.script.lock().own_watches.clone();
        eventually("it is watched", || watches().len() == 1).await;

        world.script.lock().revision_offset = offset;
        let past = world.memory.0.lock().long_past.take().unwrap();
        let servers = past.apiservers();
        assert_eq!(servers.len(), 2);
        for server in &servers {
            // The followed one takes over from one that shows nothing, as it would in a replay.
            let watches = [server, &servers[0]].map(|it| it.replay(7, Some(8)));
            tokio::spawn(futures::stream::iter(watches).flatten().count());
        }
        eventually("both replays have begun", || watches().len() >= 3).await;
        let used = std::collections::BTreeSet::from_iter(watches());
        assert_eq!(used.len(), servers_used);
    }
}

#[tokio::test]
async fn no_past_is_replayed_from_revision_0_which_means_the_present_objects() {
    let world = World::new(1);
    let (gateway, ann) = (world.ready_gateway().await, world.certified("ann"));
    until_it_goes_to(&gateway, &ann, PODS, "memory").await;
    let past = world.memory.0.lock().long_past.take().unwrap();
    let first = past.apiservers()[0].replay(0, None).next().await;
    assert!(matches!(first, Some(Replayed::TooOld)));
}
