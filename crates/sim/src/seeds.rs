//! The tests: many seeds at once, or one with its log.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::prelude::*;

use crate::check::{Count, Tally};
use crate::process::{now, take_panic};
use crate::scenario::Emphasis;
use crate::world::{self, Summary};

const DEFAULT_SEEDS: Range<u64> = 0..300;
const STARTING_SEEDS: Range<u64> = 1000..1200;
const EDGE_SEEDS: Range<u64> = 2000..2200;
const BAD_VALUE_SEEDS: Range<u64> = 4000..4100;
const CROWD_SEEDS: Range<u64> = 5000..5040;
const ROLLBACK_SEEDS: Range<u64> = 6000..6060;
const ROLLBACK_OUTSIDE_SEEDS: Range<u64> = 6100..6120;
const DEFINITION_SEEDS: Range<u64> = 7000..7080;
const ETCD_SEEDS: Range<u64> = 8000..8060;
const ETCD_RESTORE_SEEDS: Range<u64> = 9000..9060;
const RESTORE_SEEDS: Range<u64> = 10_000..10_040;
const OVERRULE_SEEDS: Range<u64> = 11_000..11_060;
const SICK_CACHE_SEEDS: Range<u64> = 12_000..12_018;
const LONG_VALUE_SEEDS: Range<u64> = 15_000..15_080;
const RESERVE_SEEDS: Range<u64> = 20_000..20_030;
const PEER_SEEDS: Range<u64> = 21_000..21_080;
const REPLAYED_SEEDS: Range<u64> = 0..66;

#[test]
fn the_promises_hold() {
    check_seeds("the_promises_hold", Emphasis::None, DEFAULT_SEEDS);
}

#[test]
fn the_promises_hold_while_caches_start() {
    let test = "the_promises_hold_while_caches_start";
    check_seeds(test, Emphasis::StartingCaches, STARTING_SEEDS);
}

#[test]
fn the_promises_hold_on_edges() {
    check_seeds("the_promises_hold_on_edges", Emphasis::Edges, EDGE_SEEDS);
}

#[test]
fn the_promises_hold_beside_bad_values() {
    let test = "the_promises_hold_beside_bad_values";
    check_seeds(test, Emphasis::BadValues, BAD_VALUE_SEEDS);
}

#[test]
fn the_promises_hold_for_remote_crowds() {
    let test = "the_promises_hold_for_remote_crowds";
    check_seeds(test, Emphasis::Crowds, CROWD_SEEDS);
}

#[test]
fn the_promises_hold_after_a_rollback() {
    let test = "the_promises_hold_after_a_rollback";
    check_seeds(test, Emphasis::Rollback, ROLLBACK_SEEDS);
}

#[test]
fn the_promises_hold_after_a_lost_write_outside_the_prefix() {
    let test = "the_promises_hold_after_a_lost_write_outside_the_prefix";
    check_seeds(test, Emphasis::RollbackOutside, ROLLBACK_OUTSIDE_SEEDS);
}

#[test]
fn the_promises_hold_while_definitions_change() {
    let test = "the_promises_hold_while_definitions_change";
    check_seeds(test, Emphasis::Definitions, DEFINITION_SEEDS);
}

#[test]
fn the_promises_hold_in_front_of_etcd() {
    let test = "the_promises_hold_in_front_of_etcd";
    check_seeds(test, Emphasis::Etcd, ETCD_SEEDS);
}

#[test]
fn the_promises_hold_across_restores_of_etcd() {
    let test = "the_promises_hold_across_restores_of_etcd";
    check_seeds(test, Emphasis::EtcdRestores, ETCD_RESTORE_SEEDS);
    // Here two watches that expired in turn once starved a third on their stream.
    if seeds_from_environment().is_none() {
        check_seeds(test, Emphasis::EtcdRestores, 0..1);
    }
}

#[test]
fn the_promises_hold_across_restores_of_the_store() {
    let test = "the_promises_hold_across_restores_of_the_store";
    check_seeds(test, Emphasis::Restores, RESTORE_SEEDS);
}

#[test]
fn the_promises_hold_across_overrules() {
    let test = "the_promises_hold_across_overrules";
    check_seeds(test, Emphasis::Overrules, OVERRULE_SEEDS);
}

#[test]
fn a_sick_cache_gives_its_watchers_away_and_gets_them_back() {
    let test = "a_sick_cache_gives_its_watchers_away_and_gets_them_back";
    check_seeds(test, Emphasis::SickCache, SICK_CACHE_SEEDS);
}

