use super::*;
use crate::objects::{Contents, Filter, Selector};
use crate::observation::{Answer, Demand};

const SELECTOR: Selector = Selector {
    collection: 0,
    filter: Filter::All,
    encoding: crate::workload::Encoding::Json,
};

fn synced() -> Observation {
    Observation::Synced(Answer {
        selector: SELECTOR,
        demand: Demand::AtLeast(1),
        revision: Some(1),
        contents: Contents::default(),
    })
}

/// The figures of a phase from 10 s to 20 s, in which caches start at 12 s and 13 s.
fn figures(stories: &[&[(Micros, Observation)]]) -> Figures {
    let workload = crate::workload::load("tidewater", &[], 1.0).unwrap();
    tally(&workload, stories).classes[0].figures(&workload.phases[0].readers["agents"], 10.0)
}

fn tally(workload: &Workload, stories: &[&[(Micros, Observation)]]) -> PhaseTally {
    let phase = |start, end| Played {
        start: start * SECOND,
        start_unix: 0.0,
        end: end * SECOND,
        faults: Figures::default(),
    };
    let mut measurer = Measurer::new(
        workload,
        vec![phase(0, 10), phase(10, 20)],
        vec![13 * SECOND, 12 * SECOND],
    );
    for (index, story) in (0..).zip(stories) {
        let birth = [
            (0, Observation::Started(SELECTOR)),
            (1, synced()),
            (10, Observation::Interrupted(Interruption::Broken)),
        ];
        for (at, observation) in birth
            .iter()
            .chain(*story)
            .cloned()
            .chain([(30, Observation::Stopped)])
        {
            measurer.observe(
                0,
                &Record {
                    reader: ReaderId { class: 0, index },
                    at: at * SECOND,
                    observation,
                },
                None,
                Micros::MAX,
            );
        }
    }
    measurer.tallies.remove(1)
}

#[test]
fn a_restarts_timeline_counts_from_the_first_cache_start() {
    let workload = crate::workload::load("tidewater", &[], 1.0).unwrap();
    let refused = || Observation::Interrupted(Interruption::Unreachable);
    let story = [
        (11, refused()),
        (12, refused()),
        (13, Observation::Connected),
        (14, synced()),
    ];
    let counts = tally(&workload, &[&story, &story]).since_restart;
    let twice_in = |interval| [vec![0; interval], vec![2]].concat();
    assert_eq!(
        serde_json::to_value(counts).unwrap(),
        serde_json::json!({
            "failed_dials": twice_in(0),
            "connections": twice_in(20),
            "watches": twice_in(40),
            "fresh": twice_in(40),
        })
    );
}

#[test]
fn time_to_fresh_runs_from_the_first_cache_start_through_retries_and_a_refused_resume() {
    let refused = (12, Observation::Interrupted(Interruption::Refused(None)));
    let resumed = (
        13,
        Observation::Watching {
            selector: SELECTOR,
            after: 1,
            asked: 0,
        },
    );
    let figures = figures(&[&[
        refused,
        resumed,
        (13, Observation::Interrupted(Interruption::TooOld)),
        (15, synced()),
    ]]);
    let rounded = |name| figures.get(name).map(f64::round);
    assert_eq!(
        (
            rounded("fresh_max_s"),
            rounded("interruptions"),
            rounded("relisted_percent")
        ),
        (Some(3.0), Some(1.0), Some(100.0))
    );
}

#[test]
fn a_resume_that_is_sent_on_with_only_a_bookmark_does_not_end_the_interruption() {
    let watching = Observation::Watching {
        selector: SELECTOR,
        after: 1,
        asked: 0,
    };
    let figures = figures(&[&[
        (12, watching.clone()),
        (12, Observation::Bookmark(1)),
        (12, Observation::Interrupted(Interruption::Closed)),
        (15, watching),
    ]]);
    assert_eq!(figures.get("interruptions"), Some(1.0));
    assert_eq!(
        figures
            .get("interruption_max_ms")
            .map(|ms| (ms / 1e3).round()),
        Some(5.0)
    );
}

