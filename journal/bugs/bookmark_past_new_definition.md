# A bookmark carried an informer past a change of its CRD

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** A cache whose kube-apiserver was frozen sent bookmarks past the change. Another cache resumed from there, so the informer never got the new default.

**Cause.** A write of the definition stopped new reads, but not the kind's history.

**Fix.** A custom kind's history does not pass a write of its definition until a survey has found that the definition still means the same. If it does not, the history ends before that write, and every cache refuses a resume from there.

New reads also look for such a write in a copy of etcd that is over 2 s old. They used to skip the check then.

**Test.** `TestGatewaySendsNoBookmarkPastAChangeOfACRDThatItHasNotReadYet` in `compat/suite` failed on 0.4.0. The script is `bugs/scripts/bookmark_past_new_definition.py`.

**Cost.** After any write to a CRD, its kind's watchers wait for one survey. After 5 min without one they get 410.

**Tried and failed.** Nothing.
