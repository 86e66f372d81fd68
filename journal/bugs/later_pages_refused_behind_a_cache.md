# After a restore of etcd, a chained cache got no second page of keys outside its prefix

Status: fixed.

**Found by** a model tester of [the fix for reads at reused revisions](range_at_reused_revision.md), which caused it.

**How it showed.** While etcd used lost revisions again, every new list that a chained cache passed on got the compaction error for its second page.

**Cause.** The cache above went by its own connections, and the chained cache opens one for each range that it passes on. Its small reads share one, so there one client could vouch for another.

**Fix.** In front of etcd, a passed-on request names the connection over which the first cache got it. Reads and watches are judged by that.

**Test.** `reissued_revisions::behind_another_cache_it_is_still_the_clients_own_connection_that_counts`, and `bugs/scripts/later_pages_refused_behind_a_cache.py`.

**Cost.** One more header on such requests. A chained cache of 0.4.0 does not send it, so its lists are refused as above.

**Since 0.6.0,** which works otherwise here, the test is `the_refusal_holds_at_a_cache_that_starts_later_and_at_one_behind_it`.
