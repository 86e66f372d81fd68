# One follower's stalled disk ends `etcdctl watch` with "no leader", although it has every address and there is a leader

Status: fixed.

**Found by** a model tester of the store under faults.

**How it showed.** The manual says that a member whose disk stalls sends its clients to the others. Twelve `etcdctl watch` commands had all three addresses, and a follower's disk stalled for 6 s or more.
1 to 5 of them exited with `etcdserver: no leader`, in 5 runs of 5, although that member had a leader throughout. All go on if the member is killed instead, and with 0.6.0.

**Cause.** `crates/etcd/src/call.rs:395` ends a stalled member's stream with `NoLeader` if it has `hasleader`, and line 89 refuses a new one in the same words. etcd's Go client takes that as final.
[The earlier fix](stalled_disk_cancels_go_watches.md) changed the words only for streams without `hasleader`.

**Fix.** A stalled member always says "not serving", and never "no leader". A cache takes those words too as a reason to move a waiting call.

**Test.** `bugs/scripts/stalled_member_says_no_leader.py`.

**Cost.** Caches of earlier releases leave a waiting Lock call at such a member until its disk returns.
