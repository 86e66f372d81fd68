# Cut off cache denies new kind

Status: fixed.

**Found by** a model tester of caches, chains and edges.

**How it showed.** A consistent get of an object whose write was confirmed gets 404 NotFound, even from a cache that fails `/readyz` and gives 429 for pods, if the kind was declared after the cache lost touch. It takes an ordinary fault (a cache cut off, or over 1 s behind) and an operator's documented step.

**Cause,** with the lines of e512f444. crates/cache/src/http/definitions.rs:59 throws away the outcome of the barrier (`_ = timeout(DEFINITIONS_PATIENCE, position(Fresh))`), and line 67 then returns the 404 all the same. Its own comment says that a client takes a 404 to mean that there is no such object.

**The same mistake elsewhere.** Writes over HTTP may end in the same function (not tried). A 400 for a field that has just been made selectable does not wait for the barrier at all (by reading).

**Fix.** Every answer that comes from the definitions alone, whether discovery or a refusal, first passes the barrier in `HttpApi::prove_definitions`. If that fails, the answer is 429. If it brings newer definitions, the request is parsed again. Only `/` and `/version` are exempt.

**Test.** `a_cache_that_is_cut_off_neither_denies_nor_omits_what_has_been_declared` in `crates/tidemark/tests/cluster/http_api/proven_definitions.rs`, and `bugs/scripts/cut_off_cache_denies_new_kind.py`.

**Cost.** Discovery and refusals wait for a probe, and get 429 at a cache that is cut off.
