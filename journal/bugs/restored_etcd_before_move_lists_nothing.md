# After a documented restore of etcd that undoes a move, running caches list no objects

Status: fixed.

**Found by** a model tester of the latest fixes to locks and new histories.

**How it showed.** etcd was restored as documented, from a backup in which the pod lay only under `/registry/`. The cache of `/blue/` kept running. It stayed ready and listed no pods, though
[the manual](../../docs/collections.md#a-second-prefix) promises 429. It showed in 4 of 4 runs, and at a cache behind it too. It did not show if the cache was restarted, if it was cut off during the restore, or without the bump.
0.6.0 has it too. [One fix](restore_before_move_lists_nothing.md) ended it, and [the next](outage_stops_emptied_prefix.md) brought it back.

**Cause.** By reading: `PrefixCheck::new` (`crates/mirror/src/upstream/intake/prefix.rs`) asks `has_seen_restore` once, as the era begins. The reading that shows the restore can come later,
and nothing asks again.

**Fix.** In doubt the prefix is checked. Only a cache that has a good verdict as the era begins, and has never seen a restore, skips that.

**Test.** `bugs/scripts/restored_etcd_before_move_lists_nothing.py`, which CI runs.

**Cost.** If etcd cannot be read just as an outage ends, [an emptied tenant](outage_stops_emptied_prefix.md) is refused as it is after a restart.

**What failed.** Nothing.
