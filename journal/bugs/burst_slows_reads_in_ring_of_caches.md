# After a burst, two caches that name each other take 60 ms longer for consistent reads

Status: fixed.

**Found by** a model tester of how caches and edges choose their upstream.

**How it showed.** Caches that name each other and an inner cache are meant to settle on the inner one. Each one's link to it was too thin for a few seconds, and then recovered. The median consistent list took 64 and 67 ms afterwards, against 5 ms before, in 2 runs of 2. By reading, that lasts five minutes. It does not happen without the thin links, or before 193863af.

**Cause.** Both have marked the inner cache as slow. So `crates/mirror/src/upstream/members/probing.rs:57` sends each probe first to the other cache, which asks back. The inner cache is asked only after `HEDGE_DELAY`, although it keeps winning.

**Fix.** Probes [no longer heed the marks](../slow-members.md). They stay with whoever answers first.

**Test.** `probes_stay_with_the_member_that_answers_first_although_a_stream_has_left_it` in `crates/tidemark/tests/cluster/slow_members.rs`, and `bugs/scripts/burst_slows_reads_in_ring_of_caches.py`.

**Cost.** Forwarded calls follow the probes. So they stay with a member behind a thin link while it answers within 50 ms, as in 0.6.0.

**Not built.** A mark could end once the feed is back at that member. But while nobody writes, two caches can feed each other, and neither would return.
