//! The judge against a model of etcd.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use super::Verdict::{Reused, Trusted, Unexplained};
use super::memory::{Finding, Recalled};
use super::{Judge, Mark, Note, Processes, Reading, Verdict};

const BUMP: i64 = 1_000_000_000;
static NONCES: AtomicU32 = AtomicU32::new(0);

#[derive(Clone, Copy)]
struct Etcd {
    cluster_id: u64,
    raft_index: i64,
    revision: i64,
    note: Option<Note>,
    caches_may_write: bool,
    /// Zero for one that the next cache cannot see.
    processes: [u64; 3],
    term: u64,
}

impl Etcd {
    /// One that has taken 1,000 writes.
    fn new() -> Self {
        Self {
            cluster_id: 1,
            raft_index: 1004,
            revision: 1001,
            note: None,
            caches_may_write: true,
            processes: [1, 2, 3],
            term: 2,
        }
    }

    fn write(&mut self, times: i64) {
        (self.raft_index, self.revision) = (self.raft_index + times, self.revision + times);
    }

    fn restored(self, bump: i64) -> Self {
        Self {
            raft_index: 3,
            revision: self.revision + bump,
            ..self
        }
    }

    fn reading(&self) -> Reading {
        Reading {
            note: self.note,
            revision: self.revision,
            mark: Mark {
                cluster_id: self.cluster_id,
                raft_index: self.raft_index,
                revision: self.revision,
            },
            term: self.term,
            nonce: NONCES.fetch_add(1, Relaxed),
            processes: Processes::from_iter(
                (1..)
                    .zip(self.processes)
                    .filter(|it| it.1 != 0)
                    .map(|(member, start)| member << 32 | start),
            ),
            ..Reading::default()
        }
    }

    fn judged_by(&mut self, cache: &mut Judge) -> Verdict {
        if let Some(note) = cache
            .judge(&self.reading())
            .filter(|_| self.caches_may_write)
        {
            self.note = Some(note);
            self.write(1);
        }
        cache.verdict()
    }

    fn judged_by_new_cache(&mut self) -> Verdict {
        self.judged_by(&mut Judge::default())
    }

    fn floor_of_new_cache(&mut self) -> i64 {
        let mut cache = Judge::default();
        assert_eq!(self.judged_by(&mut cache), Trusted);
        cache.doubts().floor
    }

    fn accept(&mut self) {
        self.note = Some(self.reading().acceptance(0));
        self.write(1);
    }
}

/// A backup of an etcd that has a note, and a cache that has seen 500 writes more.
fn backup_and_cache() -> (Etcd, Judge) {
    let (mut etcd, mut cache) = (Etcd::new(), Judge::default());
    etcd.judged_by(&mut cache);
    let backup = etcd;
    etcd.write(500);
    assert_eq!(etcd.judged_by(&mut cache), Trusted);
    (backup, cache)
}

#[test]
fn one_log_raises_no_alarm_and_its_note_is_renewed_only_now_and_then() {
    let (mut etcd, mut cache, mut notes) = (Etcd::new(), Judge::default(), Vec::new());
    for round in 0..250 {
        etcd.write(1000 * (round % 3));
        etcd.raft_index += round % 2;
        assert_eq!(etcd.judged_by(&mut cache), Trusted);
        assert_eq!(etcd.judged_by_new_cache(), Trusted);
        notes.push(etcd.note);
    }
    notes.dedup();
    assert_eq!(notes.len(), 3);
}

#[test]
fn a_member_that_lacks_only_entries_without_a_revision_raises_none() {
    let (mut etcd, mut cache) = (Etcd::new(), Judge::default());
    etcd.judged_by(&mut cache);
    let mut lagging = etcd;
    etcd.raft_index += 50;
    etcd.judged_by(&mut cache);
    assert_eq!(lagging.judged_by(&mut cache), Trusted);
}

#[test]
fn a_cache_that_starts_later_notices_and_its_record_outlasts_the_evidence() {
    let mut etcd = backup_and_cache().0.restored(0);
    etcd.write(5000);
    assert_eq!(etcd.judged_by_new_cache(), Reused);
    etcd.raft_index += 1_000_000;
    assert_eq!(etcd.judged_by_new_cache(), Reused);
}

