# A passed-on watch resumes past the rest of a revision

Status: open.

**Found by** the model that fixed [a clean end inside a revision](passed_on_watch_ends_inside_revision.md), as what that fix leaves.

**How it showed.** 200 of Kubernetes' events expired together, and the cache was killed while it relayed their deletions. The client resumed from its last event and was served. It kept 197 events that were gone.
By reading, any broken connection does the same, and so does a watch that should move while kube-apiserver stalls for 0.5 s inside a revision. That breaks the third promise, which makes no exception for passed-on watches.

**Cause.** Events are always passed on, and kube-apiserver resumes after the revision that it is given. So it has the same gap by itself. Only answers from memory get the check for [a revision of several events](../../docs/guarantees.md#revisions-of-several-events).

**Fix.** None yet.

**Tried and failed.** Built and run: before it passed on a resume of events, the cache reached back to that revision in its mirror, and answered 410 if several events of the namespace had changed there.

- With events in the cache's etcd, the script's resume got its 410.
- With events in an etcd of their own, the mirror knows nothing of them, and the client kept 173 of 200. Refusing whatever the cache cannot find out would refuse every resume there.
- kube-apiserver's lists do not avoid such revisions. After an expiry in a quiet cluster, 4 of 4 watches from a new list got 410, and `kubectl get events -w` ended with that error each time. Neither happened without the check.
- A client that had received every deletion got 410 too.

So it was taken out. Not built: the cache could write a later revision before it passes on such a list. That would leave the gap in another etcd.

**Test.** `bugs/scripts/passed_on_resume_skips_rest_of_revision.py`, which is expected to fail.
