# A cache that started late in a mistaken history refuses every watch once the first history returns

Status: open.

**Found by** a model developer, as the rest of [a fixed bug](undone_overrule_expires_all_watches.md).

**How it showed.** A store was founded again by mistake, and ran for longer than `--history-age`. A cache started then. The store got its own directory back, and the cache followed that. A watch from a fresh list got 410. A restart of the cache ends it. By reading, an overrule that is undone so late has the same effect. 0.6.0 does not have it.

**Cause.** A store forgets the jump with which its history began once it has compacted that revision. A cache that never learnt of the jump takes all of it for issued (`replaced_by` in `crates/mirror/src/upstream/members/followed.rs`), and the first history counts on inside it.

**What was not done.** Remembering such a history only from the cache's own start would bring back [a wrong answer](restarted_cache_serves_reissued_revision.md). Having the store keep its jump for good changes the format on disk.

**Test.** `bugs/scripts/late_cache_refuses_returned_history.py`, which is expected to fail.
