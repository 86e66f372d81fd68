//! Lets a filling cache tell whether a resuming client has just left a cache that works.
//!
//! A balancer that counts connections prefers the empty cache, so it brings every routine reconnect
//! there. Such a client is served sooner if it is sent on. But when all caches are filling, passing
//! the fleet round would only slow them down. The client's revision tells the two apart: only a
//! cache that works can have given it one that the store reached after this fill began.

use std::time::Duration;

use tidemark_history::Revision;
use tokio::time::Instant;

/// A revision is news for one to two of these, in case the cache that gave it has stopped since.
const STEP: Duration = Duration::from_millis(100);

/// The revisions that clients have resumed from during one fill.
pub struct Sightings {
    stale_through: Revision,
    /// The highest one as of `stepped`.
    ageing: Revision,
    highest: Revision,
    stepped: Instant,
}

impl Sightings {
    /// For a fill that begins now, with the store at `start`.
    pub fn new(start: Revision) -> Self {
        Self {
            stale_through: start,
            ageing: start,
            highest: start,
            stepped: Instant::now(),
        }
    }

    /// Notes a client's revision, and says whether it shows that another cache works.
    pub fn is_news(&mut self, revision: Revision) -> bool {
        if self.stepped.elapsed() >= STEP {
            self.stale_through = std::mem::replace(&mut self.ageing, self.highest);
            self.stepped = Instant::now();
        }
        self.highest = self.highest.max(revision);
        revision > self.stale_through
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn clients_from_before_the_fill_are_no_news() {
        let mut sightings = Sightings::new(Revision(100));
        for revision in 1..=100 {
            assert!(!sightings.is_news(Revision(revision)));
            sleep(STEP / 10).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn clients_of_working_caches_stay_news_although_one_cache_trails_the_other() {
        let mut sightings = Sightings::new(Revision(100));
        for head in 110..1000 {
            assert!(sightings.is_news(Revision(head)) && sightings.is_news(Revision(head - 5)));
            sleep(STEP / 10).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_that_keeps_coming_back_stops_being_news() {
        let (mut sightings, began) = (Sightings::new(Revision(100)), Instant::now());
        while sightings.is_news(Revision(101)) {
            sleep(STEP / 4).await;
        }
        assert_eq!(began.elapsed(), 2 * STEP);
    }
}
