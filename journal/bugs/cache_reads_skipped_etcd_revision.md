# Cache reads skipped etcd revision

Status: open.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** A cache serves an exact list, and a Range, at the revision just below the restored history's first. etcd calls it compacted. Harmless with the manual's bump. It takes a restore of etcd by the manual, and a read at a revision that nobody was given.

**Cause,** with the lines of e512f444. crates/mirror/src/proof.rs:104: only our store names its skipped revision, so the window reaches one below etcd's first.

**Narrowed.** A cache that starts after the restore now refuses all earlier revisions. One that runs throughout still serves that one, as the script's case `running` shows.

**Test.** `bugs/scripts/cache_reads_skipped_etcd_revision.py`, which is expected to fail.
