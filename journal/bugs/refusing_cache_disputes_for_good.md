# A cache that refuses every read for its mistyped prefix keeps the others' watches from resuming

Status: fixed.

The fix and the tests below have since been replaced by [one record in the feed](../definitions-in-the-feed.md), and the script follows that.

**Found by** a model tester of this release's fixes.

**How it showed.** On an empty store, a cache with a mistyped `--prefix` answered one list. After the first object it was unready and refused every read, but every resume at the healthy cache got 410 for as long as it ran.

**Cause.** A cache that has once been used keeps its definitions alive in the record, also after it has found its prefix to be wrong.

**Fix.** While it refuses reads for its prefix, such a cache writes nothing and earns no lease in a dispute, so the others drop its definitions. If its prefix proves right after all, it announces them anew.

**Test.** `a_cache_disputes_nothing_while_it_refuses_reads_for_its_prefix`, which failed without the fix.

**Cost.** The other caches' watchers still list again until those definitions are dropped, since a list was served under them.

**Tried and failed.** Nothing.

**Since 0.6.0,** which [works otherwise here](mistyped_prefix_stops_right_caches.md), the test is `a_mistyped_prefix_that_was_read_first_hides_no_object_and_stops_no_other_cache`.
