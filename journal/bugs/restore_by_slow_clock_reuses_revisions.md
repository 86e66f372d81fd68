# Restore by slow clock reuses revisions

Status: fixed.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** After a second restore, a running cache that saw both histories serves a resume from the first. It takes a rare coincidence: the clock must fall among the earlier history's revisions. The script freezes it.

**Cause,** with the lines of e512f444. crates/store/src/operator.rs:54 takes the clock on trust, and the cache follows a new history that starts below a revision which it has served.

**Fix.** A cache remembers which revisions it has seen in its last 16 histories. If a history with another identity issues those again, they are too old.
A server that never saw the first history has nothing to compare with, so a restore still needs a right clock or `--revision`.

**Test.** `a_cache_refuses_a_revision_that_it_has_seen_two_restores_issue` and `bugs/scripts/restore_by_slow_clock_reuses_revisions.py`.

**Cost.** After such a restore, that cache's clients can list but not watch, until the store has passed the old revisions or is restored above them.

**What failed.** A random start was rejected unbuilt: it would let a later restore start below an earlier one, also with right clocks.
