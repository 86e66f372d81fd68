//! Replays from a model of the watch cache, which breaks watches off and forgets single changes.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use parking_lot::Mutex;

use super::schedule::STEPS;
use super::*;
use crate::showing::Replayed;
use crate::showing::Version;

const HEAD: i64 = 100_000;

struct Model {
    changes: Vec<Change>,
    /// How many of those it has forgotten, and how many more it forgets with each watch.
    forgotten: Mutex<usize>,
    forgets: usize,
    random: Mutex<SmallRng>,
    most_watches: usize,
    names_oldest: bool,
    /// Watches from before this revision are a hundred times slower.
    slow_below: i64,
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
            most_watches: random.random_range(1..9),
            names_oldest: forgets == 0 && random.random(),
            slow_below: random.random_range(0..HEAD),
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
        let pause = Duration::from_millis(if after < self.slow_below { 100 } else { 1 });
        let late = move |replayed| async move {
            tokio::time::sleep(pause).await;
            replayed
        };
        futures::stream::iter(sent).then(late).boxed()
    }

    fn oldest_accepted(&self) -> Option<i64> {
        (self.names_oldest).then(|| self.changes[*self.forgotten.lock()].version.revision - 1)
    }

    fn most_watches(&self) -> usize {
        self.most_watches
    }
}

#[tokio::test(start_paused = true)]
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
            // It takes the kind for a busy one, and so opens many watches.
            let replayer = Replayer {
                changes_per_revision: 1.0,
                is_urgent: Arc::new(move |after| after < seed as i64 * 50),
                ..Replayer::new(vec![cache.clone(); 1 + seed as usize / 3 % 3])
            };
            let replayed = replayer.replay(after, 99_000, usize::MAX).await;
            assert_eq!(
                replayed.changes,
                cache.between(replayed.floor, 99_000),
                "seed {seed}"
            );
            let oldest = cache.changes[*cache.forgotten.lock()].version.revision;
            let highest = match forgotten + forgets {
                0 => after,
                _ => oldest + HEAD / STEPS,
            };
            assert!((after..=highest).contains(&replayed.floor), "seed {seed}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_replay_that_does_not_fit_ends_early_and_says_so() {
    let cache = Model::new(1, 0, 0);
    let replayed = replay(cache.clone(), 10, 99_000, 1000).await;
    assert!(replayed.changes.len() <= 100);
    assert_eq!(replayed.changes, cache.between(replayed.floor, 99_000));
}

/// A change in every revision. Its first watch brings 1,000 a second, and every other 10,000.
#[derive(Default)]
struct OneSlowServer(Mutex<usize>);

impl WatchCache for OneSlowServer {
    fn replay(&self, after: i64, _: Option<i64>) -> BoxStream<'static, Replayed> {
        let mut watches = self.0.lock();
        *watches += 1;
        let pause = Duration::from_millis(if *watches == 1 { 100 } else { 10 });
        let change = move |revision| async move {
            if revision % 100 == 0 {
                tokio::time::sleep(pause).await;
            }
            let (namespace, name, object) = Default::default();
            let version = Version {
                namespace,
                name,
                revision,
                object,
            };
            Replayed::Change(Change {
                version,
                is_deletion: false,
            })
        };
        futures::stream::iter(after + 1..).then(change).boxed()
    }

    fn most_watches(&self) -> usize {
        3
    }
}

#[tokio::test(start_paused = true)]
async fn quick_readers_take_over_from_a_slow_one_with_few_more_watches() {
    let (servers, began) = (Arc::<OneSlowServer>::default(), Instant::now());
    let replayed = replay(servers.clone(), 10_000, HEAD, usize::MAX).await;
    let revisions = replayed.changes.iter().map(|it| it.version.revision);
    assert!(revisions.eq(10_001..=HEAD));
    // This is virtual time. The slow one's own share would take 30 s.
    assert!(began.elapsed() < Duration::from_secs(6));
    assert!(*servers.0.lock() <= 8);
}

/// It forgets 3,000 revisions a second, and takes 0.4 s to answer a watch.
struct Forgetting {
    since: Instant,
    refused_at: Arc<Mutex<i64>>,
}

