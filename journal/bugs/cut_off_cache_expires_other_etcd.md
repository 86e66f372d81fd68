# After a restore, a cache without the main etcd answers 410 to watches of kinds in another etcd

Status: fixed.

**Found by** a model tester who attacked [the fix for events](restore_expires_events_of_other_etcd.md).

**How it showed.** Events had an etcd of their own, and the main one had been restored. While the cache could not reach the main etcd, a watch of events from a new list's revision got 410 on another connection. That ended with the outage.

**Cause.** The cache tells that such a kind lies elsewhere by comparing its revision with a probe of the main etcd, anew for each request. With no probe it refuses.

**Fix.** The cache no longer compares revisions for each request. It keeps [its last verdict](../restores-of-etcd.md), and after a proper restore that refuses nothing.

**Test.** `bugs/scripts/cut_off_cache_expires_other_etcd.py`, and the gateway's `a_cache_that_is_cut_off_keeps_its_last_verdict_on_restores`.

**Tried and failed.** Only by reading. kube-apiserver's list of namespaces could stand in for the probe. But one that has run since before a restore gives each kind a revision of its own, so a resume could cross the restore. A remembered result would do the same once the kind has been moved back.
