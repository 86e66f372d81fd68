# Paused cache refuses by old schema

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** A second after a wider schema was confirmed, a create that fits it gets 422, which no client retries. It takes an ordinary fault (a paused cache) and an operator's documented step.

**Cause,** with the lines of e512f444. crates/cache/src/http/write/swap.rs:117 returns a create's refusal without reading the record.

**Fix.** None has been tried.

**Test.** `bugs/scripts/paused_cache_refuses_by_old_schema.py`, which is expected to fail.
