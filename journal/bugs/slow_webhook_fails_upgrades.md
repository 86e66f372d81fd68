# A slow admission webhook kept WebSockets from opening

Status: fixed.

**Found by** a model tester of the first fixes.

**How it showed.** On 1.34, a caller who sent `X-Request-Id` got no WebSocket in 25 s, and each passed-on read took 2 s.

**Cause.** The [review of unknown headers](new_group_header_is_not_removed.md) was given up after 2 s, which closes an HTTP/1.1 connection. Each new attempt asked again.

**Fix.** After a late review, that kube-apiserver is not asked for 30 s, and unknown headers are removed.

**Test.** `processes::a_review_that_hangs_is_not_waited_for_again_and_again` in `crates/gateway` failed without the fix. The script is `bugs/scripts/slow_webhook_fails_upgrades.py`.

**Cost.** While the webhook is slow, such requests wait 2 s once in 30 s.

**Tried and failed.** Nothing.