#[test]
fn only_a_bump_as_large_as_the_manuals_is_proper() {
    for (bump, verdict) in [(0, Reused), (1_000_000, Reused), (BUMP, Trusted)] {
        for is_running_cache_first in [true, false] {
            let (backup, running) = backup_and_cache();
            let (mut etcd, mut caches) = (backup.restored(bump), [running, Judge::default()]);
            caches.rotate_left(usize::from(!is_running_cache_first));
            for turn in 0..4 {
                assert_eq!(etcd.judged_by(&mut caches[turn % 2]), verdict, "{bump}");
            }
        }
    }
}

#[test]
fn only_the_first_cache_that_trusts_a_bump_has_to_search_its_gap() {
    let (backup, running) = backup_and_cache();
    for cache in [running, Judge::default()] {
        let mut bumped = backup.restored(BUMP);
        assert!(cache.relies_on_gap(&bumped.reading()));
        bumped.judged_by_new_cache();
        for etcd in [backup, backup.restored(0), bumped] {
            assert!(!cache.relies_on_gap(&etcd.reading()));
        }
    }
}

#[test]
fn an_acceptance_or_a_proper_restore_and_a_rewrite_end_the_refusal_for_every_cache() {
    let restore = |etcd: &mut Etcd| {
        *etcd = etcd.restored(BUMP);
        // The keys still have reused revisions.
        assert_eq!(etcd.judged_by_new_cache(), Reused);
        etcd.note = etcd.reading().acceptance_by_cache(&etcd.reading());
        etcd.write(1);
    };
    for ending in [Etcd::accept, restore] {
        let (backup, mut running) = backup_and_cache();
        let mut etcd = backup.restored(0);
        assert_eq!(etcd.judged_by(&mut running), Reused);
        ending(&mut etcd);
        assert_eq!(etcd.judged_by_new_cache(), Trusted);
        assert_eq!(etcd.judged_by(&mut running), Trusted);
    }
}

#[test]
fn a_cache_that_slept_through_a_restore_and_its_acceptance_raises_no_new_alarm() {
    let (backup, mut sleeper) = backup_and_cache();
    let mut etcd = backup.restored(0);
    etcd.accept();
    sleeper.saw_lost_writes();
    assert_eq!(etcd.judged_by(&mut sleeper), Trusted);
}

#[test]
fn an_acceptance_outlasts_the_deletion_of_the_note() {
    let (mut etcd, mut cache) = (Etcd::new(), Judge::default());
    etcd.judged_by(&mut cache);
    let old_witness = cache.memory().unwrap();
    etcd.accept();
    etcd.judged_by(&mut cache);
    etcd.note = None;
    etcd.write(1);
    assert_eq!(etcd.judged_by(&mut cache), Trusted);
    let recalled = Recalled {
        memory: old_witness,
        ..Recalled::default()
    };
    assert!(recalled.is_excused_by(&etcd.reading()));
}

#[test]
fn an_acceptance_in_the_backup_does_not_cover_its_restore() {
    let mut etcd = Etcd::new();
    etcd.accept();
    assert_eq!(etcd.restored(0).judged_by_new_cache(), Reused);
}

#[test]
fn a_running_cache_tells_the_others_what_only_it_can_notice() {
    let (backup, mut running) = backup_and_cache();
    let mut first = backup.restored(BUMP);
    first.write(10);
    assert_eq!(first.judged_by(&mut running), Trusted);
    let mut with_other_writes = backup;
    with_other_writes.write(5000);
    let mut comparer = backup_and_cache().1;
    comparer.saw_lost_writes();
    for (mut etcd, mut witness) in [
        (backup, backup_and_cache().1),
        (with_other_writes, comparer),
        (backup.restored(BUMP), running),
    ] {
        let mut later = Judge::default();
        assert_eq!(etcd.judged_by(&mut later), Trusted);
        assert_eq!(etcd.judged_by(&mut witness), Reused);
        assert_eq!(etcd.judged_by(&mut later), Reused);
    }
}

#[test]
fn a_restore_shows_although_the_cache_has_seen_nothing_after_the_backup() {
    let (mut etcd, mut cache) = (Etcd::new(), Judge::default());
    etcd.caches_may_write = false;
    etcd.judged_by(&mut cache);
    let mut etcd = etcd.restored(0);
    etcd.judged_by(&mut cache);
    etcd.write(1);
    assert_eq!(etcd.judged_by(&mut cache), Reused);
}

