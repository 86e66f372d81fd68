# With only the API, a full priority level holds back the events of custom resources while the cache stays ready

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** The manual says that a cache with no proof of freshness fails `/readyz` after 3 s and ends its watches after 10 s. Creates that waited 25 s
for a webhook filled `workload-high`. A watcher of a custom kind at the cache waited 23 to 25 s for changes that kube-apiserver's watcher got at once, and
`/readyz` gave 200. It showed in 3 of 3 runs, on 1.34 and 1.37. With a webhook of 10 s the wait was 11 s. It passed with the load in another level, and on
0.6.0.

**Cause.** Each event waits in `crates/gateway/src/kinds/reflector/definition.rs:129` for two lists, which `deploy/kubernetes/cache/permissions.yaml` puts in
`workload-high`. An open watch needs no seat.

**Fix.** `permissions.yaml` exempts the cache's reads of CRDs and APIServices from flow control. Those for events name one object each, and are made at most
every 20 ms for each kind.

**Rejected.** Sending events without that reading would bring back [an older bug](new_cache_resumes_after_crd_change.md), which is worse.

**Cost.** The manifests have to be applied again.

**Test.** `TestManagedClusterListsBesideItsWatch` ("the readings that events wait for are in no queue"), which was not run without the fix, and
`bugs/scripts/busy_level_silences_custom_watchers.py`.
