# One full cache that was not ready made every wide read on an edge wait 15 s

Status: fixed.

**Found by** a model tester of the cache.

**How it showed.** A full cache restarted and could not reach the store. It had the least load, so it got every wide read first, and held each for 15 s.

**Cause.** While a read waited, the edge asked that cache for `/livez`.

**Fix.** It asks for `/readyz`, and turns to the next cache on any answer but success.

**Test.** `edges::an_edge_turns_from_a_full_cache_that_is_not_ready` failed without the fix. The script is `bugs/scripts/unready_full_cache_holds_wide_reads.py`.

**Cost.** Each such check passes a barrier.

**Tried and failed.** Nothing.
