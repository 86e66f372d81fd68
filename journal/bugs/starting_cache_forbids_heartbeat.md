# Starting cache forbids heartbeat

Status: fixed.

**Found by** a model tester of real clients.

**How it showed.** That cache gives a node 403, "the collection has no owner-writes", for the lease that the record lets it write. client-go retries a 429 by itself, but not a 403, which the platform guide says means "not yours, or deleted". It takes an ordinary fault (the same).

**Cause,** with the lines of e512f444. The same line, definitions.rs:67.

**The same mistake elsewhere.** A node's list of a collection that the record makes `shared` gets 403, and a declared field selector gets 400 (both seen by hand). `can-i` rightly gets 429.

**Fix.** Every answer that comes from the definitions alone, whether discovery or a refusal, first passes the barrier in `HttpApi::prove_definitions`. If that fails, the answer is 429. If it brings newer definitions, the request is parsed again. Only `/` and `/version` are exempt.

**Test.** `a_cache_that_starts_without_the_store_does_not_answer_from_the_default_collections` in `crates/tidemark/tests/cluster/http_api/proven_definitions.rs`, and `bugs/scripts/starting_cache_forbids_heartbeat.py`.

**Cost.** Discovery and refusals wait for a probe, and get 429 at a cache that is cut off.