#[test]
fn caches_that_cannot_write_come_to_the_same_verdict_and_keep_it() {
    for (bump, verdict) in [(0, Reused), (BUMP, Trusted)] {
        let (backup, mut running) = backup_and_cache();
        let mut etcd = backup.restored(bump);
        etcd.caches_may_write = false;
        for _ in 0..3 {
            assert_eq!(etcd.judged_by(&mut running), verdict);
            assert_eq!(etcd.judged_by_new_cache(), verdict);
            etcd.write(7);
        }
        etcd.accept();
        assert_eq!(etcd.judged_by(&mut running), Trusted);
    }
}

#[test]
fn a_note_that_nobody_renews_proves_no_bump() {
    let mut etcd = Etcd::new();
    etcd.accept();
    etcd.write(BUMP);
    assert_eq!(etcd.restored(0).judged_by_new_cache(), Reused);
}

#[test]
fn a_restore_from_before_the_first_note_waits_for_the_operator_or_a_witness() {
    for (bump, verdict) in [(0, Reused), (BUMP, Trusted)] {
        let (mut etcd, mut later) = (Etcd::new().restored(bump), Judge::default());
        for _ in 0..2 {
            assert_eq!(etcd.judged_by(&mut later), Unexplained);
        }
        let mut accepted = etcd;
        accepted.accept();
        assert_eq!(accepted.judged_by(&mut later.clone()), Trusted);
        assert_eq!(etcd.judged_by(&mut backup_and_cache().1), verdict);
        assert_eq!(etcd.judged_by(&mut later), verdict);
    }
}

#[test]
fn only_a_restart_of_all_members_that_no_cache_has_seen_sets_a_floor() {
    let (mut etcd, mut running) = (Etcd::new(), Judge::default());
    etcd.judged_by(&mut running);
    etcd.processes = [1, 4, 5];
    assert_eq!(etcd.floor_of_new_cache(), 0);
    etcd.processes = [6, 7, 8];
    etcd.judged_by(&mut running);
    assert_eq!(etcd.floor_of_new_cache(), 0);
    etcd.processes = [9, 10, 11];
    let found_at = etcd.revision;
    for _ in 0..2 {
        assert_eq!(etcd.floor_of_new_cache(), found_at);
    }
}

#[test]
fn a_cache_that_sees_few_processes_or_none_takes_an_election_for_a_restart() {
    for (before, after) in [
        ([1, 0, 0], [0, 2, 0]),
        ([1, 2, 3], [0; 3]),
        ([0; 3], [0; 3]),
    ] {
        let mut etcd = Etcd::new();
        etcd.processes = before;
        etcd.judged_by_new_cache();
        etcd.processes = after;
        assert_eq!({ etcd }.floor_of_new_cache(), 0);
        etcd.term += 1;
        assert_eq!({ etcd }.floor_of_new_cache(), etcd.revision);
    }
}

#[test]
fn an_election_that_a_cache_sits_through_costs_nothing_even_without_metrics() {
    let (mut etcd, mut running) = (Etcd::new(), Judge::default());
    etcd.processes = [0; 3];
    etcd.judged_by(&mut running);
    etcd.write(10);
    etcd.term += 1;
    etcd.note = running.judge(&Reading {
        has_run_beside_known_server: true,
        ..etcd.reading()
    });
    etcd.write(1);
    let mut later = Judge::default();
    etcd.judged_by(&mut later);
    assert!(etcd.note.is_some() && !running.doubts().are_any() && !later.doubts().are_any());
}

#[test]
fn caches_with_different_addresses_agree_on_one_note() {
    let (mut etcd, mut caches) = (Etcd::new(), [Judge::default(), Judge::default()]);
    for turn in 0..10 {
        etcd.processes = [[1, 0, 0], [0, 2, 0]][turn % 2];
        etcd.judged_by(&mut caches[turn % 2]);
    }
    assert_eq!(etcd.revision, Etcd::new().revision + 2);
}

#[test]
fn a_deleted_note_is_written_once_and_still_shows_a_restart() {
    let (mut etcd, mut cache) = (Etcd::new(), Judge::default());
    etcd.judged_by(&mut cache);
    etcd.write(1);
    etcd.note = cache.judge(&Reading {
        note: None,
        processes: Processes::default(),
        is_from_known_server: true,
        ..etcd.reading()
    });
    etcd.write(1);
    assert_eq!(cache.judge(&etcd.reading()), None);
    assert_eq!(etcd.floor_of_new_cache(), 0);
    etcd.processes = [4, 5, 6];
    assert_eq!({ etcd }.floor_of_new_cache(), etcd.revision);
}

