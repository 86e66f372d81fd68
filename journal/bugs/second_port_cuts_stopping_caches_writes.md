# Second port cuts stopping caches writes

Status: open.

**Found by** a model tester of the files in `deploy/`.

**How it showed.** 0.7 s after SIGTERM, HAProxy cuts every connection of that port to the cache, so a write that is under way ends with no answer and an unknown outcome. Through the nodes' port it gets its 201. It takes an operator's documented step (a restart of a cache, with port 6444 in use).

**Cause,** with the lines of e512f444. deploy/kubernetes/haproxy-control-plane.cfg:18-20: `on-marked-down shutdown-sessions` acts on any failure of /readyz, and a stopping cache fails that on purpose.

**The same mistake elsewhere.** By reading, a cache that fails /readyz because it wants no more clients loses the leaders' and administrators' connections in the same way.

**Fix.** None has been tried.

**Test.** `bugs/scripts/second_port_cuts_stopping_caches_writes.py`, which is expected to fail.
