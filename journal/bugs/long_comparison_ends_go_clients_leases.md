# Long comparison ends go clients leases

Status: open.

**Found by** a model tester of the etcd API.

**How it showed.** 10 s into a comparison the cache ends and refuses every KeepAlive stream that has `hasleader`, which etcd's Go client (etcdctl, `concurrency.Session`) always sets, so leases that are being renewed end although etcd is up and the cache could pass the renewals on. It takes an ordinary fault (a cache loses all its connections to etcd once, and its comparison takes over 10 s; the manual's own example takes 16 s).

**Cause,** with the lines of e512f444. `has_leader` at a cache is "has had a proof within 10 s" (crates/cache/src/etcd_side.rs:105, crates/mirror/src/proof.rs:128). `Call::admit` (crates/etcd/src/call.rs:86) and `interruption` (call.rs:373, used by lease.rs `keep_alive`) apply it to renewals, which need no proof. It is a way round the fix of `comparison_ends_leases`, whose script renews without `hasleader`.

**The same mistake elsewhere.** Any other 10 s without proof while upstream answers: a second refill (the next find), or a feed that lags (by reading).

**Fix.** None has been tried.

**Test.** `bugs/scripts/long_comparison_ends_go_clients_leases.py`, which is expected to fail.
