# After a cache in front of etcd was cut off for two seconds, a Lock call that was given up takes the released lock again

Status: fixed.

**Found by** a model tester of restores of etcd, forwarded reads and locks.

**How it showed.** Ten Lock calls waited at a cache whose links stalled. Each client cancelled, called again on its lease at another cache, got the lock and unlocked it. The link to etcd came back half a second before those of the clients. All ten keys were created again, and a new caller still waited 18 s later. [The manual](../../docs/etcd-api.md#locks-and-elections) says that a cancelled call loses its place, and that calling again is enough. [The same bug at a member](cut_off_waiter_revives_released_lock.md) lists this case as left. It showed in 3 of 3 runs, and not without the stall. 0.6.0 has it too.

**Cause.** In front of etcd, `was_written_since` is always false (`crates/etcd/src/waiting_line/line_store.rs:74`), so the waiter joins again at `waiter.rs:168`. Its key is then first, and such a key is never deleted.

**Fix.** One rule now stands before every further join: a call joins again only if no other call on its lease can have been granted meanwhile. In front of etcd that is certain while a key older than its own is still in line, whichever way the retry took. Otherwise the call fails as expired.

**Test.** `etcd_api::late_joins::a_call_in_front_of_etcd_that_missed_its_retry_and_the_unlock_does_not_join_again`. The script is `bugs/scripts/cut_off_cache_revives_released_lock.py`.

**Cost.** One more read before such a join. A retry fails, as at etcd, if the call before it deletes their key just as the holder unlocks.

**What failed.** Nothing was built and dropped. "A call never joins twice" is simpler, but a retry would then fail whenever it overtook the cancellation of the call before it, which is plain use.