impl WatchCache for Forgetting {
    fn replay(&self, after: i64, _: Option<i64>) -> BoxStream<'static, Replayed> {
        let (since, refused_at) = (self.since, self.refused_at.clone());
        let answer = async move {
            tokio::time::sleep(Duration::from_millis(400)).await;
            let oldest = 10_000 + 3 * since.elapsed().as_millis() as i64;
            *refused_at.lock() = oldest;
            match after < oldest {
                true => Replayed::TooOld,
                false => Replayed::Through(HEAD),
            }
        };
        futures::stream::once(answer).boxed()
    }

    fn oldest_accepted(&self) -> Option<i64> {
        Some(*self.refused_at.lock())
    }
}

#[tokio::test(start_paused = true)]
async fn the_third_watch_catches_the_end_of_a_watch_cache_that_goes_on_forgetting() {
    let (since, refused_at) = (Instant::now(), Arc::default());
    let cache = Arc::new(Forgetting { since, refused_at });
    let replayed = replay(cache, 9_000, HEAD, usize::MAX).await;
    assert_eq!(replayed.floor, 10_000 + 3 * 1200 + 1);
}

/// Every watch brings only this, or breaks off at once.
struct Saying(fn(i64) -> Option<Replayed>);

impl WatchCache for Saying {
    fn replay(&self, after: i64, _: Option<i64>) -> BoxStream<'static, Replayed> {
        futures::stream::iter(self.0(after)).boxed()
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_servers_own_word_shows_that_it_has_no_more() {
    for (server, is_unanswered) in [
        (Saying(|_| None), true),
        (Saying(|_| Some(Replayed::TooOld)), false),
        (Saying(|after| Some(Replayed::Through(after))), false),
    ] {
        let replayed = replay(Arc::new(server), 10, 500, usize::MAX).await;
        assert_eq!(
            (replayed.floor, replayed.is_unanswered),
            (500, is_unanswered)
        );
    }
}

/// A change in every revision, of which it forgets 3,000 a second. It takes so long to open a watch, and
/// ends each after 10,000 changes.
struct Full {
    since: Instant,
    first: i64,
    opening: Duration,
    watches: Mutex<usize>,
}

impl Full {
    fn new(first: i64, opening_millis: u64) -> Arc<Self> {
        Arc::new(Self {
            since: Instant::now(),
            first,
            opening: Duration::from_millis(opening_millis),
            watches: Mutex::default(),
        })
    }
}

impl WatchCache for Full {
    fn replay(&self, after: i64, _: Option<i64>) -> BoxStream<'static, Replayed> {
        *self.watches.lock() += 1;
        let (oldest, opening) = (self.oldest_accepted().unwrap(), self.opening);
        let opened = async move {
            tokio::time::sleep(opening).await;
            match after < oldest + 3 * opening.as_millis() as i64 {
                true => futures::stream::iter([Replayed::TooOld]).boxed(),
                false => OneSlowServer(1.into())
                    .replay(after, None)
                    .take(10_000)
                    .boxed(),
            }
        };
        futures::stream::once(opened).flatten().boxed()
    }

    fn oldest_accepted(&self) -> Option<i64> {
        Some(self.first + 3 * self.since.elapsed().as_millis() as i64)
    }
}

#[tokio::test(start_paused = true)]
async fn changes_that_are_about_to_be_forgotten_come_from_whichever_server_is_well() {
    for well in 0..3 {
        let servers = [0, 1, 2].map(|it| Full::new(9000, if it == well { 50 } else { 4000 }));
        let replayer = Replayer {
            is_urgent: Arc::new(|after| after < 25_000),
            ..Replayer::new(servers.map(|it| it as _).into())
        };
        let replayed = replayer.replay(10_000, HEAD, usize::MAX).await;
        let revisions = replayed.changes.iter().map(|it| it.version.revision);
        assert!(revisions.eq(10_001..=HEAD), "{well}: {}", replayed.floor);
    }
}

#[tokio::test(start_paused = true)]
async fn healthy_servers_get_a_watch_for_each_half_second_and_a_restarted_one_shortens_no_past() {
    for (firsts, most_watches) in [([0; 3], 22), ([0, 90_000, 0], 40), ([90_000, 0, 0], 40)] {
        let servers = firsts.map(|first| Full::new(first, 50));
        let replayer = Replayer::new(servers.clone().map(|it| it as _).into());
        let replayed = replayer.replay(10_000, HEAD, usize::MAX).await;
        assert_eq!((replayed.floor, replayed.changes.len()), (10_000, 90_000));
        let watches: usize = servers.iter().map(|it| *it.watches.lock()).sum();
        assert!(watches <= most_watches, "{watches}");
    }
}

