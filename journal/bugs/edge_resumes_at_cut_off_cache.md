# Edge resumes at cut off cache

Status: open.

**Found by** a model tester of the store's core.

**How it showed.** An edge keeps passing resumes of wide watches to the cut-off cache, which answers each with an empty watch. 3 of 8 controllers got no change and no error for the whole 60 s, in 10 to 12 watches each. The edge and the other full cache were ready, and the cut-off one failed `/readyz`. By reading, it lasts as long as the cut. It takes an ordinary fault (one full cache is cut off from the store, and edges still reach it).

**Cause,** with the lines of e512f444. crates/cache/src/http/full_caches.rs:162 takes the cache with the fewest reads, and a busier one declines. The cut-off cache always has the fewest, since it has just ended that very watch. Its empty watch (crates/cache/src/handoff/policy.rs:57) is a prompt 200, which line 300 takes for success. Line 175 checks readiness only if an answer takes 250 ms.

**Fix.** None has been tried.

**Test.** `bugs/scripts/edge_resumes_at_cut_off_cache.py`, which is expected to fail.