#[test]
fn a_restart_explains_a_break_that_is_noticed_only_by_a_keepalive() {
    let broken = (16, Observation::Interrupted(Interruption::Broken));
    let silent = figures(&[&[(10, synced()), broken.clone(), (19, synced())]]);
    assert_eq!(silent.get("lost_watches"), None);
    assert_eq!(silent.get("fresh_max_s").map(f64::round), Some(7.0));

    let bookmark = (14, Observation::Bookmark(2));
    let served_since = figures(&[&[(10, synced()), bookmark, broken, (19, synced())]]);
    assert_eq!(served_since.get("lost_watches"), Some(1.0));
    let closed = (16, Observation::Interrupted(Interruption::Closed));
    let sent_away = figures(&[&[(10, synced()), closed, (19, synced())]]);
    assert_eq!(sent_away.get("lost_watches"), Some(1.0));
}

#[test]
fn a_follower_that_never_syncs_under_load_counts_as_infinite() {
    let figures = figures(&[&[(14, synced())], &[(14, synced())], &[], &[(29, synced())]]);
    assert_eq!(figures.get("fresh_p50_s").map(f64::round), Some(2.0));
    assert_eq!(
        (figures.get("fresh_p99_s"), figures.get("never_fresh")),
        (Some(f64::INFINITY), Some(2.0))
    );
}

#[test]
fn a_follower_that_was_fresh_and_then_lost_its_watch_shows() {
    let broken = (16, Observation::Interrupted(Interruption::Broken));
    let moved = [(14, synced()), broken.clone(), (16, synced())];
    let slow = [(14, synced()), broken.clone(), (19, synced())];
    let for_good = [(14, synced()), broken];
    let lost_and_p99 = |figures: Figures| {
        let p99 = figures.get("fresh_p99_s").map(f64::round);
        (figures.get("lost_watches"), p99)
    };
    assert_eq!(lost_and_p99(figures(&[&moved])), (None, Some(2.0)));
    assert_eq!(lost_and_p99(figures(&[&slow])), (Some(1.0), Some(2.0)));
    assert_eq!(
        lost_and_p99(figures(&[&moved, &for_good])),
        (Some(1.0), Some(f64::INFINITY))
    );
}

#[test]
fn a_node_is_fresh_when_its_slowest_watch_is_wherever_that_was_measured() {
    let workload = crate::workload::load("nodes", &[], 1.0).unwrap();
    let class = |name| {
        workload.phases[0]
            .readers
            .keys()
            .position(|each| each == name)
            .unwrap() as u16
    };
    let played = Played {
        start: 0,
        start_unix: 0.0,
        end: 100 * SECOND,
        faults: Figures::default(),
    };
    let mut measurers =
        [(); 2].map(|()| Measurer::new(&workload, vec![played.clone()], Vec::new()));
    let watches = [
        (0, "agents", 0, 1),
        (1, "slices", 0, 3),
        (0, "agents", 1, 2),
        (0, "secrets", 8, 5),
        (1, "controllers", 0, 9),
    ];
    for (worker, name, index, seconds) in watches {
        let reader = ReaderId {
            class: class(name),
            index,
        };
        for (at, observation) in [
            (0, Observation::Started(SELECTOR)),
            (seconds * SECOND, synced()),
        ] {
            measurers[worker].observe(
                0,
                &Record {
                    reader,
                    at,
                    observation,
                },
                None,
                Micros::MAX,
            );
        }
    }
    let [mut one, other] = measurers;
    one.merge(other);
    assert_eq!(
        one.tallies[0].nodes,
        HashMap::from_iter([(0, 3 * SECOND), (1, 5 * SECOND)])
    );
}

#[test]
fn a_lost_watch_is_listed_with_the_server_that_it_was_on_and_how_it_ended() {
    let workload = crate::workload::load("tidewater", &[], 1.0).unwrap();
    let story = [
        (13, Observation::OnServer(1)),
        (13, synced()),
        (15, Observation::Interrupted(Interruption::TooOld)),
        (16, Observation::OnServer(0)),
        (16, Observation::Interrupted(Interruption::Refused(None))),
        (18, synced()),
    ];
    let servers = ["edge-1".into(), "edge-2".into()];
    let delays = tally(&workload, &[&story, &story]).delays;
    let delays = delays.describe(10 * SECOND, &servers, &[&"agents".into()]);
    assert_eq!(
        Vec::from_iter(delays.iter().map(ToString::to_string)),
        [
            "2 lost watches (too old) on edge-2, from 5.0 to 5.0 s. The longest took 3.0 s, in agents"
        ]
    );
}
