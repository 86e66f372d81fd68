# `backup --history` can choose the member whose disk has stalled, and waits for that disk

Status: fixed.

**Found by** a model tester of the store's changes since 0.6.0.

**How it showed.** A follower's file system was frozen while the store took writes, and the command was given all three addresses. A copy of one key had not ended after 15 s, although two members served.
It takes some tries, and showed in 3 runs of 4. 0.6.0 made 300 copies of 300.

**Cause.** `best_of` in `crates/tidemark/src/resolve.rs:139` takes the longest log as of each member's last heartbeat, and a stalled member's counts entries that it has not synced. Its copy then queues behind those entries.

**Fix.** A member says whether it has stalled, and such a one is chosen last, since a majority has synced more. If the chosen one stalls, the copy fails in place of waiting.

**Test.** `a_copy_comes_from_the_longest_log_that_can_be_read` and `bugs/scripts/copy_of_history_waits_for_stalled_disk.py`.

**Cost.** None.
