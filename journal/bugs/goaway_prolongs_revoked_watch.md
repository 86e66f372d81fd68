# With `--goaway-chance` at kube-apiserver, a revoked user's watch of secrets outlives `--min-request-timeout`

Status: fixed.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** The manual says that `--min-request-timeout` ends a watch that has no `timeoutSeconds`. With that flag at 8 s and `--goaway-chance=0.02`,
a user's watch at a cache was sent a secret made 35 s after the user's binding was deleted. The same watch at kube-apiserver had ended. No connection was
broken. It showed in 3 of 3 runs, on 1.34 and 1.37, and not without `--goaway-chance`.

The script shortens the time with a higher chance and more requests. By calculation, the default timeout and the suggested chance of 0.001 are enough: the
health checks alone put 3,600 to 7,200 requests on the connection during one measurement, so about 99% of measurements fail.

**Cause.** The measurement ends with a request for `/readyz` on its connection, which the cache's other requests shared. After a GOAWAY that failed, so a right measurement was thrown away.

**Fix.** The measurement has a connection of its own. If it fails all the same, the open watches are [authorized again](broken_link_prolongs_revoked_watch.md).

**Test.** `a_measurement_has_a_connection_of_its_own` in `crates/gateway`, and `bugs/scripts/goaway_prolongs_revoked_watch.py`.

**Cost.** One more connection for each cache.
