# Many locks at once on one lease cost etcd many writes each

Status: open.

**Found by** a model tester of locks, writes and watches over etcd v3.

**How it showed.** Through a cache in front of etcd, one lease took 900 different free locks at once. That took about 6,900 entries of etcd's log, in 2 of 2 runs. It does not show with a lease for each lock. With Go's client and no pause, 2,000 locks took 22,719 entries and 3.3 s, against 2,001 and 0.4 s before joins had fences. Every lock was granted. [The stated cost](failed_join_revives_released_lock.md) is one more round trip.

**Cause.** A lease has 64 fences (`crates/etcd/src/waiting_line/fence.rs:19`), and of the joins that overlap, one succeeds for each fence. All others are sent again at once (`crates/etcd/src/waiting_line/waiter.rs:158`), so the writes grow with the square of the calls.

**Test.** `bugs/scripts/locks_on_one_lease_flood_etcd.py`, which is expected to fail.
