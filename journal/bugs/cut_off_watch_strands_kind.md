# With only the API, watchers got neither a change nor 410

Status: fixed. No release had it.

**Found by** a model that [checked the mode](../earlier-checks.md) and wrote none of it.

**How it showed.** The kube-apiserver with a resource's long watch was cut off from etcd, and the other two restarted. Watchers heard nothing of a write for 65 s, until the link was healed.

**Cause.** The long watch moved only when a short one showed a change that it lacked. The restarted servers refused every short watch as too old.

**Fix.** It also moves when a proof has failed at a position that a server refuses. If none resumes it, watchers get 410.

**Test.** `TestManagedClusterNoticesWhatItsCutOffWatchesMiss` in `compat/suite`.
