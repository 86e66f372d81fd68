# Restore by slow clock reuses revisions

Status: open.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** After a second restore, a running cache that saw both histories serves a resume from the first. It takes a rare coincidence: the clock must fall among the earlier history's revisions. The script freezes it.

**Cause,** with the lines of e512f444. crates/store/src/operator.rs:54 takes the clock on trust, and the cache follows a new history that starts below a revision which it has served.

**Fix.** None has been tried.

**Test.** `bugs/scripts/restore_by_slow_clock_reuses_revisions.py`, which is expected to fail.
