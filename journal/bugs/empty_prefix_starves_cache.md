# A cache with an empty prefix falls behind

Status: fixed.

**Found by** a model tester of the cache.

**How it showed.** Beside 20,000 other keys and 200 writes a second, lists took 3 s or were refused.

**Cause.** Each queued batch of the feed got a whole search of its own.

**Fix.** One check serves all batches up to the latest probe. After a search of several pages, the next check reads only the events since.

**Test.** `wrong_prefix::a_cache_with_an_empty_prefix_does_not_read_the_other_keys_again_for_each_write`.

**Cost.** Such a cache receives the events of the whole store until its first object is written.

**Tried and failed.** Nothing.