#[test]
fn a_running_cache_vouches_for_just_what_it_has_seen_whoever_finds_the_restart() {
    for is_first in [true, false] {
        let (mut etcd, mut running) = (Etcd::new(), Judge::default());
        etcd.judged_by(&mut running);
        etcd.write(10);
        let seen = etcd.revision;
        running.witness(seen);
        etcd.write(10);
        (etcd.processes, etcd.term) = ([4, 5, 6], 3);
        if !is_first {
            etcd.judged_by_new_cache();
        }
        etcd.judged_by(&mut running);
        assert!(!running.doubts().may_be_lost(seen));
        let mut later = Judge::default();
        etcd.judged_by(&mut later);
        for doubts in [running.doubts(), later.doubts()] {
            assert!(doubts.may_be_lost(seen + 1) && !doubts.may_be_lost(etcd.revision));
        }
    }
}

#[test]
fn a_cache_that_was_away_during_a_restart_has_the_floor_of_a_new_one() {
    for (first, has_floor) in [("it", true), ("new", true), ("running", false)] {
        let (mut etcd, mut running) = (Etcd::new(), Judge::default());
        etcd.judged_by(&mut running);
        let mut returning = running.clone();
        (etcd.processes, etcd.term) = ([4, 5, 6], 3);
        let found_at = etcd.revision;
        match first {
            "new" => _ = etcd.judged_by_new_cache(),
            "running" => _ = etcd.judged_by(&mut running),
            _ => {}
        }
        returning.judge(&Reading {
            was_away: true,
            ..etcd.reading()
        });
        let expected = if has_floor { found_at } else { 0 };
        assert_eq!(returning.doubts().floor, expected, "{first}");
    }
}

#[test]
fn a_restore_that_no_cache_has_seen_sets_a_floor_even_if_it_is_proper_or_accepted() {
    let mut bumped = backup_and_cache().0.restored(BUMP);
    let found_at = bumped.revision;
    assert_eq!(bumped.floor_of_new_cache(), found_at);
    for (mut etcd, floor) in [(Etcd::new(), 0), (Etcd::new().restored(0), 1001)] {
        etcd.accept();
        assert_eq!(etcd.floor_of_new_cache(), floor);
    }
}

#[test]
fn another_cluster_with_a_copy_of_the_note_reuses_revisions() {
    let mut copy = backup_and_cache().0;
    copy.cluster_id = 2;
    copy.write(100);
    assert_eq!(copy.judged_by_new_cache(), Reused);
}

#[test]
fn after_the_store_an_export_is_trusted_and_the_old_etcd_is_not() {
    let clock = 1_800_000_000_000_000;
    let (mut old, mut cache) = backup_and_cache();
    cache.saw_store(9, clock);
    let mut exported = Etcd::new().restored(clock);
    exported.accept();
    assert_eq!(exported.judged_by(&mut cache.clone()), Trusted);
    assert_eq!(old.judged_by(&mut cache), Reused);
    cache.saw_store(9, clock);
    assert_eq!(cache.verdict(), Trusted);
}

#[test]
fn every_cache_hears_of_a_wrong_copy_from_the_note_or_from_its_own_witness() {
    let mut etcd = Etcd::new();
    let [mut finder, mut running, mut restarted] = [(); 3].map(|()| Judge::default());
    etcd.judged_by(&mut finder);
    etcd.judged_by(&mut running);
    let end = etcd.revision + 1;
    finder.saw_wrong_copy(end);
    restarted.judge(&Reading {
        recalled: vec![Recalled {
            memory: finder.memory().unwrap(),
            ..Recalled::default()
        }],
        ..etcd.reading()
    });
    assert_eq!(restarted.doubts().floor, end);

    etcd.judged_by(&mut finder);
    etcd.judged_by(&mut running);
    assert_eq!((running.wrong_copy(), running.doubts().floor), (end, end));
    assert_eq!((etcd.revision, etcd.floor_of_new_cache()), (end, end));

    // The other has served it for longer, before it heard.
    etcd.write(5);
    running.saw_wrong_until(end + 6);
    etcd.judged_by(&mut running);
    etcd.judged_by(&mut finder);
    assert_eq!((finder.wrong_copy(), finder.doubts().floor), (end, end + 6));
}

