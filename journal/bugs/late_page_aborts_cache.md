# Late page aborts cache

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** The next page aborts the cache (SIGABRT, "an object is prepared before it is written"). It takes an operator's documented step during a slow paged list of a custom kind that holds one damaged value.

**Cause,** with the lines of e512f444. crates/mirror/src/upstream/old_states.rs:62 serves a state that was indexed under the old collection id, so `Unreadable::find` (crates/mirror/src/selection.rs:279) misses the value. Custom kinds in JSON are not prepared, and crates/cache/src/http/objects.rs:293 panics.

**Fix.** None has been tried.

**Test.** `bugs/scripts/late_page_aborts_cache.py`, which is expected to fail.
