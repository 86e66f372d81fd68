# After a plain restart of etcd, a cache cancels watches from a future revision

Status: open.

**Found by** a model that reviewed a replaced test. `TestAWatchFromTheFutureWaitsAtACacheThatACompactionHasOvertaken` used to restart etcd, and no longer passed with that.

**How it showed.** A cache was paused while etcd restarted and took two writes. A watch from five revisions ahead was then cancelled as compacted, where etcd waits.

**Cause.** [The fix for a resume right after a rollback](watch_ahead_waits_after_rollback.md) cancels every watch from above the head, for as long as the note has unwitnessed revisions.

**Tried and failed.** Only by reasoning. The two watches send the same request, and a rollback looks like a restart. That fix stays, since a skipped change is worse than a needless cancellation.

**Test.** `bugs/scripts/restart_cancels_future_watches.py`, which is expected to fail.
