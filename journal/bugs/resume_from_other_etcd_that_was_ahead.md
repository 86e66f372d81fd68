# An informer keeps the objects of another etcd whose revision was ahead

Status: fixed.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** The manual promises 410 for a watch from before its resource's return from another etcd. An informer that had listed the other etcd's objects resumed with no 410, and kept two objects that a list lacks. It takes an operator's step (an override is removed), and the cache's etcd must pass the informer's revision between the resource's return and the resume. It showed in 2 of 2 runs, and not in the control. 0.6.0 has it too.

**Cause.** The bound is the revision at which the note was rewritten (`stored_here_since` in `crates/cache/src/gateway/location.rs:25`). The note does not say how far the other etcd had come, so its higher revisions pass for this etcd's.

**Fix.** The note also holds the latest revision that a cache has seen in the other etcd. The [floor](../floors.md) rises above it as soon as this etcd has passed it.

**Test.** `the_floor_rises_when_the_store_passes_the_last_revision_of_another_etcd` in `crates/gateway`, and `bugs/scripts/resume_from_other_etcd_that_was_ahead.py`.

**Cost.** One more relist of that resource, at that moment. While it lies elsewhere, each cache writes the note every 2 min.

**Not covered.** [A later revision of the other etcd, or a resume before this etcd has passed the noted one](resume_from_unnoted_revision_of_other_etcd.md).
