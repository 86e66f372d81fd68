# After a cache restarts on a full network link, its clients' dials can keep its own feed from the store, so that none becomes fresh

Status: open.

**Found by** a model tester of the system at scale.

**How it showed.** Three edges with 8,000 agents, each on a link of 2,300 packets a second, were killed for 2 s. No agent was fresh 66 s later, in 4 of 4 runs.

**Cause.** The fleet's dials fill the link's queue, so a round trip takes 0.5 s. A cache with no feed answers 429 and closes each connection, so the clients dial again. The feed's fixed patience was [one part](feed_never_opens_on_slow_link.md), which is fixed.

**Fix.** None has been tried yet.

**Test.** `bugs/scripts/reconnects_starve_the_feed.py`, which is expected to fail.
