# Third restore repeats revisions

Status: fixed.

**Found by** a model tester of the manual's procedures.

**How it showed.** The second and the third restore start at the same revision. A cache that starts afterwards serves a resume from the second history. The client keeps `lost` and never gets `new0` and `new1`, with no 410. It takes operator's step (three restores of etcd as documented, within 1,000 s; no cache runs during the last).

**Cause,** with the lines of e512f444. docs/operations-store.md:119-123. The floor of 1,000,000,000 is added to the backup's revision, and so takes the clock out of the formula. It also puts etcd ahead of the clock, so by reading a later restore of an older backup goes below it. The cache's check (crates/mirror/src/restores/judge.rs:218) sees only the backup's note, and passes.

**Fix.** The manual now asks for a bump above the last restore too. And a cache that finds any restore as it starts records [a floor](../restores-of-etcd.md#the-floor), which covers the old formula once etcd has passed the revision of the client.

**Test.** `a_restore_that_no_cache_has_seen_sets_a_floor_even_if_it_is_proper_or_accepted`. The script is `bugs/scripts/third_restore_repeats_revisions.py`.

**Cost.** A client that listed elsewhere between the restore and the start of that cache lists again.
