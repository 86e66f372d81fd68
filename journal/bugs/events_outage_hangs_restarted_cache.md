# A cache that restarts while only the events' etcd is down refuses every caller with a certificate

Status: open.

**Found by** a model tester, shortly before the release of 0.8.0. 0.7.0 has it too.

**How it shows.** kube-apiserver keeps events in another etcd, which is down. A cache restarts. Each request with a certificate waits 10 s and gets 429, for as long as the outage lasts. kube-apiserver serves them, and so does a cache that has not restarted. Tokens work.

**Cause,** by reading. The cache first reads kube-apiserver's client authorities once some server is ready (`keep_reading` in `crates/gateway/src/apiservers/client_authorities.rs`). `/readyz` fails for the override's etcd.

**A way, not tried.** Bound that wait, and then read anyway. It decides who is let in, and came too late to be tested.

**Test.** `bugs/scripts/events_outage_hangs_restarted_cache.py`, which is expected to fail.
