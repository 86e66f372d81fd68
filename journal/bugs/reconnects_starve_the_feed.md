# After a cache restarts on a full network link, its clients' dials can keep its own feed from the store, so that none becomes fresh

Status: fixed.

**Found by** a model tester of the system at scale.

**How it showed.** Three edges with 8,000 agents, each on a link of 2,300 packets a second, were killed for 2 s. No agent was fresh 66 s later, in 4 of 4 runs.

**Cause.** The fleet's dials fill the link's queue, so a round trip takes 0.5 s. The cache's own first connections then lose packets, and took over 3 s. By then it counted as stale, answered 429 and closed each connection, so the clients dialled again and the link never drained. Each attempt at the feed was also given up after 1.5 s. The feed's fixed patience was [one part](feed_never_opens_on_slow_link.md), which is fixed.

**Fix.** A cache counts as starting until its first feed is open and its prefix is checked, for at most 15 s. It holds reads meanwhile, as it does before its first probe, so the link drains. And the time for opening a feed keeps doubling while that member answers probes.

| Build | The script's fleet was fresh after |
| --- | --- |
| Before | 36 s, 32 s, and not within 40 s |
| After | 12 to 14 s, in four runs |

These are debug builds, at a load average of 60 to 180 on 32 cores. The two changes were not measured apart.

**Test.** `barrier::tests::a_cache_is_not_stale_while_it_opens_its_first_feed_unless_that_takes_too_long`, `starting_faults::reads_wait_for_a_first_feed_that_is_slow_to_open`, and `bugs/scripts/reconnects_starve_the_feed.py`.

**Cost.** A cache that loses the store between its first probe and its first feed sends its clients elsewhere after 15 s, and not after 3.
