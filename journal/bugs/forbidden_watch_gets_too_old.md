# A user who may not watch gets 200 and "too old" in place of 403

Status: fixed.

**Found by** a model that traced one failure of `audit/run`, in which a token's watch got 200 during its ban. That record is lost, so this is the likely cause, and not a proven one.

**How it showed.** After a change of a CRD, a user with no rights asked for a forwarded watch from an earlier revision. It got 200 with an error event. No object was shown.

**Cause.** The cache refused a revision before forwarding the read, and so before anybody had authorized the caller. Lists and later pages got 410 in the same way.

**Fix.** Unless the cache has itself authorized the caller, it first forwards the read unchanged. It relays a 401, 403 or 429, and a watch's 500. It drops any other answer unread, and gives 410.

**Test.** `only_a_caller_who_may_read_is_told_that_a_revision_is_too_old` in `crates/gateway`, and `bugs/scripts/forbidden_watch_gets_too_old.py`.

**Cost.** Each such refusal costs kube-apiserver one request. While none can be reached, the client gets 429 first.
