# Behind a proxy that deals calls out, a cache failed the watches that it passes on

Status: fixed.

**Found by** a model tester of [the fix for locks behind a balancer](balancer_fails_locks_and_ranges.md), which left it. 0.4.0 does not have it.

**How it showed.** HAProxy in `mode http` dealt calls out in turn to three healthy members. All 30 watches of a key outside the prefix ended at once with `Unavailable`.

**Cause.** Before the cache uses a new connection, it greets the trusted server to see that it still runs. The proxy gave that greeting to the next member, which looked like a restart. Other calls were tried again, but a watch was not.

**Fix.** If another run answers, the cache greets again, up to 32 times. It still demands an answer from the trusted run.

**Test.** `balancers::watches_are_passed_on_through_a_proxy_that_deals_calls_out` failed without the fix. The script is `bugs/scripts/dealing_proxy_fails_passed_on_watches.py`.

**Cost.** Behind such a proxy, a new connection takes about one round trip for each server. If the trusted server has gone, it takes 32 to fail, until the next probe.

**Tried and failed.** Nothing.
