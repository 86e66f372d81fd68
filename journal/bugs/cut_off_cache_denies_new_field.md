# Cut off cache denies new field

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** A consistent list by a field that has been made selectable gets 400, even from a cache that fails /readyz. It takes an ordinary fault (a cache cut off) and an operator's documented step.

**Cause,** with the lines of e512f444. crates/cache/src/http/definitions.rs:50 waits for the barrier only for a 404.

**Fix.** Every answer that comes from the definitions alone, whether discovery or a refusal, first passes the barrier in `HttpApi::prove_definitions`. If that fails, the answer is 429. If it brings newer definitions, the request is parsed again. Only `/` and `/version` are exempt.

**Test.** `a_cache_that_is_cut_off_neither_denies_nor_omits_what_has_been_declared` in `crates/tidemark/tests/cluster/http_api/proven_definitions.rs`, and `bugs/scripts/cut_off_cache_denies_new_field.py`.

**Cost.** Discovery and refusals wait for a probe, and get 429 at a cache that is cut off.
