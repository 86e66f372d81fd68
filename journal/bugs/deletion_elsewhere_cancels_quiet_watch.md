# After a deletion elsewhere, a member that catches up by a snapshot cancels a quiet watch whose prefix ends in no slash

Status: open.

**Found by** a model tester of the latest fixes.

**How it showed.** [The manual](../../docs/etcd-api.md#watches) says that an open watch of quiet keys is not cancelled for its age. A client watched the prefix `quiet` at a follower. That was paused while keys under `busy/` were written, one was deleted, and all that was compacted. It caught up by a snapshot, and cancelled the watch as compacted, in 3 of 3 runs. Without the deletion the watch goes on. 0.6.0 cancels it too. [The last fix](snapshot_cancels_quiet_prefix_watch.md) left this case.

**Cause.** A snapshot holds only the hashes of deleted keys. So `Gap::is_quiet_in` (`crates/history/src/gap.rs`) counts any deletion in the directory around the range, which here holds all keys.

**Test.** `bugs/scripts/deletion_elsewhere_cancels_quiet_watch.py`, which is expected to fail.
