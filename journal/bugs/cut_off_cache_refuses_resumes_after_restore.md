# After a restore, a cache that is cut off from the store refuses resumes that it should pass on

Status: fixed.

**Found by** a model tester of the latest fixes.

**How it showed.** A cache in front of kube-apiserver had noticed a restore of etcd, and the two minutes of doubt were over. Then it alone was cut off from etcd. It passed lists on, but 5 of 5 resumes of events on new connections got 429, "the store's revision is not known". That is no 410, so a client has no reason to list again. Without the restore they are served. The script takes two and a half minutes.

**Cause.** [The fix for passed-on reads across a restore](passed_on_reads_cross_noticed_restore.md) (7c1b76cf) brought it. Once the cache has counted a restore, and for as long as it runs, it asks whether the store has reached a resume's revision. A cache that is cut off cannot tell for one later than its own.

**Fix.** The cache then asks kube-apiserver, by a consistent list of one namespace. It does not while etcd is down for kube-apiserver too.

**Test.** `after_a_restore_a_cache_that_is_cut_off_asks_kube_apiserver_how_far_the_store_is` in `crates/gateway` failed without the fix. The script is `bugs/scripts/cut_off_cache_refuses_resumes_after_restore.py`.

**Cost.** Each such resume first waits up to 1 s for the store, and costs kube-apiserver one small list.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `a_cache_that_is_cut_off_keeps_its_last_verdict_on_restores`.
