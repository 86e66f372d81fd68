# After a restore by a slow clock, a cache that saw both histories still serves a resume from the first

Status: fixed.

**Found by** a model tester of the store's latest fixes.

**How it showed.** A watch must deliver every later change, or be "too old". A client listed, one more write came, and the cache was restarted. It served that client's resume. A restore by a slow clock
then issued the same revisions again while that cache ran. It served the same resume from the new history, so the client held `kept` and `lost`, and the store had `kept` and `new`. It showed in 3 runs of
3, and not with a right clock. It takes the same rare coincidence as [the bug of which it is the rest](restore_by_slow_clock_reuses_revisions.md).

**Cause.** `crates/mirror/src/upstream/members/followed.rs:62` remembers a history only from the revision at which the cache took it on, although the cache serves earlier ones too. By reading, line 80
likewise passes every revision below the one at which it took on the new history.

**Fix.** A history is remembered from the start of its oldest timeline, which every first probe lists. Line 80 was right: `Course::oldest` already refuses the revisions below it.

**Test.** `a_cache_refuses_a_reissued_revision_from_before_its_own_start` in `crates/tidemark/tests/cluster/store/reissued_revisions.rs`, and `bugs/scripts/restarted_cache_serves_reissued_revision.py`.

**Cost.** A new history that starts among the old one's revisions cannot be watched at that cache until it has passed them, however late the cache had started.

**What failed.** A first test had the cache take on both histories late. It passed without the fix, which showed that line 80 needs none.
