# A watch outlived kube-apiserver's timeout, and a revoked user got a later secret

Status: fixed.

**Found by** a model tester.

**How it showed.** kube-apiserver ran with `--min-request-timeout 5`, so it ends a watch that names no timeout within 10 s. A user watched secrets at the cache and lost the right. A secret that was made 20 s later still reached that user.

**Cause.** A watch is authorized once. From memory it lasted for up to an hour, whatever that flag said. It also went by the option `timeout`, which kube-apiserver ignores for a watch.
By reading, a client that had stalled was also sent one more batch of events after its time was up, however new they were.

**Fix.** While memory answers any watch without `timeoutSeconds`, the cache holds one such watch at kube-apiserver, on a name that cannot exist. When kube-apiserver ends that, and is still ready, each
open one gets the same length. No watch behind a gateway reads further events once it is 2 s past its time.

**Test.** `a_deadline_that_is_learned_later_ends_the_watch_with_a_bookmark` and `a_client_that_stalls_past_its_deadline_is_sent_nothing_more` in `crates/cache`, and `watch_timeouts.rs` in `crates/gateway`.
All three cases of `bugs/scripts/watch_outlives_apiservers_timeout.py` show the fault with 0.5.0.

**Cost.** One idle watch for each cache. If kube-apiserver restarts before the cache's first measurement has ended, the watches that are open wait for the next one.

**Not built.** Reading the flag from `/flagz`, which is off by default before 1.36. Reviewing open watches again, which would cost a review for each, at an interval that only that flag could tell.
