# Starting cache runs lock itself

Status: fixed.

**Found by** a model tester of the etcd API.

**How it showed.** In front of Tidemark's store, a starting cache runs a Lock itself as if its upstream were etcd, so after its crash the waiter's key is never removed, and becomes a holder that blocks the line until its lease ends. It takes two ordinary faults (a Lock reaches a cache before its first probe is answered, as clients that reconnect do; that cache crashes later, while the call waits).

**Cause,** with the lines of e512f444. crates/etcd/src/waiting_line/mod.rs:64 asks `upstream_if_etcd` (front.rs:149), and `store_kind` says etcd until the first probe (crates/mirror/src/proof.rs:66). `AtEtcd` writes a mark with no value, which no member sweeps. `require_guard` (lease.rs:80) waits for that probe, and this does not.

**The same mistake elsewhere.** Kv/mod.rs:29 (harmless there). Such a call that is cancelled when its key is first also keeps the key.

**Fix.** A cache that has not heard from its store holds a Lock or Campaign until it has, and only then decides who runs it.

**Test.** `etcd_api::late_joins::a_starting_cache_leaves_a_lock_call_to_a_member`. The script is `bugs/scripts/starting_cache_runs_lock_itself.py`.

**Cost.** None that was noticed. The call could not have been sent earlier.

**What failed.** The first fix asked for a ready window at every such call. That refused locks at a cache whose prefix is empty, and a test of `writers` failed.
