# A passed-on watch resumed past the rest of a revision

Status: fixed.

**Found by** the model that fixed [a clean end inside a revision](passed_on_watch_ends_inside_revision.md), as what that fix leaves.

**How it showed.** 200 of Kubernetes' events expired together, and the cache was killed while it relayed their deletions. The client resumed from its last event and was served. It kept 197 events that were gone.
By reading, any broken connection does the same, and so does a watch that should move while kube-apiserver stalls for 0.5 s inside a revision. That breaks the third promise, which makes no exception for passed-on watches.

**Cause.** Events are always passed on, and kube-apiserver resumes after the revision that it is given. So it has the same gap by itself. Only answers from memory got the check for [a revision of several events](../../docs/guarantees.md#revisions-of-several-events).

**Fix.** The cache passes the resume on as one from the revision before, and [counts the events](../counting-a-resume.md) of the client's revision. At a second it answers 410.

**Tried and failed.** Built and run: before it passed on a resume of events, the cache reached back to that revision in its mirror, and answered 410 if several events of the namespace had changed there.

- With events in the cache's etcd, the script's resume got its 410.
- With events in an etcd of their own, the mirror knows nothing of them, and the client kept 173 of 200. Refusing whatever the cache cannot find out would refuse every resume there.
- kube-apiserver's lists do not avoid such revisions. After an expiry in a quiet cluster, 4 of 4 watches from a new list got 410, and `kubectl get events -w` ended with that error each time. Neither happened without the check.
- A client that had received every deletion got 410 too.

So it was taken out.

**Test.** `a_resume_drops_one_event_of_its_revision_and_fails_at_a_second` and `resumes.rs` in `crates/gateway`. The scripts `bugs/scripts/passed_on_resume_skips_rest_of_revision.py` and
`passed_on_resume_in_each_form.py` show the fault with 0.5.0.

**Cost.** A client that had every deletion lists again too.
