# While an admission webhook is down, a new group header costs callers their groups

Status: fixed.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** A caller has the same rights at a ready cache as at kube-apiserver. An administrator got 403 from a ready cache for the 30 s that were tried, while kube-apiserver served it. It takes an operator's step (another name in `--requestheader-group-headers`) during a fault (a webhook that covers config maps and reviews is down). It showed in 2 of 2 runs, and not in the control. 0.6.0 has it too.

**Cause.** The webhook keeps kube-apiserver from publishing the new name, and fails the review that would show which header is read. The cache then uses the connection with the published names (`crates/gateway/src/apiservers/front_proxy.rs:120`), of which none is read.

**Fix.** If the review fails, the cache asks for a path that does not exist, as a made-up member of `system:masters`. That needs no admission, and gets 404 only if the group was read. Otherwise the connection is not used, and the cache is not ready.

**Test.** `nobody_is_passed_on_without_groups_although_no_review_shows_that_they_are_dropped` in `crates/gateway`, and `bugs/scripts/failed_review_drops_callers_groups.py`.

**Cost.** One more request for each such connection, which shows in kube-apiserver's audit log.
