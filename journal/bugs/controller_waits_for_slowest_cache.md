# A controller waited for the slowest full cache

Status: fixed.

**Found by** [a run between machines](../ultra.md).

**How it showed.** The full caches were filled after 10, 13 and 22 s. Three of the four controllers began only after about 20 s, two of them after a refusal.

**Cause.** An edge turned from each full cache that was not ready, and then stayed with the last, whatever became of the others.

**Fix.** It leaves the last one too, once another has been ready for a second.

**Test.** `edges::a_read_that_found_no_full_cache_ready_goes_to_whichever_fills_first`.

**Cost.** A cache that fills long before the others gets all the controllers.
