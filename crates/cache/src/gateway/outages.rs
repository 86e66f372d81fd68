//! Keeps clients from being worse off at this cache than at kube-apiserver, when something fails.

use std::convert::Infallible;
use std::time::Duration;

use tidemark_gateway::{Gateway, Reach, WATCHES_OUTLAST_STORE};
use tidemark_net::Steering;
use tokio::time::{Instant, sleep};

use crate::Cache;

const INTERVAL: Duration = Duration::from_millis(100);
/// Several of the mirror's heartbeats.
pub(super) const USUAL_STALENESS: Duration = Duration::from_secs(1);

/// Acts on what the cache and its gateway know between them.
pub async fn follow_outages(cache: &Cache, gateway: &Gateway, steering: &Steering) -> Infallible {
    let (mut earlier_reach, mut store_last_up) = (gateway.reach(), Instant::now());
    loop {
        sleep(INTERVAL).await;
        let reach = gateway.reach();
        if reach == Reach::Gone && earlier_reach != Reach::Gone {
            tracing::warn!("no kube-apiserver can be used, so clients are sent away");
            steering.send_clients_away();
        }
        earlier_reach = reach;
        // If only the cache had lost etcd, its clients would be better off at another.
        let is_store_down = reach == Reach::WithoutStore
            && (cache.mirror.as_ref()).is_some_and(|it| !it.is_current_within(USUAL_STALENESS));
        if !is_store_down {
            store_last_up = Instant::now();
        }
        gateway.set_store_down(is_store_down);
        let keeps_watchers = is_store_down && store_last_up.elapsed() < WATCHES_OUTLAST_STORE;
        cache.hand_off.keep_watchers(keeps_watchers);
    }
}
