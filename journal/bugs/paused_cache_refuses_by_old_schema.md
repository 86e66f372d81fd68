# Paused cache refuses by old schema

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** A second after a wider schema was confirmed, a create that fits it gets 422, which no client retries. It takes an ordinary fault (a paused cache) and an operator's documented step.

**Cause,** with the lines of e512f444. crates/cache/src/http/write/swap.rs:117 returns a create's refusal without reading the record.

**Fix.** Before it refuses a create, the cache passes the barrier and checks that its definitions are still current (`prove_definitions`). Otherwise it judges the request again by the new ones, or answers 429. Every other refusal by the schema already followed a read of the record.

**Test.** `a_create_is_not_refused_by_a_schema_that_has_been_replaced` in `crates/tidemark/tests/cluster/own_platform/writes/races.rs`, and `bugs/scripts/paused_cache_refuses_by_old_schema.py`.

**Cost.** One probe for each invalid create.
