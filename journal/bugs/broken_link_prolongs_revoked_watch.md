# Broken link prolongs revoked watch

Status: fixed.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** With that flag at 8 s, a revoked user's watch of secrets is sent a secret made 30 s after the revocation, if the cache's link is reset every 6 s. It takes an ordinary fault (reset connections to kube-apiserver), with a lowered --min-request-timeout.

**Cause.** Until one measurement of kube-apiserver's timeout had run to its end, a failed one ended no watch.

**Fix.** After each failed measurement, every open watch without `timeoutSeconds` is authenticated and authorized again. It ends unless it is allowed. The length of an earlier measurement is no longer used in place of a failed one.

**Test.** `a_watch_is_authorized_again_whenever_a_measurement_fails` in `crates/gateway`, and `bugs/scripts/broken_link_prolongs_revoked_watch.py`.

**Cost.** One review for each such watch after a failure, at most every 5 s. Informers name a timeout, and need none.

**Not built.** Ending all those watches at a failure. A restart of any one kube-apiserver would end every `kubectl get -w`, and a lasting failure would let none run.
