# Late page under old definition

Status: fixed.

**Found by** a model tester of caches, chains and edges.

**How it showed.** A later page comes back 200, empty and without a token, so the client's list silently lacks the rest of its objects. It takes an operator's documented step (`collections apply`) during a paged list whose snapshot has left the window.

**Cause,** with the lines of e512f444. crates/mirror/src/upstream/old_states.rs:62 (`Kept::answers`) finds a kept old state by era, keys and revision, but not by catalog. A change of the collections restarts the mirror in the same era, so for up to 60 s a read that was parsed under the new catalog gets records and postings decoded under the old one. Its label topics have another collection id, and labels and fields lie at other positions. The page is right only while the new window can still be extended back to the revision (not after a trim, a compaction, or a past that is too large).

**The same mistake elsewhere.** crates/mirror/src/upstream/replaced.rs:166 (see new_owner_fails_running_caches).

**Fix.** An old state answers only under the very catalog that it was decoded by, and none is fetched while the mirror still publishes a state of an earlier catalog.

**Test.** `a_late_page_is_right_after_its_collection_has_got_another_field` in `crates/tidemark/tests/cluster/http_api/kept_across_apply.rs`, and `bugs/scripts/late_page_under_old_definition.py`.

**Cost.** One more fetch for a slow list that spans a change of the collections.

**Not chosen.** Deleting old states would end the promise that the pages of a list go on for as long as the store keeps their revision.
