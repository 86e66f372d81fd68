# An informer keeps the objects of another etcd if the override ends with the upgrade from 0.6.0

Status: open.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** The manual promises 410 for a watch from before its resource's return from another etcd. An informer that had listed the other etcd's objects resumed with no 410, and kept two objects that a list lacks. It takes two operator's steps in one restart (an override is removed, and the cache is upgraded from 0.6.0). The other etcd's revision must be one that this etcd still has. It showed in 2 of 2 runs, and not in the control. 0.6.0 has it too.

**Cause.** 0.6.0 writes no location note, and a missing note counts as proof that the kind has always been here (`crates/cache/src/gateway/location.rs:26`).

**Test.** `bugs/scripts/upgraded_cache_resumes_across_end_of_override.py`, which is expected to fail.
