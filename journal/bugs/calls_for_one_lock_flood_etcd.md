# Many calls at once for one lock on one lease cost etcd a hundred writes each

Status: open.

**Found by** a model tester of the latest fixes to snapshots, locks and rights.

**How it showed.** A client asked a cache in front of etcd for the same free lock 200 times at once, on one lease. All calls were granted, but they took about 20,000 entries of etcd's log, in 3 runs of 3.
With a name for each call the script passes. 0.6.0 does not have it, and took 399. [The last fix](locks_on_one_lease_flood_etcd.md) covers only different names.

**Cause.** These calls share one fence (`crates/etcd/src/waiting_line/fence.rs:18`). The first join deletes it, which voids all others. Each of those puts the fence and joins again at once
(`crates/etcd/src/waiting_line/waiter.rs:147`), although the key is there by then. So the writes grow with the square of the calls.

**Test.** `bugs/scripts/calls_for_one_lock_flood_etcd.py`, which is expected to fail.
