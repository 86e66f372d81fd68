# Late page aborts cache

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** The next page aborts the cache (SIGABRT, "an object is prepared before it is written"). It takes an operator's documented step during a slow paged list of a custom kind that holds one damaged value.

**Cause,** with the lines of e512f444. crates/mirror/src/upstream/old_states.rs:62 serves a state that was indexed under the old collection id, so `Unreadable::find` (crates/mirror/src/selection.rs:279) misses the value. Custom kinds in JSON are not prepared, and crates/cache/src/http/objects.rs:293 panics.

**Fix.** An old state answers only under the very catalog that it was decoded by, and none is fetched while the mirror still publishes a state of an earlier catalog.

**Test.** `a_late_page_is_right_after_its_collection_has_got_another_field` in `crates/tidemark/tests/cluster/http_api/kept_across_apply.rs`, and `bugs/scripts/late_page_aborts_cache.py`.

**Cost.** One more fetch for a slow list that spans a change of the collections.

**Not chosen.** Deleting old states would end the promise that the pages of a list go on for as long as the store keeps their revision.
