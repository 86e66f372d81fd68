# A member whose disk stalls while it is cut off keeps its watches open and silent, and a lock is never passed on

Status: fixed.

**Found by** a model tester of the store under faults.

**How it showed.** The manual says that a member whose disk stalls sends its clients to the others. A follower was cut off for 5 s and its disk stalled, as a disk on the network would. The network
returned and the disk did not. The member then said "its disk has stalled", but kept its watches. Twelve `etcdctl lock` commands with all three addresses were waiting for a lock. 20 s after its
release, 5 and 11 of them had neither the lock nor an error, in 2 runs of 2. The first that watches at that member keeps its key, and so blocks all behind it. With only the stall, all finish.

**Cause.** `Call::interruption` in `crates/etcd/src/call.rs:377` looks at `is_stalled()` only when `has_leader` changes. If that is false before the stall is noticed, it never changes again, since a
stalled member passes no barrier. By reading, any 3 s without a leader just before the stall do the same.

**Fix.** A stalled member wakes its streams after each failed proof of a majority, and not only after the first.

**Test.** `bugs/scripts/cut_off_and_stalled_member_keeps_watches.py`.

**Cost.** None.
