# After the way back from an import, a running cache refused every resume

Status: fixed.

**Found by** a model tester of the operator's tools. The guard against [revisions that etcd uses twice](noticed_restore_resumes_old_revision.md) had brought the bug, and no release has it.

**How it showed.** A cache followed etcd, then the store that was imported from it, and then etcd again. From then on every watch from a list on another connection got 410, until the cache was restarted.

**Cause.** The cache doubted all revisions up to the highest that any replaced history had reached. The store's counted from the clock, so etcd would never have passed it.

**Fix.** The cache keeps the end of each history that it has followed. It leaves out those that lie a trillion revisions or more ahead, since no history counts that far. Revisions that etcd itself had reached before are still doubted.

**Test.** `a_history_that_counted_from_the_clock_shares_no_revision_with_etcds` in `crates/mirror/src/phase.rs` failed without the fix. The script is `bugs/scripts/way_back_from_import_expires_resumes.py`.

**Cost.** None.

**Tried and failed.** Nothing was built. The first revision that the cache saw of a history is no safe lower bound, since a client may hold an earlier one from another cache.
