# A pause of the store let a watch resume across a removed declaration

Status: fixed.

The fix and the tests below have since been replaced by [one record in the feed](../definitions-in-the-feed.md), and the script follows that.

**Found by** a model tester of this release's fixes.

**How it showed.** A declaration was removed in a rolling restart, and the store paused for 2 s as the clients moved to the new cache. They resumed with no 410, and kept the wrong objects, in 3 of 3 runs.

**Cause.** A cache with only built-in kinds first read the [record of definitions](resume_across_new_definition.md) at its first list or watch. So that stale reads would go on in an outage, it served without the record after 1 s.

**Fix.** No cache serves a list or a watch without the record. Each reads it from its start, or from when it holds its first object, so it knows it when an outage begins. Until its first list, watch or [get](get_then_watch_crosses_prefix.md), one with only built-in kinds still writes nothing.

**Test.** `a_cache_that_has_not_read_the_record_neither_lists_nor_resumes` in `crates/tidemark/tests/cluster/http_api/definitions.rs`. It replaces a test that expected such a cache to list.

**Cost.** A cache on its own that holds objects, but serves only etcd's clients, now also reads one key a second. One that has never held an object or been asked for a list answers its first with 429 during an outage.

**Tried and failed.** At first every cache read the record, which broke `the_store_does_no_more_work_for_a_second_level`. I set aside ending such watches once the record is read. That leaves the lists, from which a client can resume at another cache.