#[test]
fn the_promises_hold_for_packed_values() {
    let test = "the_promises_hold_for_packed_values";
    check_seeds(test, Emphasis::LongValues, LONG_VALUE_SEEDS);
}

#[test]
fn the_promises_hold_with_followers_in_reserve() {
    let test = "the_promises_hold_with_followers_in_reserve";
    check_seeds(test, Emphasis::Reserves, RESERVE_SEEDS);
}

#[test]
fn the_promises_hold_while_caches_copy_each_other() {
    let test = "the_promises_hold_while_caches_copy_each_other";
    check_seeds(test, Emphasis::Peers, PEER_SEEDS);
    // Here a member that had dropped its first identity once ignored `member disk-lost`.
    if seeds_from_environment().is_none() {
        check_seeds(test, Emphasis::Peers, 30_270..30_271);
    }
}

/// What so many seeds must reach, or else the test has stopped testing it.
fn expected(emphasis: Emphasis, seeds: u64) -> &'static [Count] {
    use Count::*;
    match emphasis {
        Emphasis::Reserves if seeds >= 30 => &[Reserves],
        // Each of its seeds also demands that the watchers leave and return.
        Emphasis::SickCache => &[Resumes, Bookmarks],
        _ if seeds < 40 || emphasis.is_rollback() => &[],
        Emphasis::Definitions => &[Redefinitions, Resumes],
        Emphasis::LongValues => &[PackedValues],
        Emphasis::Peers => &[CopiesFromPeers, Resumes, Restores, RestoresWithoutBump],
        Emphasis::Etcd => &[Resumes, Bookmarks, EtcdEvents],
        Emphasis::EtcdRestores => &[Restores, RestoresWithoutBump, Acceptances, WritesGivenUp],
        Emphasis::Restores => &[Restores, WritesGivenUp],
        Emphasis::Overrules => &[KeptOverrules, DiscardedOverrules, OldDisks, WritesGivenUp],
        _ if seeds < DEFAULT_SEEDS.end => &[],
        _ => Count::ORDINARY,
    }
}

fn check_seeds(test: &str, emphasis: Emphasis, default_seeds: Range<u64>) {
    let seeds = seeds_from_environment().unwrap_or(default_seeds);
    let count = seeds.end - seeds.start;
    let outcomes = in_parallel(seeds, |seed| {
        run_logged(seed, emphasis).inspect_err(|error| println!("seed {seed}: {error:#}"))
    });
    let (mut tally, mut simulated, mut recoveries) = (Tally::default(), Duration::ZERO, Vec::new());
    let mut failures = Vec::new();
    for (seed, outcome) in outcomes {
        match outcome {
            Ok(summary) => {
                tally.add(&summary.tally);
                simulated += summary.simulated;
                recoveries.push(summary.recovery);
            }
            Err(_) => failures.push(seed),
        }
    }
    recoveries.sort();
    let (median, slowest) = (recoveries.get(recoveries.len() / 2), recoveries.last());
    println!(
        "{simulated:?} simulated; fresh again after {median:?} (median), {slowest:?} (slowest)\n{tally}"
    );
    if let Some(first) = failures.first() {
        panic!(
            "{} of {count} seeds failed. To replay the first:\n\
             SEEDS={first} SIM_LOG=debug cargo test -p tidemark-sim -- --exact seeds::{test}",
            failures.len()
        );
    }
    let unused = tally.never_seen(expected(emphasis, count));
    assert!(
        unused.is_empty(),
        "the clients no longer exercise {unused:?}"
    );
}

#[test]
fn a_seed_replays_byte_for_byte() {
    let seeds = seeds_from_environment().unwrap_or(REPLAYED_SEEDS);
    let play = || {
        in_parallel(seeds.clone(), |seed| {
            let emphasis = match seed % 66 {
                ..24 => Emphasis::None,
                24..36 => Emphasis::StartingCaches,
                36..48 => Emphasis::Edges,
                48..50 => Emphasis::Definitions,
                50..53 => Emphasis::EtcdRestores,
                53..55 => Emphasis::Restores,
                55..58 => Emphasis::Overrules,
                58..62 => Emphasis::LongValues,
                _ => Emphasis::Peers,
            };
            run(seed, emphasis).map_err(|error| format!("{error:#}"))
        })
    };
    let (first, second) = (play(), play());
    let differing = first
        .iter()
        .zip(&second)
        .filter(|(first, second)| first != second);
    let differing: Vec<_> = differing.map(|((seed, _), _)| seed).collect();
    assert!(differing.is_empty(), "seeds {differing:?} did not replay");
    let mut hashes: Vec<_> = first
        .iter()
        .flat_map(|(_, outcome)| outcome)
        .map(|run| run.trace_hash)
        .collect();
    hashes.sort_unstable();
    assert!(
        !hashes.is_empty() && hashes.is_sorted_by(|a, b| a < b),
        "two seeds share a trace"
    );
}

