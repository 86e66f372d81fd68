# After a restore, watches of other passed-on kinds that lie in another etcd got 410

Status: fixed.

**Found by** a model tester who attacked [the fix for events](restore_expires_events_of_other_etcd.md). No release has it.

**How it showed.** A kind had an etcd of its own, and the main one was restored. Each watch from a new list's revision got 410 on another connection, if the kind is always passed on, as `autoscaling/v1` is, or if only WebSockets and impersonated requests had read it.

**Cause.** The cache had never checked where such a kind lies, and that fix made up for it only with events.

**Fix.** The same comparison is made for every kind that the cache does not check otherwise. Unlike events, these have a watch cache, which stays ahead of a restored etcd until kube-apiserver restarts. So a higher revision counts as another etcd's only if the list of namespaces is not ahead too.
A cache that cannot reach the main etcd cannot compare, which is [an open bug](cut_off_cache_expires_other_etcd.md).

**Test.** `a_restore_expires_no_resume_of_an_unused_kind_that_lies_in_another_etcd` in `crates/gateway` failed without the fix. The script is `bugs/scripts/restore_expires_other_kinds_of_other_etcd.py`.

**Cost.** After a restore, a doubted resume or page of such a kind costs two probes and two lists of one object. Kinds that come from memory pay nothing.

**Tried and failed.** Nothing.
