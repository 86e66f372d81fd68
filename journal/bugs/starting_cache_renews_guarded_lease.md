# Starting cache renews guarded lease

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** A writer that is not among the `writers` renews the lease of that collection's object, which the same cache refuses a moment later. It takes an ordinary fault (a cache in front of etcd restarts).

**Cause,** with the lines of e512f444. crates/etcd/src/lease.rs:208 skips the check until the record is read.

**Fix.** A cache that has no rules yet reads them from etcd, over the renewal's own connection, so that it waits for no proof. [Judging a right with the act](../judging-with-the-act.md) has the rules, their costs and the ideas that lost.

**Test.** `a_starting_cache_renews_only_the_leases_that_a_ready_one_would`, and `bugs/scripts/starting_cache_renews_guarded_lease.py`.
