# HAProxy refused the balancer's file for caches with IPv6 addresses

Status: fixed. No release had it.

**Found by** a model tester.

**How it showed.** With what `tidemark balancer config` printed, HAProxy did not start: "parsing agent-addr failed".

**Cause.** We added a colon to the address, which a server's own address needs if it has no port. `agent-addr` takes a bare one.

**Fix.** The colon is gone.

**Test.** `bugs/scripts/balancer_config_for_ipv6_is_refused.py`.
