# Dials waited in the balancer for a slow cache while the others were idle

Status: fixed. No release had it in this form.

**Found by** the first storm at full size with [paced dials](../pacing-dials.md).

**How it showed.** From 10 to 14 s, two healthy caches had half of their cores idle and got few dials. The rest came only after Go's timeout of 10 s.

**Cause.** HAProxy gives a dial its cache at once, and it then waits in that cache's queue. A lower weight moves only later dials.

**Fix.** Each second, `haproxy.lua` compares the queues by how long they will take. One that is much longer than its share loses that part: the cache is drained for a moment, with a lower weight.

**Test.** `the_balancer_moves_waiting_dials_from_a_cache_that_takes_none_to_the_others` in `crates/tidemark/tests/cluster/deploy.rs`.
