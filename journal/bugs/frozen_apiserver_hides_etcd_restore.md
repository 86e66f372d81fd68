# With only the API, consistent lists keep a lost history after a restore of etcd, if the old kube-apiserver froze

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** A consistent list must equal the store, and the manual says that a running cache starts over after a restore without a bump. The
kube-apiserver with the cache's long watch was paused, etcd was restored, and a new kube-apiserver took writes past the cache's revision before the balancer led
to it. For 30 s, and once for the 90 s that were tried, consistent lists showed a lost config map and lacked a confirmed one. It showed in 4 of 4 runs, on 1.34
and 1.37, and on 0.6.0 too. It passed when the old process was killed.

**Cause.** `crates/gateway/src/kinds/reflector/feed.rs:81` suspends reads and compares only when the long watch ends. That watch is only silent. Short watches
at the new process find the range after the position quiet (`crates/gateway/src/kinds/reflector/prover.rs:275`), so reads pass, and nothing moves the watch
until the kind next changes. By reading, other defaults are missed in the same way.

**Fix.** A restore replaces all processes at once. So a new connection for proofs is believed only if an earlier one still passes `/readyz` after it was dialed.
Otherwise it begins a new epoch (`apiservers/spread.rs`), and each kind is listed and compared before a proof of that epoch counts. The process that made a
kind's list also has to answer every 30 s, so its defaults lapse when it freezes. See [the rule for connections](../api-only.md#each-connection-stands-alone).

**Cost.** One list of each kind that is read after all three connections were lost together. A frozen connection's replacement can take 2 s longer.

**Test.** `TestManagedClusterListsBesideItsWatch` ("all new connections have another history"), which fails without the fix, and
`bugs/scripts/frozen_apiserver_hides_etcd_restore.py`.
