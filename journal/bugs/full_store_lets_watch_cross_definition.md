# On a full store, an open watch carried its client across a change of definition

Status: fixed.

The fix and the tests below have since been replaced by [one record in the feed](../definitions-in-the-feed.md), and the script follows that.

**Found by** a model tester of [the lease on the record of definitions](woken_cache_crosses_definition.md).

**How it showed.** The store filled up while two definitions were in use. One cache's count could not grow from 9 to 10, but the other's shorter write, which dropped it, was taken. The dropped cache went on sending bookmarks, and its client resumed at the other with no 410, in 3 of 3 runs.

**Cause.** A look whose write was refused renewed the lease all the same. Only new lists were refused, and only once the meaning had gone from the record.

**Fix.** From the first refused write on, a cache sends no list, event or bookmark under a disputed meaning, and ends those watches with a 429. Once it can write again, it announces itself for 5 s.

**Test.** `a_cache_that_can_no_longer_speak_for_its_definition_ends_its_watches` in `crates/tidemark/tests/cluster/http_api/definitions.rs`.

**Cost.** While the store is full and two definitions run, both may refuse the reads concerned, until one has dropped the other.

**Tried and failed.** I set aside counts of a fixed width. They would not help a cache that is denied the write.

**Since 0.6.0,** which works otherwise here, the test is `a_cache_that_was_paused_hands_out_no_later_revision_under_its_old_definition`.
