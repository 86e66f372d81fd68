# A member that catches up from the log cancels a quiet watch whose prefix ends in no slash

Status: fixed.

**Found by** a model tester of the latest fixes to snapshots, locks and rights.

**How it showed.** [The manual](../../docs/etcd-api.md#watches) says that an open watch of quiet keys is not cancelled for its age. A client watched the prefix `quiet` at a follower with default settings.
The follower was cut off for 6 s, while five keys under `busy/` were written and compacted. It caught up from the log, and cancelled the watch as compacted, in 3 runs of 3. A watch of `quiet/` goes on.
0.6.0 has it too. [The last fix](snapshot_cancels_quiet_prefix_watch.md) covers only a snapshot.

**Cause.** The follower applies the writes and their `Trim` in one batch, and publishes afterwards (`crates/mvcc/src/machine.rs:196`). `mark_ranges` (`crates/history/src/subscriptions.rs:102`) then no longer
has those events, and marks every watch of a range that is no directory.

**Fix.** A history keeps the keys of the events that it trims before it has published them, and marks only the ranges that hold one.

**Test.** `an_event_that_is_trimmed_before_its_publication_concerns_no_other_range`, and `bugs/scripts/catching_up_cancels_quiet_prefix_watch.py`.

**Cost.** 24 bytes and the key for each such event, until the next publication.
