# Rolling apiservers expire busy custom kind

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** The informers of a custom kind that changes every second get 410. It takes an ordinary fault or step (kube-apiservers restart one at a time, 25 s apart).

**Cause,** with the lines of e512f444. A kube-apiserver starts a custom kind's watch cache at its first request. The cache warms them only when a run begins (gateway/src/kinds/reflector/mod.rs:141) and by heartbeats, which a kind that moves never gets (cache/src/gateway/reflected/follower.rs:146). So the restarted server refuses the position.

**Fix.** Each custom kind in use is probed once on each new connection of the spread, which starts its watch cache at a restarted process. The spread reaches at most three processes.

**Cost.** Those probes.

**Test.** `TestManagedClusterTrustsNoConnectionForAnother` ("a restarted process is asked for a custom kind"), which fails on 0.6.0, and `bugs/scripts/rolling_apiservers_expire_busy_custom_kind.py`.