#[test]
fn an_acceptance_on_a_disk_that_is_put_back_ends_no_later_alarm() {
    for has_seen_it in [true, false] {
        let (backup, mut cache) = backup_and_cache();
        let mut original = backup;
        original.write(1000);
        original.accept();
        original.judged_by_new_cache();
        if has_seen_it {
            original.judged_by(&mut cache);
        }
        let mut restored = backup.restored(0);
        restored.processes = [4, 5, 6];
        assert_eq!(restored.judged_by(&mut cache), Reused);
        (original.processes, original.term) = ([7, 8, 9], 3);
        assert_eq!(original.judged_by(&mut cache), Reused);
        assert_eq!(original.judged_by_new_cache(), Reused);
    }
}

#[test]
fn a_starting_cache_erases_no_acceptance_after_the_note_was_deleted() {
    let (mut etcd, mut cache) = (Etcd::new(), Judge::default());
    etcd.accept();
    etcd.judged_by(&mut cache);
    let accepted = etcd.note.unwrap().acceptances;
    etcd.note = None;
    etcd.write(1);
    etcd.judged_by_new_cache();
    etcd.judged_by(&mut cache);
    assert_eq!(etcd.note.unwrap().acceptances, accepted);
}

#[test]
fn a_cache_behind_another_blames_etcd_for_a_difference_only_if_that_has_had_the_chance_to_go_back()
{
    for (term, verdict) in [(2, Trusted), (3, Reused)] {
        let (mut etcd, mut behind) = (Etcd::new(), Judge::default());
        etcd.judged_by_new_cache();
        let through_cache = |etcd: &Etcd| Reading {
            is_from_cache: true,
            processes: Processes::default(),
            ..etcd.reading()
        };
        behind.judge(&through_cache(&etcd));
        etcd.term = term;
        behind.saw_lost_writes();
        behind.judge(&through_cache(&etcd));
        assert_eq!(behind.verdict(), verdict);
        assert_eq!(
            behind.doubts().may_be_lost(etcd.revision),
            verdict == Trusted
        );
    }
}

#[test]
fn a_witness_of_the_last_release_is_read_and_its_acceptance_still_counts() {
    let released = r#"{"mark":{"cluster_id":1,"raft_index":9000,"revision":8000},"highest":8000,"acceptances":0,"is_lost":true}"#;
    let recalled = Recalled {
        memory: serde_json::from_str(released).unwrap(),
        finding: Finding::Lost,
        ..Recalled::default()
    };
    let mut etcd = Etcd::new();
    for verdict in [Reused, Trusted] {
        let reading = Reading {
            recalled: vec![recalled],
            ..etcd.reading()
        };
        assert_eq!(Judge::default().verdict_after(&reading), verdict);
        etcd.accept();
        (etcd.processes, etcd.term) = ([4, 5, 6], etcd.term + 1);
    }
}

#[test]
fn an_acceptance_at_an_etcd_that_has_kept_running_beside_its_restore_ends_no_later_alarm() {
    let (backup, mut cache) = backup_and_cache();
    let mut original = backup;
    original.write(1000);
    original.accept();
    original.judged_by(&mut cache);
    let mut restored = backup.restored(0);
    restored.processes = [4, 5, 6];
    assert_eq!(restored.judged_by(&mut cache), Reused);
    assert_eq!(original.judged_by(&mut cache), Reused);
    original.accept();
    assert_eq!(original.judged_by(&mut cache), Trusted);
}

#[test]
fn an_older_cache_that_rewrites_the_note_does_not_undo_a_documented_restore() {
    let (backup, mut cache) = backup_and_cache();
    let mut etcd = backup.restored(0);
    etcd.judged_by(&mut cache);
    let (mut etcd, mut late) = (etcd.restored(BUMP), cache.clone());
    etcd.judged_by(&mut cache);
    let note = etcd.note.as_mut().unwrap();
    (note.is_bumped, note.chronology) = Default::default();
    for cache in [&mut cache, &mut late] {
        let mut etcd = etcd;
        etcd.judged_by(cache);
        assert!(cache.awaits_rewrite() && etcd.reading().awaits_rewrite());
    }
}
