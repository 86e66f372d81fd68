# A cache behind one with a narrower prefix mixes two histories

Status: fixed.

**Found by** a model tester of the cache in front of etcd.

**How it showed.** etcd was replaced while the last cache was paused. The first noticed, and the last mixed both histories for good.

**Cause.** A probe for keys that the first cache lacks was passed on, so the answer did not carry that cache's era.

**Fix.** A cache answers such a probe itself, with its own era and nature. It asks upstream only since when the keys have been quiet.

**Test.** `continuity::a_cache_with_a_wider_prefix_learns_that_the_one_before_it_has_started_over`.

**Cost.** Such a probe takes one more round trip to the store.

**Tried and failed.** Nothing.
