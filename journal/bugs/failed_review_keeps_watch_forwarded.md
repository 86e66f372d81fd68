# A watch that was forwarded because its review failed stays at kube-apiserver until another read is reviewed

Status: fixed.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** The manual says that a forwarded watch returns to memory within 10 s of when that is possible. An admission webhook was down, so reviews
failed and a new watch was forwarded. 25 s after the webhook's removal the watch was still there. It showed in 2 of 2 runs on 1.34, and not if another read
was reviewed meanwhile. On 1.37 the webhook did not stop reviews, so the script cannot run there.

**Cause.** `crates/gateway/src/gateway/dispatch.rs:238` waits for `are_failing` to clear, and only a later review clears it
(`crates/gateway/src/rights/reviews.rs:261`). The cache sends none of its own. By reading, that can last long in a busy cluster too, if the cache applies Node
and RBAC itself and so needs few reviews.

**Fix.** A watch that waits to return tries its own review again.

**Test.** `a_watch_that_got_no_review_returns_although_no_other_read_is_reviewed` in `crates/gateway`, and `bugs/scripts/failed_review_keeps_watch_forwarded.py`.

**Cost.** At most one such attempt a second for each cache, while reviews fail.
