# An informer keeps the objects of another etcd if the override ends with the upgrade from 0.6.0

Status: fixed.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** The manual promises 410 for a watch from before its resource's return from another etcd. An informer that had listed the other etcd's objects resumed with no 410, and kept two objects that a list lacks. It takes two operator's steps in one restart (an override is removed, and the cache is upgraded from 0.6.0). The other etcd's revision must be one that this etcd still has. It showed in 2 of 2 runs, and not in the control. 0.6.0 has it too.

**Cause.** 0.6.0 writes no location note, and a missing note counts as proof that the kind has always been here (`crates/cache/src/gateway/location.rs:26`).

**Fix.** A missing note proves nothing about the time before caches took notes. So the first cache to start notes, as the [floor](../floors.md) of every resource, the oldest revision from which kube-apiserver itself resumes.

**Test.** `the_first_floor_is_where_kube_apiserver_stops_vouching_for_the_past` in `crates/gateway`, and `bugs/scripts/upgraded_cache_resumes_across_end_of_override.py`.

**Cost.** One watch and one write, once. If kube-apiserver restarts together with the first upgraded cache, informers whose revision is from before that restart relist.

**Not covered.** A kube-apiserver without a watch cache names no such revision, and resumes across its own restart too.
