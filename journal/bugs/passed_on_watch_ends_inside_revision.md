# A stopping cache ended a passed-on watch cleanly in the middle of a revision

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** 600 events expired with one lease, and the cache got SIGTERM while it relayed their deletions. It ended the watch cleanly between two of them. kube-apiserver served the resume from the next revision, and the client kept 293 to 485 events for good. 0.4.0 has it too.

**Cause.** A watch that should move ended after any event that followed its initial state.

**Fix.** Under kube-apiserver, only a lease's expiry puts several events in one revision. So after a deletion the watch goes on until another kind of event comes, or until kube-apiserver has sent nothing for 0.5 s.
If kube-apiserver stalls for that long inside a revision, or a connection breaks there, the resume still skipped the rest. That was [another bug](passed_on_resume_skips_rest_of_revision.md).

**Test.** `a_watch_that_should_move_first_finishes_the_deletions_of_a_revision` in `crates/gateway` failed without the fix. The script is `bugs/scripts/passed_on_watch_ends_inside_revision.py`.

**Cost.** A watch whose last event was a deletion moves 0.5 s later. One that gets nothing but deletions, without a pause, stays until the cache exits.

**Tried and failed.** Nothing.
