# A cache that took longer than its peers to start over counted as sick

Status: fixed. No release had it.

**Found by** [the independent check](../earlier-checks.md#the-same-check-after-packed-records-fair-shares-and-shedding).

**How it showed.** After a change of collections, a chained cache filled later than the others. It lost its weight, and got it back 51 s later.

**Cause.** A cache has no proof of freshness while it starts over, and [the shedder](../shedder.md) took the age of the last one for a lagging feed. A sick cache then rests for 30 s.

**Fix.** While a cache has no window, its feed's lag does not count against it. It is unready for that time anyway.

**Test.** `a_cache_that_takes_longer_to_fill_again_than_its_peer_keeps_its_weight` in `crates/tidemark/tests/cluster/shedding.rs` failed without the fix. There is no script.

**What stays.** A cache that has its window, but whose upstream gives it nothing for seconds, still sheds. Its watchers are better off elsewhere.

**Tried and failed.** By reasoning: reporting no lag while starting over would make that cache look like the quickest, and its peers sick beside it.
