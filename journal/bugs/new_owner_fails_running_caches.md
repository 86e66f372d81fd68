# New owner fails running caches

Status: fixed.

**Found by** a model tester of caches, chains and edges.

**How it showed.** After `collections apply` gives a kind an `owner`, every running full cache answers 500 to every node's read of that kind, because of one valid object without a `spec` that was written twice; a cache that starts afterwards serves it. The same happens to a value that was damaged before its kind was declared: running caches fail all nodes, new caches and edges only its owner. It takes an operator's documented step.

**Cause,** with the lines of e512f444. crates/mirror/src/upstream/replaced.rs:85 and 166. During the second refill the old state is still published. `held` finds the same version there, checks only the era, and takes it for completed. Under the old catalog it needed no note, so it gets `LOST_VERSION` and the store's history is never searched. It lasts until the cache restarts or the key is rewritten.

**The same mistake elsewhere.** Late_page_under_old_definition.

**Fix.** The published state spares a search only if it was decoded under the present catalog.

**Test.** `a_running_cache_judges_an_object_without_a_spec_by_the_owner_that_is_declared_now` in `crates/tidemark/tests/cluster/http_api/kept_across_apply.rs`, and `bugs/scripts/new_owner_fails_running_caches.py`.

**Cost.** After a change of the collections, a running cache searches for earlier versions as a new one does.
