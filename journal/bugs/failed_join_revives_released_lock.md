# After a Lock call has failed at a cache in front of etcd, calling again and unlocking can leave the lock held

Status: open.

**Found by** a model tester of restores of etcd, forwarded reads and locks.

**How it showed.** etcd's leader was paused, and ten Lock calls failed. Each caller called again on its lease, got the lock and unlocked it. When the leader woke, some keys came back, and the next caller waited. [The manual](../../docs/etcd-api.md#locks-and-elections) says "after an error, call again or revoke the lease", and that such a call survives the loss of a member. Only the changelog and [the journal](repeated_join_revives_released_lock.md) say otherwise. It showed in 3 of 3 runs, and not without the pause. 0.6.0 has the same outcome.

**Cause.** `crates/etcd/src/waiting_line/at_etcd.rs:168` leaves the repeat to the client. The first join still lies at the paused member, and its only condition, that the key is absent, holds again after the Unlock.

**Test.** `bugs/scripts/failed_join_revives_released_lock.py`, which is expected to fail.