#[tokio::test(start_paused = true)]
async fn what_was_read_before_a_hole_is_kept_apart() {
    /// It forgets up to revision 25,000 as soon as its first watch has ended.
    struct Overtaking(Arc<Full>);

    impl WatchCache for Overtaking {
        fn replay(&self, after: i64, _: Option<i64>) -> BoxStream<'static, Replayed> {
            if *self.0.watches.lock() > 0 && after < 25_000 {
                return futures::stream::iter([Replayed::TooOld]).boxed();
            }
            self.0.replay(after, None)
        }

        fn oldest_accepted(&self) -> Option<i64> {
            Some(25_000)
        }

        fn most_watches(&self) -> usize {
            1
        }
    }

    let server = Arc::new(Overtaking(Full::new(0, 0)));
    let replayed = replay(server, 10_000, 30_000, usize::MAX).await;
    let revisions = |all: &[Change]| Vec::from_iter(all.iter().map(|it| it.version.revision));
    assert_eq!(
        revisions(&replayed.changes),
        Vec::from_iter(25_002..=30_000)
    );
    assert_eq!(
        revisions(&replayed.before_hole),
        Vec::from_iter(10_001..19_999)
    );
}

/// A change in every revision. It opens a watch in 0.3 s, and ends it after 5,500 changes, which take 2.5 s.
#[derive(Default)]
struct Saturated(Mutex<usize>);

impl WatchCache for Saturated {
    fn replay(&self, after: i64, _: Option<i64>) -> BoxStream<'static, Replayed> {
        *self.0.lock() += 1;
        let watch = OneSlowServer(1.into()).replay(after, None).take(5500);
        let slowed = watch.chunks(100).enumerate().then(|(nth, run)| async move {
            tokio::time::sleep(Duration::from_millis(if nth == 0 { 300 } else { 30 })).await;
            futures::stream::iter(run)
        });
        slowed.flatten().boxed()
    }
}

#[tokio::test(start_paused = true)]
async fn saturated_servers_get_their_watches_side_by_side() {
    let (servers, began) = (
        [(); 3].map(|()| Arc::<Saturated>::default()),
        Instant::now(),
    );
    let replayer = Replayer {
        changes_per_revision: 1.0,
        ..Replayer::new(servers.clone().map(|it| it as _).into())
    };
    let replayed = replayer.replay(10_000, HEAD, usize::MAX).await;
    let revisions = replayed.changes.iter().map(|it| it.version.revision);
    assert!(revisions.eq(10_001..=HEAD));
    let watches: usize = servers.iter().map(|it| *it.0.lock()).sum();
    // This is virtual time. One watch after another at each server would take 14 s, and 17 watches.
    let took = began.elapsed();
    assert!(
        took < Duration::from_secs(3) && watches <= 24,
        "{took:?}, {watches}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_replay_that_cannot_reach_far_enough_is_abandoned_at_the_first_refusals() {
    for openings in [[50; 3], [300, 300, 1400]] {
        let servers = openings.map(|opening| Full::new(50_000, opening));
        let began = Instant::now();
        let replayer = Replayer {
            is_useless_above: Arc::new(|floor| floor > 20_000),
            is_doubtful: true,
            changes_per_revision: 1.0,
            ..Replayer::new(servers.clone().map(|it| it as _).into())
        };
        let replayed = replayer.replay(10_000, HEAD, usize::MAX).await;
        assert_eq!((replayed.floor, replayed.changes.len()), (HEAD, 0));
        assert_eq!(servers.map(|it| *it.watches.lock()), [1; 3]);
        // It names what the quickest server had when it refused, and ends with the slowest one's refusal.
        let oldest = 50_000 + 3 * openings[0] as i64;
        assert_eq!(replayed.abandoned_at, Some(oldest + 1));
        assert!(began.elapsed() < Duration::from_millis(openings[2] + 50));
    }
}

#[tokio::test(start_paused = true)]
async fn the_followed_server_takes_over_from_one_that_shows_nothing() {
    let replayer = Replayer {
        changes_per_revision: 1.0,
        ..Replayer::new(vec![Full::new(0, 50), Arc::new(Saying(|_| None))])
    };
    let replayed = replayer.replay(10_000, HEAD, usize::MAX).await;
    let revisions = replayed.changes.iter().map(|it| it.version.revision);
    assert!(revisions.eq(10_001..=HEAD) && !replayed.is_unanswered);
}
