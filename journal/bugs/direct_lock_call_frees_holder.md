# A Lock call that is cancelled at etcd itself frees a lock that a cache has granted on the same lease

Status: open.

**Found by** a model that read the manual's caveats. It is what the fix of [cancelled_lock_at_etcd_frees_holder](cancelled_lock_at_etcd_frees_holder.md) leaves.

**How it showed.** B's call waited at a member of etcd, which was then paused. B called again at a cache, on the same lease, got the lock, and cancelled its first call. The member woke, and C got the lock as well.
The fault is etcd's. It shows in both orders with no cache (`NO_CACHE=1`), and not on Tidemark's store.

**Cause.** When a waiting Lock or Campaign is cancelled, etcd deletes the key `NAME/LEASE`, whoever else relies on it.

**What holds.** A cache grants a lock only after a linearizable transaction within the call has shown the key first in line. If etcd deletes the key before that, the call fails or joins the line again.
And [a cache never deletes a holder's key](cancelled_lock_frees_direct_holder.md). So each grant is true when it is made, and the faulty deletion comes later, wholly inside etcd.

**Fix.** None keeps etcd's rule that the calls on one lease share one place.

- *The cache cannot tell.* A call at etcd that finds its key only reads and watches, and etcd lists neither calls nor watches. It may also begin at any time. So etcd gives the cache the same answers whether or not such a call is waiting to delete the key.
- *The cache cannot prevent it.* etcd's cancelled Lock and its Unlock are the same request: a deletion of `NAME/LEASE` with no condition. Whatever keys the cache writes, either both free the lock or neither does.
- *The cache cannot undo it.* The next waiter at etcd is granted as soon as it sees the deletion.

So send all calls on one lease to caches. Or guard each write under the lock with a comparison of the key's creation revision, which a lease that can expire needs anyway.

**Tried and failed.** Only by reasoning, by two models apart.

| Idea | Why it fails |
| --- | --- |
| Hold the lock under a key of another name, which etcd would not delete | That is the "neither" above. A caller whose cache crashed, and who calls again at etcd or with Go's `concurrency` package, would wait behind its own key. It would get no error, and hold up the whole line for as long as it renews its lease. Programs that delete or compare `NAME/LEASE` would break too |
| Write that key beside `NAME/LEASE`, and delete both at an Unlock | An Unlock at etcd would leave it. Nor can it be added to a place that etcd has made, since it would be younger than the next waiter's key |
| Refuse a lease whose key a call at etcd has created | The cache's call can come first, and etcd's then leaves no trace. The script's second case shows the fault in that order |

The first two were then tried on etcd 3.7.4, with the keys written by a script. Under `NAME/LEASE.cache` alone, the holder's own retry at etcd waited. With both keys in one revision the retry was granted,
but after its Unlock at etcd, every caller waited, and so did its own next call.

A third model asked whether [the fence of a join](failed_join_revives_released_lock.md) helps, and built nothing. It does not: it lies outside the line, where etcd's waiters do not look. After a retry at etcd and its Unlock, the lock must be free. After a cancelled call at etcd, it must be held. Both runs write exactly one deletion of `NAME/LEASE`, so no layout of keys serves both.

None would make such a client safe. One that ever sends Lock to etcd can lose its lock in the same way between two calls at etcd, which no cache sees.

**Test.** `bugs/scripts/direct_lock_call_frees_holder.py`, which is expected to fail. `TestACallInFrontOfEtcdIsNotGrantedOnAKeyThatEtcdHasDeleted` in `compat/suite` checks what holds.
