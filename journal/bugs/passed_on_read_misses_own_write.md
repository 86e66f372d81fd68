# A serializable read outside the prefix missed a write that the cache had acknowledged

Status: fixed.

**Found by** a model tester of the store's core. 0.4.0 has it too.

**How it showed.** A client put a key outside `--prefix` at a cache, and read it back there serializably. If the cache had just moved to a member
that lagged by 30 ms, the read lacked the put.

**Cause.** Only reads from memory were compared with the latest acknowledged write. Others were passed on as they came.

**Fix.** The cache compares the header of upstream's answer with that write before it sends anything to the client. If the answer is older, or
says that the revision is a future one, the cache asks again linearizably. That covers Range and a Txn that only reads. A RangeStream has its
header in its last message, so it is passed on as linearizable once the cache has acknowledged any write.

**Test.** `lagging_upstream::a_read_that_reaches_a_lagging_member_still_shows_the_write` leads every serializable read to a member that is cut off.
The script is `bugs/scripts/passed_on_read_misses_own_write.py`.

**Cost.** A second request when the member lags. A serializable RangeStream outside the prefix then needs a majority of the store. After etcd is
restored to a lower revision, such reads are asked twice until the cache's next write.

**Tried and failed.** Nothing. Making all such reads linearizable was not tried, since they would all fail while the store has no majority.
