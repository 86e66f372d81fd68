# A member that catches up by a snapshot cancels a quiet watch whose prefix ends in no slash

Status: fixed.

**Found by** a model tester of the store's latest fixes.

**How it showed.** The manual says that an open watch of quiet keys is not cancelled for its age. A client watched the prefix `quiet` at a follower, which was paused while keys under `busy/` were written
and compacted. The watch was cancelled as compacted, in 3 runs of 3, and not if the follower caught up from the log. It is the rest of [an earlier bug](snapshot_cancels_quiet_watch.md).

**Cause.** `crates/history/src/subscriptions.rs:235` judges such a range by the directory around it, which here holds all keys. That is needed only for deletions: `Gap::before` (`gap.rs:20`) has the
keys that were written, but keeps only their hashes.

**Fix.** Such a range is compared with the written keys themselves.

**Test.** `a_range_that_is_no_directory_goes_on_after_writes_beside_it`, and `bugs/scripts/snapshot_cancels_quiet_prefix_watch.py`.

**Cost.** 16 bytes for each written key, while the snapshot is published.

**What is left.** A compacted deletion in the directory around the range still cancels the watch. A snapshot holds only the hashes of deleted keys, and no hash tells whether its key lies in a range. That would take a new format.
