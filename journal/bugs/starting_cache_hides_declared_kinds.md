# Starting cache hides declared kinds

Status: fixed.

**Found by** a model tester of real clients.

**How it showed.** `/apis`, `/api/v1` and `/openapi/v3` answer 200 from the default collections. kubectl says that there is no resource type "tasks", and a kopf operator that started then handled nothing in the 38 s after all was healthy, since it reads discovery once. It takes an ordinary fault (a cache starts while the store is down, or takes over 1 s to answer), and a client that reaches that cache.

**Cause,** with the lines of e512f444. crates/cache/src/http/definitions.rs:62-67 turns only a 404 into 429 while the definitions are unknown, and returns every other answer after 1 s. (cut_off_cache_denies_new_kind is in the same function, but has known definitions and a 404.)

**The same mistake elsewhere.** Starting_cache_forbids_heartbeat. `/openapi/v3/apis/GROUP/VERSION` gets 404, since its path does not start with `/api`.

**Fix.** Every answer that comes from the definitions alone, whether discovery or a refusal, first passes the barrier in `HttpApi::prove_definitions`. If that fails, the answer is 429. If it brings newer definitions, the request is parsed again. Only `/` and `/version` are exempt.

**Test.** `a_cache_that_starts_without_the_store_does_not_answer_from_the_default_collections` in `crates/tidemark/tests/cluster/http_api/proven_definitions.rs`, and `bugs/scripts/starting_cache_hides_declared_kinds.py`.

**Cost.** Discovery and refusals wait for a probe, and get 429 at a cache that is cut off.
