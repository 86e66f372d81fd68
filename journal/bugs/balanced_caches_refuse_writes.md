# With a TCP balancer as its upstream, a cache failed every write

Status: fixed.

**Found by** a model tester of [the fix for strays behind a proxy](write_behind_proxy_reaches_stray.md), which caused it. 0.4.0 does not have it.

**How it showed.** `--upstream` was a balancer in front of two caches, or of three members of which two had restarted together. Each put failed after 10 s, for good, while all servers were healthy.

**Cause.** The balancer led the connection for clients' calls to a server of another run than the connection for probes. That server refused each call, and the cache sent it again on the same connection.

**Fix.** After such a refusal the cache dials anew, once for all the calls that were refused together. Calls under way keep the old connection. A call holds up to 16 refused connections open, so that a balancer which counts connections moves on.
After 0.5 s it takes the connection for probes, unless it is a large read or may wait for ever, as Lock does. Those needed [a further fix](balancer_fails_locks_and_ranges.md).
Watches name no run any more, as in 0.4.0, since they write nothing and cannot be sent again. [Observe does](observe_follows_stray.md).

**Test.** `strays::a_cache_dials_anew_when_a_balancer_leads_its_writes_to_another_server` failed without the fix. The scripts are `bugs/scripts/balanced_caches_refuse_writes.py` and `balanced_members_refuse_writes.py`. `balancers::writes_take_the_connection_for_probes_while_all_others_reach_a_stray` forces the last resort.

**Cost.** A new connection and a pause of at least 20 ms for each refusal.

**Tried and failed.** Nothing.
