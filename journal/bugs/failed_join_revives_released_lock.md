# After a Lock call has failed at a cache in front of etcd, calling again and unlocking can leave the lock held

Status: fixed.

**Found by** a model tester of restores of etcd, forwarded reads and locks.

**How it showed.** etcd's leader was paused, and ten Lock calls failed. Each caller called again on its lease, got the lock and unlocked it. When the leader woke, some keys came back, and the next caller waited. [The manual](../../docs/etcd-api.md#locks-and-elections) says "after an error, call again or revoke the lease", and that such a call survives the loss of a member. Only the changelog and [the journal](repeated_join_revives_released_lock.md) say otherwise. It showed in 3 of 3 runs, and not without the pause. 0.6.0 has the same outcome.

**Cause.** `crates/etcd/src/waiting_line/at_etcd.rs:168` leaves the repeat to the client. The first join still lies at the paused member, and its only condition, that the key is absent, holds again after the Unlock.

**Fix.** In front of etcd a call first puts a fence, `tidemark_joining_LEASE_DIGEST` (`crates/etcd/src/waiting_line/fence.rs`). Its join takes effect only while that fence is there, and deletes it. So the retry voids the first join. A call whose join is refused so, and whose caller still waits, sends another.

**What is left.** A retry at etcd itself, by Go's `concurrency` package or at a cache of 0.6.0 writes no fence, so a failed call [now deletes its own](retry_at_etcd_revives_released_lock.md). If the first call's cancellation is delayed for even longer than its join, the cache takes it for a caller that still waits. No server can tell that from a request that arrives late.

**Test.** `etcd_api::late_joins::a_join_that_reaches_etcd_after_the_retry_and_the_unlock_has_no_effect`. The script is `bugs/scripts/failed_join_revives_released_lock.py`.

**Cost.** One more write for each Lock and Campaign.

**What failed.** At first each join wrote one of its lease's 64 fences, and took effect only if no other had since it was sent. [Many locks on one lease collided](locks_on_one_lease_flood_etcd.md).
