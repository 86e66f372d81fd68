# Watch from unissued revision skips changes

Status: fixed.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** An etcd watch that resumes above the store's revision waits, and skips 20 of 30 writes that are confirmed while it is open. It takes a lone store on an old copy of its directory.

**Cause,** with the lines of e512f444. crates/etcd/src/watch/create.rs:37 and 68 allow a million revisions ahead.

**Fix.** A lone store that starts from its disk marks the [timeline](../timelines.md) that it begins, and serves only once it has applied that mark. Under such a timeline, the store and its caches cancel a watch from beyond their proven revision as compacted.
A cluster, and a lone store that has never restarted, still let it wait as etcd does. The mark only delays serving, so the proof of [recovery](../recovery.md) stands.
A client that returns after the old copy has issued its revision again cannot be told from a lawful one. That belongs to the lone store's old disk, which no promise covers.

**Test.** `a_lone_store_on_an_old_disk_cancels_a_watch_from_beyond_its_revision` and `bugs/scripts/watch_from_unissued_revision_skips_changes.py`.

**Cost.** A program that deliberately watches from the future is told "compacted" at a restarted lone store.

**What failed.** We first let each start of a lone store skip to the clock's microseconds, with no compaction, and refused the skipped revisions. That kept watches from the future, and caught the late client too. The script passed, and so did 63 others.
But much code takes the revisions within a history to be dense. A member's index by owner walked the gap 256 at a time, and an edge's list then failed in 10 runs of 36. By reading, a watch steps by 16,384, a cache fetches its past by the 1,000, and
several estimates count revisions as events. Caches of earlier releases do the same, and cannot be mended. A skip that is small enough for them does not clear the lost revisions, and one that compacts makes every client list again at each restart.
