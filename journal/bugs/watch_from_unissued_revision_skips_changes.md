# Watch from unissued revision skips changes

Status: fixed.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** An etcd watch that resumes above the store's revision waits, and skips 20 of 30 writes that are confirmed while it is open. It takes a lone store on an old copy of its directory.

**Cause,** with the lines of e512f444. crates/etcd/src/watch/create.rs:37 and 68 allow a million revisions ahead.

**Fix.** [A lone store skips to the clock at each restart](../lone-restarts.md), and compacts all before. Two earlier fixes were taken back.

**Test.** `a_lone_store_on_an_old_disk_issues_no_revision_twice`, and `bugs/scripts/watch_from_unissued_revision_skips_changes.py`.

**What failed.** We first let each start of a lone store skip to the clock's microseconds, with no compaction, and refused the skipped revisions. That kept watches from the future, and caught the late client too. The script passed, and so did 63 others.
But much code takes the revisions within a history to be dense. A member's index by owner walked the gap 256 at a time, and an edge's list then failed in 10 runs of 36. By reading, a watch steps by 16,384, a cache fetches its past by the 1,000, and
several estimates count revisions as events. Caches of earlier releases do the same, and cannot be mended. A skip that is small enough for them does not clear the lost revisions, and one that compacts makes every client list again at each restart.

Next, a lone store that started from its disk marked its [timeline](../timelines.md), under which it and its caches cancelled every watch from beyond their revision. But etcd lets such a watch wait, and programs may rely on that.
A cache is also always a little behind, so it [cancelled watches from the present](restarted_lone_store_cancels_current_watch.md).
