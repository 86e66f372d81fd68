# A cache behind two caches stays down after both start over

Status: fixed.

**Found by** a model tester of the cache in front of etcd.

**How it showed.** After a short outage of etcd with a compaction, it answered 429 for good.

**Cause.** Each upstream's new era was put off until the other, which still counted as trusted, had answered.

**Fix.** The servers that were trusted are asked. One that answers with another era is gone, and is not waited for. [The argument](../trust.md).

**Test.** `continuity::a_cache_follows_its_two_caches_when_both_start_over`.

**Cost.** None was seen.

**Tried and failed.** Nothing.
