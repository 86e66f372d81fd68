# Behind a cache without TLS in front of etcd, a writer that has lost its permission keeps renewing

Status: fixed.

**Found by** a model tester of the fixes to rights, schemas and collections.

**How it showed.** A cache with TLS followed one without, which stood in front of etcd. A writer with the right to secrets was taken out of a collection's `writers`. 20 s later it still renewed its config map's lease of 3 s, in 3 of 3 runs. The lease ends if both caches have TLS, and before 985775d2.
[The manual](../../docs/security.md#leases) says that a renewal needs the permission to write one of the lease's keys.

**Cause.** Only the cache next to etcd judges now (`crates/etcd/src/renewals/rights.rs:96`). But it follows the rules only once a caller has a certificate or lacks the right to secrets (`crates/etcd/src/rights/known.rs:179`), and not for a writer's name that travels with a call. So it goes by its old reading.

**Fix.** A call that names a writer also makes a cache follow the rules.

**Test.** `a_cache_without_tls_follows_the_rules_for_a_writer_that_a_call_names`, and `bugs/scripts/chained_renewal_outlives_right.py`.
