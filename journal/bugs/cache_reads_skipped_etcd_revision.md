# Cache reads skipped etcd revision

Status: fixed.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** A cache serves an exact list, and a Range, at the revision just below the restored history's first. etcd calls it compacted. Harmless with the manual's bump. It takes a restore of etcd by the manual, and a read at a revision that nobody was given.

**Cause,** with the lines of e512f444. crates/mirror/src/proof.rs:104: only our store names its skipped revision, so the window reaches one below etcd's first.

**Fix.** The check of a bump already finds etcd's oldest readable revision. A cache that runs through the restore now takes that for its floor, and the others read it in the note.

**Test.** `TestARunningCacheReadsNothingAtTheRevisionThatARestoreOfEtcdHasSkipped`, and `bugs/scripts/cache_reads_skipped_etcd_revision.py`.

**Cost.** None, since etcd refuses those revisions too.
