//! Moves a stopping cache's clients to its peers, no faster than those can take them.
//!
//! It is the connections that are spread over time. A node dials as soon as the first of its watches
//! ends, so spreading only the watches would bring nearly all handshakes at once.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidemark_net::Steering;
use tokio::time::sleep;

use crate::Cache;
use crate::timing::{DEPARTURE_GAP, LONGEST_DRAIN, LONGEST_HANDOVER, STOP_NOTICE};

/// A balancer that counts connections may send everybody to one peer, however many there are.
const MOST_SUCCESSORS: usize = 4;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Stage {
    #[default]
    Serving,
    Stopping,
    /// It is stopping, and only its weight can tell the balancer so.
    RepellingClients,
}

impl Cache {
    /// Call it once `/readyz` fails, and close the port afterwards: HAProxy holds a refused connection for
    /// a second. It takes at least `grace`. Without that, a cache that knows of no peer keeps its clients.
    pub async fn hand_over(&self, steering: &Steering, grace: Duration) {
        let successors = || self.shedding.latest().map_or(0, |it| it.advice.successors);
        *self.shedding.stage.lock() = Stage::Stopping;
        if successors() > 0 {
            sleep(STOP_NOTICE).await;
        }
        // By now it has heard whether the peers are stopping too.
        let watchers = self.hand_off.watchers.load(Relaxed);
        let period = grace.max(handover_period(watchers, successors()));
        if period.is_zero() {
            return;
        }
        // HAProxy needs no lower weight, and would still go by it when the cache is back.
        if !self.hand_off.is_checked() {
            *self.shedding.stage.lock() = Stage::RepellingClients;
        }
        steering.send_clients_away_over(period).await;
        sleep(self.hand_off.drain_time()).await;
    }
}

fn handover_period(watchers: usize, successors: usize) -> Duration {
    let for_one = DEPARTURE_GAP * watchers as u32;
    let shared = for_one.checked_div(successors.min(MOST_SUCCESSORS) as u32);
    shared.map_or(Duration::ZERO, |it| {
        it.clamp(for_one.min(LONGEST_DRAIN), LONGEST_HANDOVER)
    })
}

#[test]
fn more_peers_shorten_a_large_handover_and_a_lone_cache_makes_none() {
    let millis = |watchers| [0, 1, 2, 4, 23].map(|it| handover_period(watchers, it).as_millis());
    assert_eq!(millis(400), [0, 100, 100, 100, 100]);
    assert_eq!(millis(48_000), [0, 10_000, 6000, 3000, 3000]);
}
