//! Replays from a model of the watch cache, which breaks watches off and forgets single changes.

use futures::stream::BoxStream;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::showing::Version;

const HEAD: i64 = 100_000;

struct Model {
    changes: Vec<Change>,
    /// How many of those it has forgotten, and how many more it forgets with each watch.
    forgotten: Mutex<usize>,
    forgets: usize,
    random: Mutex<SmallRng>,
}

impl Model {
    /// Up to three changes of 10 bytes in each 250th revision, so that segments end at such revisions.
    fn new(seed: u64, forgotten: usize, forgets: usize) -> Arc<Self> {
        let mut random = SmallRng::seed_from_u64(seed);
        let changes = (250..HEAD).step_by(250).flat_map(|revision| {
            (0..random.random_range(0..4)).map(move |nth| Change {
                version: Version {
                    namespace: String::new(),
                    name: vec![nth],
                    revision,
                    object: vec![0; 10].into(),
                },
                is_deletion: nth == 2,
            })
        });
        Arc::new(Self {
            changes: changes.collect(),
            forgotten: forgotten.into(),
            forgets,
            random: random.into(),
        })
    }

    fn between(&self, after: i64, through: i64) -> Vec<Change> {
        let is_in = |it: &&Change| (after + 1..=through).contains(&it.version.revision);
        self.changes.iter().filter(is_in).cloned().collect()
    }
}

impl WatchCache for Model {
    fn replay(&self, after: i64, _: Option<i64>) -> BoxStream<'static, Replayed> {
        let mut forgotten = self.forgotten.lock();
        *forgotten = (*forgotten + self.forgets).min(self.changes.len() - 1);
        let kept = &self.changes[*forgotten..];
        if *forgotten > 0 && after < kept[0].version.revision - 1 {
            return futures::stream::iter([Replayed::TooOld]).boxed();
        }
        let later = kept
            .iter()
            .filter(|it| it.version.revision > after)
            .cloned();
        let all = later.map(Replayed::Change).chain([Replayed::Through(HEAD)]);
        let sent = Vec::from_iter(all.take(self.random.lock().random_range(8..40)));
        futures::stream::iter(sent).boxed()
    }
}

#[tokio::test]
async fn whatever_breaks_off_or_is_forgotten_a_replay_has_every_change_after_its_floor_once() {
    for seed in 0..600 {
        let (forgotten, forgets) = (
            seed as usize / 3 * (seed as usize % 3),
            seed as usize % 3 / 2,
        );
        let cache = Model::new(seed, forgotten, forgets);
        // The watch cache accepts this revision even if it has forgotten a part of the next.
        let after = cache.changes[forgotten].version.revision - 1;
        for after in [after, after / 2] {
            let replayed = replay(cache.clone(), after, 99_000, usize::MAX).await;
            assert_eq!(
                replayed.changes,
                cache.between(replayed.floor, 99_000),
                "seed {seed}"
            );
            let oldest = cache.changes[*cache.forgotten.lock()].version.revision;
            let highest = match forgotten + forgets {
                0 => after,
                _ => oldest + ((HEAD / MAX_SEGMENTS) >> HALVINGS),
            };
            assert!((after..=highest).contains(&replayed.floor), "seed {seed}");
        }
    }
}

#[tokio::test]
async fn a_replay_that_does_not_fit_ends_early_and_says_so() {
    let cache = Model::new(1, 0, 0);
    let replayed = replay(cache.clone(), 10, 99_000, 1000).await;
    assert!(replayed.changes.len() <= 100);
    assert_eq!(replayed.changes, cache.between(replayed.floor, 99_000));
}
