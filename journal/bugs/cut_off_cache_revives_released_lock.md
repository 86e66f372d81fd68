# After a cache in front of etcd was cut off for two seconds, a Lock call that was given up takes the released lock again

Status: open.

**Found by** a model tester of restores of etcd, forwarded reads and locks.

**How it showed.** Ten Lock calls waited at a cache whose links stalled. Each client cancelled, called again on its lease at another cache, got the lock and unlocked it. The link to etcd came back half a second before those of the clients. All ten keys were created again, and a new caller still waited 18 s later. [The manual](../../docs/etcd-api.md#locks-and-elections) says that a cancelled call loses its place, and that calling again is enough. [The same bug at a member](cut_off_waiter_revives_released_lock.md) lists this case as left. It showed in 3 of 3 runs, and not without the stall. 0.6.0 has it too.

**Cause.** In front of etcd, `was_written_since` is always false (`crates/etcd/src/waiting_line/line_store.rs:74`), so the waiter joins again at `waiter.rs:168`. Its key is then first, and such a key is never deleted.

**Test.** `bugs/scripts/cut_off_cache_revives_released_lock.py`, which is expected to fail.
