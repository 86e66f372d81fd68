# In front of kube-apiserver, memory resumed from a lost revision that the cache had never seen

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** The cache was cut off from etcd for three writes, and a client listed at kube-apiserver after those. etcd was restored with no flags, which the cache noticed. Once etcd had passed the client's revision, its resume was served.

**Cause.** The cache took the last revision that it had followed for the end of the lost history.

**Fix.** [The rule for passed-on watches](passed_on_reads_cross_noticed_restore.md) now holds for resumes from memory too. What that left was [fixed later](lone_cache_missed_end_of_history.md).

**Test.** `right_after_a_restore_that_holds_for_revisions_that_the_cache_never_saw_too` in `crates/gateway` failed without the fix. The script is `bugs/scripts/lagging_cache_resumes_across_noticed_restore.py`.

**Cost.** For two minutes after a restore [that may reuse revisions](lawful_restore_expires_new_lists.md), an informer that moves to another connection lists again.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `nothing_that_goes_on_from_a_revision_is_passed_on_while_revisions_are_in_doubt`.
