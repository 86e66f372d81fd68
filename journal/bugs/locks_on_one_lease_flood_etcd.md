# Many locks at once on one lease cost etcd many writes each

Status: fixed.

**Found by** a model tester of locks, writes and watches over etcd v3.

**How it showed.** Through a cache in front of etcd, one lease took 900 different free locks at once. That took about 6,900 entries of etcd's log, in 2 of 2 runs. It does not show with a lease for each lock. With Go's client and no pause, 2,000 locks took 22,719 entries and 3.3 s, against 2,001 and 0.4 s before joins had fences. Every lock was granted. [The stated cost](failed_join_revives_released_lock.md) is one more round trip.

**Cause.** A lease has 64 fences (`crates/etcd/src/waiting_line/fence.rs:19`), and of the joins that overlap, one succeeds for each fence. All others are sent again at once (`crates/etcd/src/waiting_line/waiter.rs:158`), so the writes grow with the square of the calls.

**Fix.** A simpler rule replaces the shared fences. A call first puts a fence that stands for its own key alone. Its join takes effect only while that fence is there, and deletes it.
So a retry's join still voids the first, different locks never collide, and no fence stays on the lease. A call that is cancelled while it puts its fence sends no join.

**Test.** `one_lease_takes_many_locks_at_once_in_front_of_etcd_and_leaves_no_fence`, and `bugs/scripts/locks_on_one_lease_flood_etcd.py`.

**Cost.** In front of etcd every Lock and Campaign takes two writes and two revisions. A call that fails between them leaves one empty key, until its lease ends or takes that lock.

**Rejected, by reasoning.** More fences only move the limit. Taking turns at a fence inside the cache would make a retry wait behind the very join that is stuck.
If a join compared its fence's last write and not its creation, two calls with one key could void each other for ever.
