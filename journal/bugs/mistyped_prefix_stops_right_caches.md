# In an empty store, one list under a mistyped prefix stopped the right caches

Status: fixed. No release had it.

**Found by** a model that checked the replaced tests. [One record in the feed](../definitions-in-the-feed.md#the-first-prefix) brought it.

**How it showed.** A store had no object yet. A client listed at a cache of `/registry/`, and another at a cache with a mistyped `--prefix`. The first cache then refused every read, and still did 15 s after
a pod had been written under `/registry/`. No answer was wrong.

**Cause.** A cache with the default collections writes no record, so another prefix cannot see that it has clients. The first to be read in an empty store took itself for the only one, and retired `/registry/`.

**Fix.** While the store has no object, all prefixes give the same answers, so such a cache serves them and writes nothing. It holds its feed at its first object, and retires `/registry/` only then.
If that has objects by then, the cache starts over and refuses, as any second prefix does. No client has seen its object.

**Test.** In `crates/tidemark/tests/cluster/http_api/prefixes.rs`, `a_mistyped_prefix_that_was_read_first_hides_no_object_and_stops_no_other_cache` and the two tests beside it failed without the fix.
The script is `bugs/scripts/mistyped_prefix_stops_right_caches.py`.

**Cost.** Under another prefix than `/registry/`, the first object's event waits for a few round trips, and a resume from it or from before it gets 410. Open watches go on.
A cache with `--collections` or `--allow-empty-prefix` still takes the place at its first read. The store must know the former's kinds, and nothing checks the latter's prefix.

**Tried and failed.** By reasoning: dating the record back would spare that 410. But a cache of `/registry/` that no longer checks its prefix can list nothing at a revision between the first object and the record.
