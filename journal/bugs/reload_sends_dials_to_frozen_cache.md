# After a reload, the balancer never closed the dials that it had sent to a frozen cache

Status: fixed. No release had it.

**Found by** a model tester.

**How it showed.** A cache was frozen, and HAProxy was then reloaded. Of 60 dials in the next 3 s, 14 hung until their clients gave up.

**Cause.** A new process takes every cache for up. `haproxy.lua` does not judge the delay of a connection's first question, and a frozen cache gets no other.

**Fix.** It judges that too, until the process has had a first answer from that cache.

**Test.** `bugs/scripts/reload_sends_dials_to_frozen_cache.py`.
