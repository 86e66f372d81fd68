# After a restore, watches of other passed-on kinds that lie in another etcd get 410

Status: fixed.

**Found by** a model tester who attacked [the fix for events](restore_expires_events_of_other_etcd.md). No release has it.

**How it showed.** A kind had an etcd of its own, and the main one was restored. Each watch from a new list's revision got 410 on another connection, if the kind is always passed on, as `autoscaling/v1` is, or if only WebSockets and impersonated requests had read it.

**Cause.** The cache had never checked where such a kind lies, and that fix made up for it only with events.

**Fix.** After [a proper restore](../restores-of-etcd.md) the cache refuses nothing that it passes on, since etcd and kube-apiserver refuse the lost revisions themselves. It need not know where a kind lies.

**Test.** `bugs/scripts/restore_expires_other_kinds_of_other_etcd.py`, and the gateway's `a_cache_that_is_cut_off_keeps_its_last_verdict_on_restores`.

**Tried and failed.** The comparison for events was made for every kind that the cache does not check otherwise. Unlike events, these have a watch cache, which stays ahead of a restored etcd until kube-apiserver restarts. So a higher revision counted as another etcd's only if the list of namespaces was not ahead too.
That [let resumes cross a restore](quiet_namespaces_let_resume_cross_restore.md), and was undone. Counting only a lower revision as another etcd's was not tried.