/// `SEEDS` is one seed, or a range such as `0..10000`.
fn seeds_from_environment() -> Option<Range<u64>> {
    let text = std::env::var("SEEDS").ok()?;
    let number = |text: &str| text.parse::<u64>().expect("SEEDS is N or FROM..TO");
    Some(match text.split_once("..") {
        Some((from, to)) => number(from)..number(to),
        None => number(&text)..number(&text) + 1,
    })
}

/// Returns the outcomes in order of seed.
fn in_parallel<T: Send>(seeds: Range<u64>, play: impl Fn(u64) -> T + Sync) -> Vec<(u64, T)> {
    let (next, outcomes) = (AtomicU64::new(seeds.start), Mutex::new(Vec::new()));
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    std::thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                for seed in std::iter::repeat_with(|| next.fetch_add(1, Relaxed))
                    .take_while(|seed| *seed < seeds.end)
                {
                    let outcome = play(seed);
                    outcomes.lock().push((seed, outcome));
                }
            });
        }
    });
    let mut outcomes = outcomes.into_inner();
    outcomes.sort_by_key(|(seed, _)| *seed);
    outcomes
}

fn run(seed: u64, emphasis: Emphasis) -> anyhow::Result<Summary> {
    std::panic::catch_unwind(|| world::run(seed, emphasis))
        .unwrap_or_else(|_| anyhow::bail!(take_panic().unwrap_or_default()))
}

/// `SIM_LOG` is a level, at which every host's log is printed with the simulated time.
fn run_logged(seed: u64, emphasis: Emphasis) -> anyhow::Result<Summary> {
    let level: LevelFilter = match std::env::var("SIM_LOG") {
        Ok(level) => level.parse().expect("SIM_LOG is a level, such as info"),
        Err(_) if matches!(emphasis, Emphasis::Reserves | Emphasis::Peers) => LevelFilter::OFF,
        Err(_) => return run(seed, emphasis),
    };
    let clock: fn(&mut Writer<'_>) -> std::fmt::Result =
        |writer| write!(writer, "{:7.3}", now().as_secs_f64());
    let lines = tracing_subscriber::fmt::layer()
        .with_timer(clock)
        .with_ansi(false)
        .with_target(false)
        .with_test_writer();
    // No client can tell that a leader holds reserves, or where a copy came from, so only logs show that.
    let [reserves, copies, wrong_copies] = [(); 3].map(|()| LineCount::default());
    let of = |module, level| Targets::new().with_target(module, level);
    let of_rounds = of("tidemark_consensus::engine::rounds", LevelFilter::TRACE);
    let of_audits = |level| of("tidemark_mirror::upstream::peers::audit", level);
    let subscriber = tracing_subscriber::registry()
        .with(lines.with_filter(of("tidemark", level)))
        .with(reserves.clone().with_filter(of_rounds))
        .with(copies.clone().with_filter(of_audits(LevelFilter::INFO)))
        .with((wrong_copies.clone()).with_filter(of_audits(LevelFilter::ERROR)));
    let mut summary = tracing::subscriber::with_default(subscriber, || run(seed, emphasis))?;
    anyhow::ensure!(
        wrong_copies.0.load(Relaxed) == 0,
        "wrong contents: a copy from other caches differed from the store"
    );
    for (lines, what) in [
        (reserves, Count::Reserves),
        (copies, Count::CopiesFromPeers),
    ] {
        (0..lines.0.load(Relaxed)).for_each(|_| summary.tally.count(what));
    }
    Ok(summary)
}

#[derive(Clone, Default)]
struct LineCount(std::sync::Arc<AtomicU64>);

impl<S: tracing::Subscriber> tracing_subscriber::Layer<S> for LineCount {
    fn on_event(&self, _: &tracing::Event<'_>, _: tracing_subscriber::layer::Context<'_, S>) {
        self.0.fetch_add(1, Relaxed);
    }
}
