# When a member crashed, the keys of the Lock calls that waited there blocked the lock

Status: fixed.

**Found by** a model tester of the known limits.

**How it showed.** A waiter's member was killed and restarted. Its key stayed on the live lease, and the next caller waited behind it. etcd does the same.

**Cause.** Only the process that took the call deleted its key. Nobody else could, because a key does not show whether its caller was told that it holds the lock.

**Fix.** A call that joins a line that is not empty writes a mark in the same revision, and deletes it before it reports success. Any member deletes a key that has been first for 3 s and still has its mark (`crates/etcd/src/waiting_line/marks.rs`).

The grant and the eviction are both conditional transactions, so exactly one takes effect. The timer decides only who wins, never whether two hold the lock. A call that loses joins the line again. A mark counts only if it has its key's revision, so a member of 0.4.0, which writes a shared key again before it grants it, voids the mark. For the same reason nobody can have a key deleted that they could not write.

An answer that is lost after the grant still leaves its key, as any lost answer may. Go's `concurrency` package knows no marks, which took [another fix](go_mutex_loses_adopted_key.md).

**Test.** `a_waiter_loses_its_place_when_its_member_is_gone_for_good`, the two tests after it in `etcd_api/locks.rs`, and `bugs/scripts/lock_key_outlives_its_call.py`.

**Cost.** One more write for each call that had to wait, and a visible key while it waits. Each abandoned key holds the line up for 3 to 6 s.

**Considered and not built.** A short lease of the member's own while the call waits: the key would show the wrong lease, and outlive the caller's. A record on the member's disk: it does not help while the member is away.
