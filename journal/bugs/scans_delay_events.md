# One client's scans delayed everybody's events

Status: fixed.

**Found by** a model tester of floods.

**How it showed.** 1,500 connections listed pods by a field with no index. The median delay of events was 1 to 5 s.

**Cause.** Only sending took a turn, and these lists sent nothing. So a thousand scans stood in the runtime's queue ahead of each event.

**Fix.** An answer is also produced in turns, and each is charged its time. See [fair-queue](../fair-queue.md).

**Test.** `bugs/scripts/scans_delay_events.py`, and `cores_are_shared_by_kind_and_by_the_time_that_turns_take` in `crates/net`.

**Cost.** An answer that has waited for a block is polled once more, to ask for its turn.

**Tried and failed.** Through an edge that was not enough for a flood of pages: the p99 was 132 ms. Lists now have connections and threads of their own there.
