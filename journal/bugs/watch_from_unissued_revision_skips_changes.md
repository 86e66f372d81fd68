# Watch from unissued revision skips changes

Status: open.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** An etcd watch that resumes above the store's revision waits, and skips 20 of 30 writes that are confirmed while it is open. It takes a lone store on an old copy of its directory.

**Cause,** with the lines of e512f444. crates/etcd/src/watch/create.rs:37 and 68 allow a million revisions ahead.

**Fix.** None has been tried.

**Test.** `bugs/scripts/watch_from_unissued_revision_skips_changes.py`, which is expected to fail.
