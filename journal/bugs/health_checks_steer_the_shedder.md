# A caller with no certificate counted as a cache's client

Status: fixed.

**Found by** a review, before any release.

**How it showed.** A connection that asked for `/health` counted as a client's, so enough of them would have real clients moved.

**Cause.** That path answers anyone, but was not among the cache's own.

**Fix.** No health check makes a connection a client's. In front of kube-apiserver any other request still does, with or without credentials.

**Test.** None, since no metric shows the count.

**Tried and failed.** Sampling the link's delay only on clients' connections, so that strangers who acknowledge late cannot make a cache look sick. The case `loss` of `bugs/scripts/sick_cache_keeps_clients.py` then failed in 5 runs of 5, against 2 of 4 without it, on a busy machine.
