# After a Lock call had failed, a retry by transaction and an unlock could leave the lock held

Status: fixed.

**Found by** the model that fixed [failed_join_revives_released_lock](failed_join_revives_released_lock.md), which left it. A model tester wrote the script.

**How it showed.** etcd's leader was paused, and ten Lock calls failed at a cache. Each caller took its lock as Go's `concurrency` package does, and released it. When the leader woke, one or two keys came back.

**Cause.** Only another Lock call at a cache deleted the fence on which the delayed join depends.

**Fix.** A call whose join has an unknown outcome deletes its fence itself, and reports the error only once etcd has confirmed that. If the caller stops waiting first, the deletion is sent at once.

**Cost.** One more write for such a call. Its error comes only when etcd takes writes again, or at the caller's deadline.

**What is left.** A caller that gives up by itself, or whose cache dies or loses etcd, gets no such answer. Its own transaction and its unlock can then overtake both the join and the deletion. No cache takes part in that retry, and etcd can compare nothing about a deleted key. A Lock call at etcd itself that is given up can be applied late in the same way.

**Test.** `a_join_that_reaches_etcd_after_a_retry_there_and_the_unlock_has_no_effect`, and `bugs/scripts/retry_at_etcd_revives_released_lock.py`.
