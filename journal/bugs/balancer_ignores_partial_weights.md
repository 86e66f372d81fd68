# HAProxy ignored every weight between 0 and 100%

Status: fixed.

**Found by** a model tester of the files in `deploy/`.

**How it showed.** HAProxy takes only 0% and 100% from /weight. With weights of 13, 13 and 100%, 240 new clients went 81, 69 and 90, where 25, 25 and 190 are due. After 0%, a cache gets nobody at 2% or 50%, and then its whole share at once (seen with stand-ins for the caches). It takes plain use (the shipped haproxy.cfg).

**Cause,** with the lines of e512f444. deploy/haproxy.cfg:39, `hash-type map-based`. That is one of HAProxy's static algorithms, which silently refuses an agent's other percentages (`get weight` stays at 256). It came with 5050632c, an hour after the agent check (b5eb22cd), so the journal's figures for shedding may be from before it.

**The same mistake elsewhere.** The backup servers are in the same backend. By reading, it also disables the slow start, GIVING_WAY and PASSING_ON of crates/load/src/shed/mod.rs.

**Fix.** `deploy/haproxy.cfg` has `hash-type consistent`.

**Test.** `the_balancer_takes_a_weight_between_none_and_all`.

**Cost.** Not measured. The figures for shedding behind HAProxy were taken with weights that did not count.

**What failed.** Nothing.
