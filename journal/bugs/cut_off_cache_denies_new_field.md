# Cut off cache denies new field

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** A consistent list by a field that has been made selectable gets 400, even from a cache that fails /readyz. It takes an ordinary fault (a cache cut off) and an operator's documented step.

**Cause,** with the lines of e512f444. crates/cache/src/http/definitions.rs:50 waits for the barrier only for a 404.

**Fix.** None has been tried.

**Test.** `bugs/scripts/cut_off_cache_denies_new_field.py`, which is expected to fail.
