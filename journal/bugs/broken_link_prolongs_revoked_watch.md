# Broken link prolongs revoked watch

Status: open.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** With that flag at 8 s, a revoked user's watch of secrets is sent a secret made 30 s after the revocation, if the cache's link is reset every 6 s. It takes an ordinary fault (reset connections to kube-apiserver), with a lowered --min-request-timeout.

**Cause,** with the lines of e512f444. crates/gateway/src/watch_timeout.rs:63: until one measurement has run to its end, a failed one ends no watch and begins at zero again.

**Fix.** None has been tried.

**Test.** `bugs/scripts/broken_link_prolongs_revoked_watch.py`, which is expected to fail.
