# After a plain restart of etcd, a cache cancels watches from a future revision

Status: open.

**Found by** a model that reviewed a replaced test. `TestAWatchFromTheFutureWaitsAtACacheThatACompactionHasOvertaken` used to restart etcd, and no longer passed with that.

**How it showed.** A cache was paused while etcd restarted and took two writes. A watch from five revisions ahead was then cancelled as compacted, where etcd waits.

**Cause.** [The fix for a resume right after a rollback](watch_ahead_waits_after_rollback.md) cancels every watch from above the head, for as long as the note has unwitnessed revisions.

**What was tried.** Only a floor counted, and unwitnessed revisions did not, so that a cache which had kept running let the watch wait. This script and that fix's script then both passed.
But the wrong answer was back for a cache that is paused during the rollback. A client read nine lost pods at etcd and resumed at that cache. It got six of twelve new pods, and no error. The present code cancels that watch, so it stays.

**Why no cache can do both.** While the cache is paused, let etcd stop, start from one disk, and take two writes. In one run that disk is the latest. In the other it is a copy, and a client has read up to revision R of a history that is now lost.
The cache's memory, the note and etcd's answers are the same in both. Now a watch from R + 1 arrives. The first must wait, as in etcd, and get no event up to R. The second must fail, since its client lacks just those events.
The requests are the same, so one of them is served wrongly, and a needless cancellation is the lesser harm. Nothing says how far a lost history came or how long its clients stay away, so neither a distance nor a time would be safe as a limit.

**Test.** `bugs/scripts/restart_cancels_future_watches.py`, which is expected to fail.
