# Behind two caches in front of etcd, one reset of the first cache's connections ended a writer's renewed lease

Status: fixed.

**Found by** a model tester of the clients and connectors.

**How it showed.** One cache stood in front of etcd, and a second followed it. A plain `--writer` renewed a lease of 4 s at the second with etcdctl. The first cache's connections to etcd were reset once,
so it compared 32 MB over a link of 4 MB/s. 3 to 5 s later the lease had ended and its key was deleted, in 4 of 4 runs. An administrator's lease stayed. 0.6.0 fails this test too.
[The manual](../../docs/guarantees.md#after-losing-touch) says that leases are still renewed during a comparison.

**Cause.** The second cache also counts as standing in front of etcd (`crates/etcd/src/rights/renewal.rs:35`), so it lists the lease's keys before each renewal (`crates/etcd/src/renewals/rights.rs:89`).
The first takes that for a client's ordinary `LeaseTimeToLive` (`crates/etcd/src/lease.rs:32`), and sends it on the shared connection, which waits for the comparison. The first cache would judge the renewal itself anyway.

**Fix.** Only the cache next to etcd judges a renewal, by the rights that travel with it. So no list of keys passes through another cache's queues or limits.

**Test.** `only_the_cache_next_to_etcd_judges_a_renewal`, and `bugs/scripts/comparison_ends_chained_lease.py`.

**Cost.** None is known.
