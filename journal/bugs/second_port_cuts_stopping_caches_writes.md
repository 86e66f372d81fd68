# The balancer's second port cut a stopping cache's writes

Status: fixed.

**Found by** a model tester of the files in `deploy/`.

**How it showed.** 0.7 s after SIGTERM, HAProxy cuts every connection of that port to the cache, so a write that is under way ends with no answer and an unknown outcome. Through the nodes' port it gets its 201. It takes an operator's documented step (a restart of a cache, with port 6444 in use).

**Cause,** with the lines of e512f444. deploy/kubernetes/haproxy-control-plane.cfg:18-20: `on-marked-down shutdown-sessions` acts on any failure of /readyz, and a stopping cache fails that on purpose.

**The same mistake elsewhere.** By reading, a cache that fails /readyz because it wants no more clients loses the leaders' and administrators' connections in the same way.

**Fix.** HAProxy takes any answer other than 200 as "no new connections", and cuts sessions only when the cache does not answer. A closed port looks like a dead cache, so a stopping cache now keeps its port open until such requests have ended.

**Test.** The script, which `.ci/run` runs.

**Cost.** New connections [get 429](busy_cache_stops_late.md) during that wait.
