# A cache with a wider prefix does not start while one of two caches is down

Status: fixed.

**Found by** a model tester of the cache in front of etcd.

**How it showed.** It stayed unready, while one with the same prefix started.

**Cause.** The passed-on probe carried a member's id, so the cache that answered was counted as a member.

**Fix.** A cache answers such a probe itself, with its own era and nature. It asks upstream only since when the keys have been quiet.

**Test.** `strays::a_cache_with_a_wider_prefix_starts_while_one_of_its_two_caches_is_down`.

**Cost.** Such a probe takes one more round trip to the store.

**Tried and failed.** Nothing.
