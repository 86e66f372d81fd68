# Behind a proxy that deals calls out to three caches, a cache does not get ready

Status: fixed.

**Found by** a model tester of [the fix for passed-on watches behind such a proxy](dealing_proxy_fails_passed_on_watches.md). 0.4.0 does not have it.

**How it showed.** HAProxy in `mode http` deals round robin over three healthy caches, with no other traffic. In about three starts of four, a cache behind it is not ready after 30 s, and logs "it has been restarted". `mode tcp` works. The script is `bugs/scripts/dealing_proxy_keeps_cache_unready.py`.

**Cause.** By reading: before it compares histories, `trust.rs` wants a second probe to be answered by the run that answered the first. The proxy deals it to the next cache.

**Fix.** With [timelines](../timelines.md) it does not matter which cache answers. Caches in front of etcd have none, so such a proxy before them is refused by name, as one before etcd's own members is.

**Test.** `timelines::a_cache_gets_ready_behind_a_proxy_that_deals_calls_out_to_three_caches` and `a_proxy_that_deals_calls_out_to_servers_without_timelines_is_refused`, and the script.

**Tried and failed.** Repeating the probe until that run answers would let the comparison go on over a connection that is known to lead to several servers. One server's history could then earn trust for another.
