//! Each test plants one fault in an otherwise honest run.

use super::*;
use crate::objects::{Catalog, Contents, Filter, Fingerprint, KeyId, Placement};
use crate::observation::{Event, EventKind};
use crate::workload::{self, Encoding};
use EventKind::{Added, Deleted, Modified};
use Violation::*;

const READER: ReaderId = ReaderId { class: 0, index: 0 };
const NODE_1: Selector = Selector {
    collection: 0,
    filter: Filter::Node(1),
    encoding: Encoding::Json,
};

fn put(key: KeyId, node: u32, digest: u64) -> Effect {
    Effect {
        key,
        put: Some((
            Version {
                digests: [digest, 0],
                placement: Placement {
                    node,
                    ..Placement::default()
                },
            },
            digest,
        )),
    }
}

fn write(floor: Revision, effects: &[Effect]) -> Write {
    Write {
        sent: 0,
        answered: 0,
        floor,
        effects: effects.to_vec(),
    }
}

/// Revision 5 is nobody's, 6 is a transaction, 7 moves key 0 away and 8 deletes key 1.
fn ledger() -> Ledger {
    let mut ledger = Ledger::default();
    ledger.excuse(1);
    ledger.acknowledge(2, write(1, &[put(0, 1, 20)]));
    ledger.acknowledge(3, write(2, &[put(1, 1, 30)]));
    ledger.acknowledge(4, write(3, &[put(0, 1, 40)]));
    ledger.acknowledge(6, write(4, &[put(1, 1, 60), put(2, 1, 61)]));
    ledger.acknowledge(7, write(6, &[put(0, 2, 70)]));
    ledger.acknowledge(8, write(7, &[Effect { key: 1, put: None }]));
    ledger
}

fn answer(floor: Revision, revision: Revision, objects: &[(KeyId, Revision, u64)]) -> Answer {
    let mut contents = Contents::default();
    for &(key, revision, digest) in objects {
        contents.add(Fingerprint {
            key,
            revision,
            digest,
        });
    }
    Answer {
        selector: NODE_1,
        demand: Demand::AtLeast(floor),
        revision: Some(revision),
        contents,
    }
}

fn event(kind: EventKind, key: KeyId, revision: Revision, digest: u64) -> Observation {
    Observation::Event(Event {
        kind,
        object: Fingerprint {
            key,
            revision,
            digest,
        },
    })
}

fn honest() -> Vec<Observation> {
    vec![
        Observation::Synced(answer(3, 3, &[(0, 2, 20), (1, 3, 30)])),
        event(Modified, 0, 4, 40),
        event(Modified, 1, 6, 60),
        event(Added, 2, 6, 61),
        event(Deleted, 0, 7, 40),
        event(Deleted, 1, 8, 60),
    ]
}

fn checker(ledger: &Ledger) -> Checker {
    Checker::new(
        Catalog::new(&workload::load("tidewater", &[], 0.001).unwrap(), 1),
        ledger,
    )
}

fn judge(ledger: &Ledger, observations: Vec<Observation>) -> Vec<Violation> {
    let mut checker = checker(ledger);
    for observation in observations {
        checker.observe(&Record {
            reader: READER,
            at: 0,
            observation,
        });
    }
    checker.finish([READER]).violations.into_keys().collect()
}

fn planted(fault: impl FnOnce(&mut Vec<Observation>)) -> Vec<Violation> {
    let mut observations = honest();
    fault(&mut observations);
    judge(&ledger(), observations)
}

#[test]
fn an_honest_run_passes_in_either_order_within_a_revision() {
    assert_eq!(planted(|_| {}), []);
    assert_eq!(planted(|run| run.swap(2, 3)), []);
}

#[test]
fn a_stale_answer_is_caught_even_though_it_is_a_true_snapshot() {
    assert_eq!(
        planted(|run| run[0] = Observation::Synced(answer(4, 3, &[(0, 2, 20), (1, 3, 30)]))),
        [Stale]
    );
}

#[test]
fn a_stale_get_is_caught_without_a_stated_revision() {
    let get = |revision, digest| {
        let selector = Selector {
            filter: Filter::Name(0),
            ..NODE_1
        };
        let answer = Answer {
            selector,
            revision: None,
            ..answer(4, 0, &[(0, revision, digest)])
        };
        judge(
            &ledger(),
            vec![Observation::Read {
                answer: Some(answer),
                took: 0,
            }],
        )
    };
    assert_eq!(
        (get(4, 40), get(7, 70), get(2, 20)),
        (vec![], vec![], vec![Stale])
    );
}

#[test]
fn a_wrong_object_is_caught_although_the_count_is_right() {
    for objects in [
        [(0, 2, 20), (1, 3, 31)],
        [(0, 3, 20), (1, 2, 30)],
        [(0, 2, 20), (0, 2, 20)],
    ] {
        assert_eq!(
            planted(|run| run[0] = Observation::Synced(answer(3, 3, &objects))),
            [WrongContents]
        );
    }
}

