# When a member crashes, the keys of the Lock calls that waited there block the lock until their leases end or their callers call again, as in etcd

Status: open.

**Found by** a model tester of the known limits.

**How it showed.** A waiter's member was killed and restarted. Its key stayed on the live lease, and the next caller waited behind it. etcd does the same.

**Cause.** Only the process that took the call deletes its key (`crates/etcd/src/waiting_line/waiter.rs`). A retry needs that key to keep its place, so the lease is today's remedy.

**Fix.** None has been tried yet.

**Test.** `bugs/scripts/lock_key_outlives_its_call.py`, which is expected to fail.
