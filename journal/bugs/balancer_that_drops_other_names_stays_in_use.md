# With only the API, a cache goes on using a balancer that begins to end TLS, if that closes connections for other names

Status: fixed.

**Found by** a model tester.

**How it showed.** HAProxy was reloaded to end TLS, and to close any connection that names an unknown server. 15 s later the cache was still ready, and in some tries it
served lists from memory. With an alert in place of the close, it refused.

**Cause.** [The check](../where-tls-ends.md) took a close for no answer. That stops new dials, but the connections that were dialed before the check stayed in use.

**Fix.** After a close the check is repeated every 0.1 s. After 20 in a row no pooled connection is used again, so reviews and `/readyz` fail with the reason. One close
must not do, since a balancer also closes the connections that it gives to a kube-apiserver which has just died.

**Test.** `bugs/scripts/balancer_that_drops_other_names_stays_in_use.py`, in CI, which fails without the fix.
