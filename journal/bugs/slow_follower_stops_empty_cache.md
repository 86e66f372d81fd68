# One follower's slow disk stops the reads of caches that have no object yet

Status: fixed.

**Found by** a model tester of the store's changes since 0.6.0.

**How it showed.** The manual says that a cache leaves a member that is behind. The store had plain keys and no object, and one follower's syncs took 0.4 s. Up to five of six caches, each with all three
addresses, refused every consistent list for 20 s, in 2 runs of 2. Syncs of 0.2 s failed most lists. With one pod in the store, none failed. 0.6.0 passes.

**Cause.** The feed moves to another member, but the cache's revision advances only every 5 s. Until a cache has seen an object, each batch waits for the search at `crates/mirror/src/upstream/intake/prefix.rs:65`.
Its reads probably stay at the slow member, where each now waits for a sync. That was not traced.

**Fix.** Each search starts at the member that the cache prefers at that moment. It used to stay at its first one until that failed.

**Test.** `bugs/scripts/slow_follower_stops_empty_cache.py`.

**Cost.** A new connection after each change of member.
