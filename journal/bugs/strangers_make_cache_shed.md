# Callers without a certificate could make a cache give its clients away

Status: fixed. No release had it.

**Found by** a model that read [the shedder](../shedder.md).

**How it showed.** Twenty callers a second sent a TLS hello, and acknowledged nothing of the answer. Within 8 s the cache took its link for sick, and lowered its weight to zero. That needs a way to the cache's own port, since a balancer acknowledges for its clients.

**Cause.** The link's delay was sampled on all connections. In front of kube-apiserver, a connection also counted as a client's with its first request, even if that had no credentials.

**Fix.** A connection counts once its caller is authenticated, and only such connections are sampled.

**Test.** `bugs/scripts/strangers_make_cache_shed.py` failed without the fix. `only_the_connections_of_known_clients_are_sampled` in `crates/net` and `only_an_authenticated_caller_counts_among_the_clients` in `crates/gateway` check the two rules.

**What stays.** Strangers who really exhaust a cache's processors or link still make it shed, as they should.
