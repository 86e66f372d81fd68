# A cache that was cut off during a restore of etcd served the lost history

Status: fixed.

**Found by** a model tester who checked a record of clients across restores. The simulation found it too.

**How it showed.** One of two caches was paused or cut off while etcd was restored without a bump. A client listed the new history at the other cache, and resumed at this one.
It was sent the lost history's events after that number. Exact lists and watches on the etcd port did the same, for as long as the cache stayed cut off, and also after `tidemark accept-restore`.

**Cause.** A request that named a revision was judged by the cache's last verdict. That says nothing about a restore since, and the client may have its revision from there.

**Fix.** In front of etcd, such a request first waits for a probe that was sent after it arrived. The verdict is set before a probe releases anybody.

**Test.** `restored_etcd::a_cache_that_is_cut_off_serves_nothing_from_a_revision`, and `bugs/scripts/cut_off_cache_serves_lost_history.py`.

**Cost.** In front of etcd, a resume or a later page waits as a consistent read does, and gets 429 while etcd has no quorum. Open watches go on. The added time was not measured.

**What remained.** Such a cache [still answered `resourceVersion=0`](cut_off_cache_lists_lost_history.md) from the lost history.