#[test]
fn an_exact_list_at_another_revision_is_caught() {
    let answer = Answer {
        demand: Demand::Exactly(2),
        ..answer(0, 3, &[(0, 2, 20), (1, 3, 30)])
    };
    assert_eq!(
        judge(
            &ledger(),
            vec![Observation::Read {
                answer: Some(answer),
                took: 0
            }]
        ),
        [WrongContents]
    );
}

#[test]
fn an_event_with_wrong_contents_or_type_is_caught() {
    assert_eq!(
        planted(|run| run[1] = event(Modified, 0, 4, 41)),
        [WrongEvent, Gap]
    );
    assert_eq!(
        planted(|run| run[1] = event(Added, 0, 4, 40)),
        [WrongEvent, Gap]
    );
    assert_eq!(
        planted(|run| run[4] = event(Deleted, 0, 7, 70)),
        [WrongEvent, Gap]
    );
}

#[test]
fn a_gap_is_caught_wherever_it_is_the_end_included() {
    for position in 1..honest().len() {
        assert_eq!(
            planted(|run| _ = run.remove(position)),
            [Gap],
            "event {position}"
        );
    }
}

#[test]
fn a_duplicate_is_caught_wherever_it_is() {
    for position in 1..honest().len() {
        assert_eq!(
            planted(|run| run.insert(position, run[position].clone())),
            [Duplicate],
            "event {position}"
        );
    }
    assert_eq!(
        planted(|run| run.insert(1, event(Added, 1, 3, 30))),
        [Duplicate]
    );
}

#[test]
fn a_reordering_is_caught() {
    assert_eq!(planted(|run| run.swap(4, 5)), [Gap, Reordered]);
}

#[test]
fn a_bookmark_that_overtakes_an_event_or_goes_back_is_caught() {
    assert_eq!(planted(|run| run.insert(2, Observation::Bookmark(5))), []);
    assert_eq!(
        planted(|run| run.insert(3, Observation::Bookmark(6))),
        [Gap, Reordered]
    );
    assert_eq!(
        planted(|run| run.push(Observation::Bookmark(5))),
        [Reordered]
    );
}

#[test]
fn resuming_past_half_a_revision_is_a_gap_unless_the_server_says_too_old() {
    let resume = |after| Observation::Watching {
        selector: NODE_1,
        after,
        asked: 0,
    };
    assert_eq!(planted(|run| run[3] = resume(6)), [Gap]);
    assert_eq!(planted(|run| _ = run.splice(3.., [resume(6)])), [Gap]);
    let too_old = Observation::Interrupted(Interruption::TooOld);
    assert_eq!(planted(|run| _ = run.splice(3.., [resume(6), too_old])), []);
    assert_eq!(
        planted(|run| _ = run.splice(3..3, [resume(5), event(Modified, 1, 6, 60)])),
        []
    );
}

#[test]
fn too_old_is_counted_by_where_the_reader_stood() {
    for (observed, expected) in [(2, [0, 0, 1]), (3, [1, 0, 0]), (4, [0, 1, 0])] {
        let mut checker = checker(&ledger());
        let too_old = Observation::Interrupted(Interruption::TooOld);
        for observation in honest().into_iter().take(observed).chain([too_old]) {
            let (reader, at) = (READER, 0);
            checker.observe(&Record {
                reader,
                at,
                observation,
            });
        }
        let it = checker.finish([]).too_old;
        assert_eq!(
            [
                it.inside_a_revision,
                it.after_several_events,
                it.at_a_resume_point
            ],
            expected
        );
    }
}

#[test]
fn a_lost_write_is_caught_in_the_store_and_by_a_reused_revision() {
    for (held, violations) in [(&[(2, 6, 61)][..], 0), (&[(1, 6, 60), (2, 6, 61)], 1)] {
        let mut checker = checker(&ledger());
        checker.audit(&answer(8, 8, held));
        assert_eq!(
            checker
                .finish([])
                .violations
                .get(&LostWrite)
                .map_or(0, |found| found.count),
            violations
        );
    }
    let mut ledger = ledger();
    ledger.acknowledge(8, write(7, &[put(3, 2, 80)]));
    assert_eq!(judge(&ledger, vec![]), [LostWrite]);
}

#[test]
fn an_unanswered_write_counts_exactly_when_the_store_shows_it() {
    let mut with_it = honest();
    with_it.insert(2, event(Added, 3, 5, 50));
    let settled = |found: Vec<Witnessed>| {
        let mut ledger = ledger();
        ledger.give_up(write(3, &[put(3, 1, 50)]));
        assert_eq!(ledger.unexplained(8), Some(5..=5));
        ledger.witness(5, found);
        assert_eq!(ledger.unexplained(8), None);
        ledger
    };
    assert_eq!(judge(&settled(vec![(3, Some(50))]), with_it.clone()), []);
    assert_eq!(judge(&settled(vec![(3, Some(50))]), honest()), [Gap]);
    assert_eq!(judge(&settled(vec![]), with_it), [WrongEvent]);
    assert_eq!(
        judge(&settled(vec![(3, Some(51))]), honest()),
        [PhantomWrite]
    );
}
