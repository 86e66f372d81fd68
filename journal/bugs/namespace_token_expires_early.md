# A later page of namespaces gets 410 although the store still has its revision

Status: fixed.

**Found by** a model tester of the core.

**How it showed.** [The manual](../../docs/http-api.md#pages) says that a `continue` token works on any cache for as long as the store keeps its revision. A client asked for the second page of
namespaces after that revision had left the cache's window. It got 410, while the store still served the revision. A list of pods goes on. Under load with a short window it happened 141 times, and
never for pods. 0.6.0 does not have it, since it gave all namespaces in one page. [The fix that added pages](namespace_watch_resumes_inside_batch.md) names this as a cost, but the manual does not.

**Cause.** `ImpliedNamespaces::forgotten_state` (`crates/mirror/src/source/namespaces/mod.rs:204`) always returns `None`, so the store is never asked.

**Fix.** A list of implied namespaces ignores `limit` and gives no token, as in 0.6.0. The API allows that.

**Cost.** A client gets all namespaces in one answer.

**Test.** `a_list_has_one_page_and_an_idle_one_can_be_followed_from_before_the_window` in `crates/tidemark/tests/cluster/http_api/namespaces.rs`, and `bugs/scripts/namespace_token_expires_early.py`.
