# In front of etcd, a cancelled Lock call can give a lock two holders

Status: open.

Use a new lease for each call. Tidemark's store is not affected.

**Found by** a model that read the manual's caveats. 0.4.0 has it too, and its manual promised that a holder's key stays.

**How it showed.** B's call waited at a cache whose etcd member was then paused. B called again at another cache, on the same lease, got the lock, and cancelled its first call. The member woke, and C got the lock as well. It shows without the caches too.

**Cause.** A cache passes Lock calls on. etcd deletes the lease's key whenever a call is cancelled while it waits, whoever else relies on that key.

**Test.** `bugs/scripts/cancelled_lock_at_etcd_frees_holder.py`.

**Tried and failed.** No change was built. Checking the key after a grant, as a cache does for Campaign, cannot help, because the key is deleted later. If the cache kept the cancellation from etcd, a caller that has left would get the lock. The cache would have to run the waiting line itself, by transactions, and even that would not cover calls made at etcd directly.
