# In front of etcd, a cancelled Lock call could give a lock two holders

Status: fixed.

**Found by** a model that read the manual's caveats. 0.4.0 has it too, and its manual promised that a holder's key stays.

**How it showed.** B's call waited at a cache whose etcd member was then paused. B called again at another cache, on the same lease, got the lock, and cancelled its first call. The member woke, and C got the lock as well. It shows without the caches too.

**Cause.** A cache passed Lock calls on. etcd deletes the lease's key whenever a call is cancelled while it waits, whoever else relies on that key. Its Campaign does the same.

**Fix.** The cache [runs both calls itself](../locks-in-front-of-etcd.md). Calls that are made at etcd directly keep etcd's fault.

**Test.** `TestACancelledCallInFrontOfEtcdLeavesTheKeyOfAHolder` and `TestACancelledCallInFrontOfEtcdLeavesAKeyThatGoHasTakenOver` in `compat/suite` failed without the fix. The script is `bugs/scripts/cancelled_lock_at_etcd_frees_holder.py`.

**Cost.** The waiters of a cache that crashes keep their places until they call again or their leases end.

**Tried and failed.** Nothing was built. Checking the key after a grant cannot help, because the key is deleted later.
