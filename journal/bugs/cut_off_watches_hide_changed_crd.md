# With only the API, a cache listed a custom resource by its old definition

Status: fixed. No release had it.

**Found by** a model that [checked the mode](../earlier-checks.md) and wrote none of it.

**How it showed.** One of three kube-apiservers was cut off from etcd, and a quiet CRD got a default. For over 16 s, one cache's consistent lists lacked the default that both healthy servers showed.

**Cause.** The cache learned of a changed CRD from two watches, and both were at that server. The other servers' bookmarks went on proving that no object had changed.

**Fix.** Each probe of a custom resource also lists its CRD's metadata. If that is newer than the last survey, no read passes until a survey has found the definition unchanged.
This doubles the probes of custom resources. Their wait at the barrier was not measured again.

**Test.** `TestManagedClusterNoticesWhatItsCutOffWatchesMiss` in `compat/suite`.
