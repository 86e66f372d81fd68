# After a rollback of etcd, a write "if unchanged since" a lost revision replaces a confirmed write

Status: fixed.

**Fix.** The cache that served the read now keeps [a witness](../witness.md). After its restart it finds etcd below what it saw, and all caches refuse transactions that compare revisions until the operator acts. If no cache saw the lost history, the compare passes as it does at etcd. The rest of this entry describes 0.7.0.

**Found by** a model tester of restarts and rollbacks of etcd.

**How it showed.** A client read at revision 24. etcd started from an older copy of its disk, a write to the key was confirmed at 4, and then a cache found the restart. While etcd was still far below 24, the client's transaction with `mod_revision < 25` succeeded, and the confirmed write was gone. A precondition must keep a writer from replacing a version that it has not seen. [The open bug](prompt_cache_resumes_across_rollback.md) does not cover it, since etcd had not issued 24 again. It showed in 3 of 3 runs. 0.6.0 has it too.

**Cause.** etcd compares only numbers, and nothing tells a cache this rollback from a power cut. It holds for every compare with a lost revision, also one for equality.

**What was tried.** When this was found, the cache put a compared key again, or refused, if the revision was unwitnessed. That missed a bound above the span. After a plain restart it [broke fences](restart_breaks_fence_for_good.md) and [kept a full etcd full](full_etcd_refuses_deletes_after_restart.md), so it was [withdrawn](../restores-of-etcd.md#preconditions-after-a-restart). Refusing every bound above etcd's head was not built: clients send the largest number to mean "always", and a lost bound would still hold once etcd has passed it.

**Test.** `TestARestartedCacheNoticesThatEtcdHasLostWhatItSaw`, and `bugs/scripts/lost_bound_passes_compare.py`.
