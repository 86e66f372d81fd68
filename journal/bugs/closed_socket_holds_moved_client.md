# A closed socket held a moved client on a lossy link

Status: fixed.

**Found by** a model that ran the trial of [a sick cache](sick_cache_keeps_clients.md) with a new balancer's file. It failed with the old file too.

**How it showed.** With 20% loss at one cache, one or two of 100 listers waited for over 25 s, in 7 of 8 runs side by side. `ss` showed their connections still open at the balancer.

**Cause.** The shedder reset moved connections that had a backlog, but only while they were open. One whose last answer fitted the kernel's buffer closed at once. The kernel then went on sending that, with ever longer pauses, and answered the balancer's keepalives.

**Fix.** The close itself resets such a connection, and a smaller rest is given up after 2 s. A reset can be lost too, so the balancer probes after 3 s, not 5.

**Test.** `moved_backlog.rs` in the tests of `net`, and the case `loss` of `bugs/scripts/sick_cache_keeps_clients.py`.

**Cost.** Such a client loses an answer that might have come soon, and asks again.

**Tried and failed.** Nothing.
