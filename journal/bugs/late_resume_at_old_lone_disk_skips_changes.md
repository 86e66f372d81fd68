# A watch that resumes late at a lone store on an old disk skips changes

Status: fixed.

**Found by** a model tester of the store's latest fixes.

**How it showed.** A watch must deliver every later change, or be cancelled. A lone store started from a copy of its directory that lacked 20 writes, and took 30 new ones. A client of the lost history
then resumed. It was not cancelled, and skipped 20 of the 30, in 3 runs of 3. With the store's own directory it got all. It takes an operator's step that the manual advises against, and the manual says that a lone store cannot notice an old copy.

**Cause.** [The fix for an early resume](watch_from_unissued_revision_skips_changes.md) (`crates/etcd/src/watch/create.rs:85`) holds only until the store has issued the client's revision again.

**Fix.** [A lone store skips to the clock at each restart](../lone-restarts.md), so it issues no revision twice.

**Test.** `a_lone_store_on_an_old_disk_issues_no_revision_twice`, and `bugs/scripts/late_resume_at_old_lone_disk_skips_changes.py`.
