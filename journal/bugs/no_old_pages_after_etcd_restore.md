# After a restore of etcd, a cache served no old page

Status: fixed.

**Found by** a model tester of the caches.

**How it showed.** A list that began after the restore got 410 for page 2 once its revision had left the window, until the cache was restarted.

**Cause.** In any later history of etcd, old states were refused for every revision.

**Fix.** They are refused only for revisions that may be of the replaced history: those before the first that the cache served, or not above the last that it saw of the old one.

**Test.** `crates/tidemark/tests/cluster/needless_relists.rs`: `after_a_restore_of_etcd_only_the_new_history_has_old_pages`.

**Cost.** None known.

**Tried and failed.** Nothing.
