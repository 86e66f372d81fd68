# Long comparison ends go clients leases

Status: fixed.

**Found by** a model tester of the etcd API.

**How it showed.** 10 s into a comparison the cache ends and refuses every KeepAlive stream that has `hasleader`, which etcd's Go client (etcdctl, `concurrency.Session`) always sets, so leases that are being renewed end although etcd is up and the cache could pass the renewals on. It takes an ordinary fault (a cache loses all its connections to etcd once, and its comparison takes over 10 s; the manual's own example takes 16 s).

**Cause,** with the lines of e512f444. `has_leader` at a cache is "has had a proof within 10 s" (crates/cache/src/etcd_side.rs:105, crates/mirror/src/proof.rs:128). `Call::admit` (crates/etcd/src/call.rs:86) and `interruption` (call.rs:373, used by lease.rs `keep_alive`) apply it to renewals, which need no proof. It is a way round the fix of `comparison_ends_leases`, whose script renews without `hasleader`.

**The same mistake elsewhere.** Any other 10 s without proof while upstream answers: a second refill (the next find), or a feed that lags (by reading).

**Fix.** Renewals have [a path of their own](../renewals.md), which needs no proof of freshness. A cache without proof says "no leader" only after its attempts at the renewal have failed.

**Test.** `etcd_api::renewals::a_cache_without_proof_renews_for_a_client_that_needs_a_leader`. The script is `bugs/scripts/long_comparison_ends_go_clients_leases.py`.

**Cost.** An idle KeepAlive stream stays at a cache that is cut off, until its next renewal.
