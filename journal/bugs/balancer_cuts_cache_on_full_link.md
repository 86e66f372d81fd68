# The balancer closed all connections of a cache whose link was full

Status: fixed. No release had it.

**Found by** a storm of 10,000 real nodes on five edges, between machines.

**How it showed.** HAProxy logged "does not answer, so its clients' connections are closed" 82 times, 2 to 7 s into the storms. That lost 37,900 watches. The edges were running, at their limit of connections, and their links lost packets.

**Cause.** One kept connection decided, and three or four losses of one packet take TCP 2 s. With three connections, the resumes had no cut and the relists 38.
Those 78 connections were more than the 64 that a cache answered apart from its dials, which probably explains them.

**Fix.** A cache is silent only if three connections all are, and it answers 256 of them apart. And [dials are paced](../pacing-dials.md), so that they no longer fill the link.

**Test.** `the_balancer_keeps_a_cache_although_one_connection_to_it_stalls` in `crates/tidemark/tests/cluster/deploy.rs`.
