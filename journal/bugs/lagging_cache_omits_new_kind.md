# Lagging cache omits new kind

Status: fixed.

**Found by** a model tester of limits and rights.

**How it showed.** After `collections apply` has returned, `/apis/example.com/v1` answers 200 without the new kind, and `/apis` without the new group. A list of that kind, asked at the same moment, waits and gets 200. It takes an operator's step, and a cache that is 50 ms from the store.

**Cause,** with the lines of e512f444. crates/cache/src/http/definitions.rs:52 waits for the barrier only before a 404. It is the function of `cut_off_cache_denies_new_kind` and `starting_cache_hides_declared_kinds`, but their fixes would not reach a 200 from a cache that knows older definitions.

**Fix.** Every answer that comes from the definitions alone, whether discovery or a refusal, first passes the barrier in `HttpApi::prove_definitions`. If that fails, the answer is 429. If it brings newer definitions, the request is parsed again. Only `/` and `/version` are exempt.

**Test.** `a_cache_that_is_cut_off_neither_denies_nor_omits_what_has_been_declared` in `crates/tidemark/tests/cluster/http_api/proven_definitions.rs`, and `bugs/scripts/lagging_cache_omits_new_kind.py`.

**Cost.** Discovery and refusals wait for a probe, and get 429 at a cache that is cut off.
