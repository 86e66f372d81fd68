//! Sends watchers to other caches while this one cannot resume them.
//!
//! When it loses its window to compaction, a cache that did not lag still can. This one does not
//! know whether there is another, and a balancer may bring a client straight back. So for a while it
//! ends such a client's watch again, and only then says "too old".

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

/// All that a client loses if there is no other cache.
const PERIOD: Duration = Duration::from_secs(3);
/// Keeps a client that is sent off, and brought straight back, from spinning.
const MIN_PAUSE: Duration = Duration::from_millis(25);

pub struct Evacuation {
    /// When the latest one from the present history began.
    began: watch::Receiver<Option<Instant>>,
}

impl Evacuation {
    pub fn new(began: watch::Receiver<Option<Instant>>) -> Self {
        Self { began }
    }

    /// Whether it concerns a watch that was asked for at `arrived`.
    pub fn began_since(&self, arrived: Instant) -> bool {
        *self.began.borrow() >= Some(arrived)
    }

    /// Completes once [`Evacuation::began_since`] holds.
    pub async fn wait_since(&self, arrived: Instant) {
        let mut began = self.began.clone();
        _ = began.wait_for(|began| *began >= Some(arrived)).await;
    }

    /// While it lasts: how long to hold a client that came back before sending it off again. That
    /// doubles each time, so a client gets eight tries and does not spin.
    pub fn pause(&self) -> Option<Duration> {
        let elapsed = self.began.borrow().as_ref()?.elapsed();
        (elapsed < PERIOD).then(|| elapsed.max(MIN_PAUSE).min(PERIOD - elapsed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_client_that_keeps_coming_back_is_sent_off_a_few_times_and_no_more() {
        let (window_lost, losses) = watch::channel(None);
        let (evacuation, began) = (Evacuation::new(losses), Instant::now());
        assert_eq!(evacuation.pause(), None);
        window_lost.send_replace(Some(began));
        let mut tries = 0;
        while let Some(pause) = evacuation.pause() {
            tokio::time::sleep(pause).await;
            tries += 1;
        }
        assert_eq!((tries, began.elapsed()), (8, PERIOD));
        assert!(evacuation.began_since(began) && !evacuation.began_since(Instant::now()));
    }
}
