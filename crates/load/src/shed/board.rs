//! The latest report of each cache, as one server knows them.
//!
//! A cache posts to the servers that it follows, and is answered with what they have. It also posts
//! what its own followers have posted, so reports reach the store from any depth and spread from there.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::Report;

/// A cache that has been silent for this long counts as gone.
const LIFETIME: Duration = Duration::from_secs(2);
/// So many peers are a fair sample, and the answers then stop growing with the number of caches.
const SAMPLE: usize = 32;
/// About 500 KiB. Further caches go unheard, and are neither relieved nor refilled by others.
const MOST_CACHES: usize = 4096;

/// A report on its way from one server to another.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Post {
    /// Only caches of one pool can take each other's clients.
    pub pool: u64,
    /// Rises with each of its cache's reports.
    pub serial: u64,
    /// The time since it was made.
    pub age: Duration,
    /// What it says.
    pub report: Report,
}

/// Where a [`Post`] has come from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Side {
    /// From this cache, or from one that follows this server.
    Downstream,
    /// From a server that this cache follows.
    Upstream,
}

/// One server's collection of reports.
#[derive(Default)]
pub struct Board {
    /// By pool and cache.
    entries: BTreeMap<(u64, u64), Entry>,
}

struct Entry {
    post: Post,
    received: Instant,
    side: Side,
}

impl Entry {
    fn at(&self, time: Instant) -> Option<Post> {
        let age = self.post.age + time.saturating_duration_since(self.received);
        (age < LIFETIME).then_some(Post { age, ..self.post })
    }
}

impl Board {
    /// Takes in posts whose ages were true at `time`, and forgets the caches that were gone by then.
    pub fn merge(&mut self, time: Instant, side: Side, posts: impl IntoIterator<Item = Post>) {
        self.entries.retain(|_, entry| entry.at(time).is_some());
        for post in posts {
            let key = (post.pool, post.report.id);
            let is_taken = match self.entries.get(&key) {
                Some(known) => known.post.serial < post.serial,
                None => self.entries.len() < MOST_CACHES,
            };
            if is_taken {
                let received = time;
                self.entries.insert(
                    key,
                    Entry {
                        post,
                        received,
                        side,
                    },
                );
            }
        }
    }

    /// What to post upstream.
    pub fn downstream_posts(&self, now: Instant) -> impl Iterator<Item = Post> {
        let entries = self.entries.values();
        (entries.filter(|it| it.side == Side::Downstream)).filter_map(move |it| it.at(now))
    }

    /// The peers of the cache `id`. In a large pool each cache gets another sample.
    pub fn peers_of(&self, time: Instant, pool: u64, id: u64) -> impl Iterator<Item = Post> {
        let later = self.entries.range((pool, id)..=(pool, u64::MAX));
        let all = later.chain(self.entries.range((pool, 0)..(pool, id)));
        let posts = all.filter_map(move |(_, entry)| entry.at(time));
        posts.filter(move |it| it.report.id != id).take(SAMPLE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Pressure;

    fn post(pool: u64, id: u64, serial: u64) -> Post {
        let report = Report {
            id,
            pressure: Pressure::default(),
            connections: 0,
            waiting_watches: 0,
            speed: 1.0,
            capacity: 0,
            weight: 1.0,
            is_ready: true,
            has_room: true,
            is_draining: false,
        };
        let age = Duration::ZERO;
        Post {
            pool,
            serial,
            age,
            report,
        }
    }

    #[test]
    fn a_report_that_two_servers_pass_back_and_forth_still_expires() {
        let (mut now, mut a, mut b) = (Instant::now(), Board::default(), Board::default());
        a.merge(now, Side::Downstream, [post(1, 7, 2), post(1, 7, 1)]);
        for _ in 0..8 {
            assert_eq!(
                Vec::from_iter(a.peers_of(now, 1, 0).map(|it| it.serial)),
                [2]
            );
            b.merge(now, Side::Downstream, a.downstream_posts(now));
            now += LIFETIME / 8;
            a.merge(now, Side::Downstream, b.downstream_posts(now));
        }
        assert_eq!(a.peers_of(now, 1, 0).count(), 0);
    }

    #[test]
    fn a_cache_hears_a_bounded_sample_of_its_own_pool_and_posts_none_of_it_back() {
        let (now, mut board) = (Instant::now(), Board::default());
        board.merge(now, Side::Upstream, (0..200).map(|id| post(id % 2, id, 1)));
        let peers = Vec::from_iter(board.peers_of(now, 0, 190).map(|it| it.report.id));
        let expected = (192..200).chain(0..).step_by(2).take(SAMPLE);
        assert_eq!(peers, Vec::from_iter(expected));
        assert_eq!(board.downstream_posts(now).count(), 0);
    }
}
