# With only the API, a full priority level holds back the events of custom resources while the cache stays ready

Status: open.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** The manual says that a cache with no proof of freshness fails `/readyz` after 3 s and ends its watches after 10 s. Creates that waited 25 s
for a webhook filled `workload-high`. A watcher of a custom kind at the cache waited 23 to 25 s for changes that kube-apiserver's watcher got at once, and
`/readyz` gave 200. It showed in 3 of 3 runs, on 1.34 and 1.37. With a webhook of 10 s the wait was 11 s. It passed with the load in another level, and on
0.6.0.

**Cause.** Each event waits in `crates/gateway/src/kinds/reflector/definition.rs:129` for two lists, which `deploy/kubernetes/cache/permissions.yaml` puts in
`workload-high`. An open watch needs no seat.

**Test.** `bugs/scripts/busy_level_silences_custom_watchers.py`, which is expected to fail.
