# In front of etcd, a writer that had lost its permission kept renewing a guarded object's lease

Status: fixed.

**Found by** a model tester of the clients and connectors.

**How it showed.** A writer kept a config map on a lease of 3 s, and renewed it every 20 ms at a cache whose etcd was 0.1 s away. `collections apply` then took it out of the collection's `writers`.
Its puts were refused, but 20 s later it was still keeping the lease and the object alive, in 3 of 3 runs. With one renewal under way at a time, the lease ended.
[The manual](../../docs/security.md#leases) says that a renewal needs the permission to write one of the lease's keys. The harm is small, since the writer could also put a key of its own on the lease, though that would leave a trace.

**Cause.** Renewals that overlap share one verdict, and one that allows has no age limit (`crates/etcd/src/renewals/rights.rs:63`). It is forgotten only when none of them is under way.

**Fix.** A verdict counts only for the renewals that were waiting when it came.

**Test.** `a_verdict_counts_only_for_the_renewals_that_waited_for_it`, and `bugs/scripts/overlapping_renewals_outlive_right.py`.

**Cost.** A caller who renews a lease without a pause has etcd list its keys without a pause, one list at a time.
