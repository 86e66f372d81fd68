# A member that catches up by a snapshot cancels its quiet watches

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** A follower was paused while other keys were written and compacted, and caught up by a snapshot. Its open watch of one unchanged key was cancelled as compacted. With a catch-up from the log, the watch went on. 0.4.0 does the same.

**Cause.** The member never sees the compacted events, so `publish_replacement` in `crates/history/src/subscriptions.rs` takes every watch to have missed some.

**Fix.** As it trims its history, a member notes the last deletion of each key and directory, and its snapshots hold that table. Keys that still exist tell of their own last write. So the follower knows which watches have missed nothing, and those go on.
That is done only if the timelines show that the snapshot comes from the follower's own state. Any other range counts as the directory around it.

**Test.** `a_watch_goes_on_unless_one_of_its_events_was_compacted`, `no_watch_goes_on_across_a_fork_or_a_raise` and `bugs/scripts/snapshot_cancels_quiet_watch.py`.

**Cost.** Up to 9 MB of memory, and 5 MB in a snapshot. Beyond 262,144 names the older half is forgotten, and a watch that would need it is cancelled. So it is after a snapshot from an earlier release.

**What failed.** Comparing the two states alone cannot clear a range or an absent key, since a key may have come and gone in between.
