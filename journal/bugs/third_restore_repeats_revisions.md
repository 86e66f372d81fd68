# Third restore repeats revisions

Status: open.

**Found by** a model tester of the manual's procedures.

**How it showed.** The second and the third restore start at the same revision. A cache that starts afterwards serves a resume from the second history. The client keeps `lost` and never gets `new0` and `new1`, with no 410. It takes operator's step (three restores of etcd as documented, within 1,000 s; no cache runs during the last).

**Cause,** with the lines of e512f444. docs/operations-store.md:119-123. The floor of 1,000,000,000 is added to the backup's revision, and so takes the clock out of the formula. It also puts etcd ahead of the clock, so by reading a later restore of an older backup goes below it. The cache's check (crates/mirror/src/restores/judge.rs:218) sees only the backup's note, and passes.

**Fix.** None has been tried.

**Test.** `bugs/scripts/third_restore_repeats_revisions.py`, which is expected to fail.
