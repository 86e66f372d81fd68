# A Lock call that was cancelled at a cache freed a lock that etcd itself had granted

Status: fixed.

**Found by** a model that worked through [the opposite case](direct_lock_call_frees_holder.md).

**How it showed.** B's call waited at a cache in front of etcd, and the cache was paused. B cancelled it, called again at etcd on the same lease, and got the lock. The cache woke, and deleted B's key.

**Cause.** A cancelled call deleted the key that it had created unless someone had written it since. A call at etcd takes a key over without writing it.

**Fix.** In front of etcd, the transaction that gives up a place deletes the key only if an older one is in the line. A key that is first stays first, so no holder's key is deleted.

**Test.** `TestACancelledCallInFrontOfEtcdLeavesTheKeyOfAHolderAtEtcdItself` in `compat/suite` failed without the fix, for Lock and for Campaign. There is no script.

**Cost.** A call whose turn has come by the time the cache acts on its cancellation keeps the lock, until its caller calls again and unlocks, or its lease ends. Any server does that when a grant is lost on its way.
