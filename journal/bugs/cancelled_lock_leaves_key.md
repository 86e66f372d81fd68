# In front of etcd, a cancelled Lock call left its key

Status: fixed.

**Found by** a model tester, who saw it once. Cancelling calls at random moments reproduced it.

**How it showed.** Of 150 calls that were cancelled at a cache while another caller held the lock, 25 left their keys. Each then blocked its lock until its lease ended. With Tidemark's store, none did.

**Cause.** The cache passed the cancellation on. etcd does not undo the write of a call that is cancelled while that write is under way.

**Fix.** The cache [runs the call itself](../locks-in-front-of-etcd.md). It waits for the write's outcome after the caller has gone, and then deletes the key.

**Test.** `TestACallInFrontOfEtcdLeavesNoKeyWheneverItIsCancelled` in `compat/suite` failed without the fix, for Lock and for Campaign. There is no script.

**Cost.** See the design. A call that is cancelled just as it is granted can still leave its key, on any server, because the answer is on its way.
