# Many calls at once for one lock on one lease cost etcd a hundred writes each

Status: fixed.

**Found by** a model tester of the latest fixes to snapshots, locks and rights.

**How it showed.** A client asked a cache in front of etcd for the same free lock 200 times at once, on one lease. All calls were granted, but they took about 20,000 entries of etcd's log, in 3 runs of 3.
With a name for each call the script passes. 0.6.0 does not have it, and took 399. [The last fix](locks_on_one_lease_flood_etcd.md) covers only different names.

**Cause.** These calls share one fence (`crates/etcd/src/waiting_line/fence.rs:18`). The first join deletes it, which voids all others. Each of those puts the fence and joins again at once
(`crates/etcd/src/waiting_line/waiter.rs:147`), although the key is there by then. So the writes grow with the square of the calls.

Their claims did the same: each wrote the key only if nobody else had, and otherwise tried again.

**Fix.** A void join reads the key. If it is there, the call takes that place, as another join would have. A Lock makes no claim if the key has been written since it joined and has no mark,
since that already keeps its creator from deleting it.

**Test.** `calls_that_share_a_lease_and_a_lock_in_front_of_etcd_are_all_granted`, and `bugs/scripts/calls_for_one_lock_flood_etcd.py`.

**Cost.** None.

**Not covered.** Campaigns that overlap on one lease and name still repeat their claims. Each has to write its own value, and a late write must not replace what the leader has proclaimed.
