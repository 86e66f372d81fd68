# A member that catches up by a snapshot cancels its quiet watches

Status: open.

The client lists again, as after any compaction.

**Found by** a model tester of the store's core.

**How it showed.** A follower was paused while other keys were written and compacted, and caught up by a snapshot. Its open watch of one unchanged key was cancelled as compacted. With a catch-up from the log, the watch went on. 0.4.0 does the same.

**Cause.** The member never sees the compacted events, so `publish_replacement` in `crates/history/src/subscriptions.rs` takes every watch to have missed some.

**Tried and failed.** Nothing was built. Comparing the two states would clear a watch of one key that exists. It cannot clear a range or an absent key, since a key may have been created and deleted in between.
So that rule would pass the script and leave the bug for every watch of a prefix, which is what Kubernetes uses. Those would need the snapshot to name all keys that were deleted in the compacted revisions.
