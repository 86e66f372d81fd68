# A wrong value went from cache to cache

Status: fixed.

**Found by** reading the check of [a copy from peers](../read-once.md), before any release had it.

**How it showed.** A cache held a wrong value under the right key and revision. Each cache that copied it served that value too, and its check passed. So rolling restarts never cured it.

**Cause.** The check read no values, to spare etcd.

**Fix.** What a peer has held is compared with its values. That is all of a joining cache's copy. A page that a starting peer has only just read from etcd is as good as the cache's own read, so for those the keys and revisions still do.

**Test.** `a_wrong_value_is_found_and_no_cache_goes_on_from_it_even_after_a_restart`, and `bugs/scripts/wrong_peer_value_stays.py`.

**Cost.** A cache that joins running ones makes etcd send one copy after all, but after the cache is ready, in pages of 2 MB with a rest after each. Caches that start together still cost about one between them.

**What was rejected.** Comparing every value, which would cost six copies after a restart of six caches. etcd's `HashKV` covers all revisions since its compaction, which no cache holds. A transaction that compares values sends the same bytes the other way.
