# Edge resumes at cut off cache

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** An edge keeps passing resumes of wide watches to the cut-off cache, which answers each with an empty watch. 3 of 8 controllers got no change and no error for the whole 60 s, in 10 to 12 watches each. The edge and the other full cache were ready, and the cut-off one failed `/readyz`. By reading, it lasts as long as the cut. It takes an ordinary fault (one full cache is cut off from the store, and edges still reach it).

**Cause,** with the lines of e512f444. crates/cache/src/http/full_caches.rs:162 takes the cache with the fewest reads, and a busier one declines. The cut-off cache always has the fewest, since it has just ended that very watch. Its empty watch (crates/cache/src/handoff/policy.rs:57) is a prompt 200, which line 300 takes for success. Line 175 checks readiness only if an answer takes 250 ms.

**Fix.** A full cache that is cut off, or has just lost its window, tells edges a load above any real one. So it declines a read while the edge has another cache to ask. The headers are the same, so older edges obey too.

**Cost.** None known.

**Test.** `an_edge_passes_no_resume_to_a_cut_off_cache_while_another_is_well` in `crates/tidemark/tests/cluster/needless_relists.rs`, and `bugs/scripts/edge_resumes_at_cut_off_cache.py`.
