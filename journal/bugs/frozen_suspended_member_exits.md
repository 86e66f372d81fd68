# A member that was only frozen when it was suspended stopped as removed

Status: fixed.

**Found by** a model tester, by reading.

**How it showed.** In simulated time, in 5 runs of 5, the member woke and stopped with the advice to add it, although it was listed. Nothing was lost. By reading, the same could happen to one that a supervisor restarted during the command.

**Cause.** `member suspend` takes a member that gives no answer for stopped. When it wakes, it reads the reports that have queued up. Those from between its removal and its addition come first, and show that a majority has saved the removal.

**Fix.** A removed member stops only once it has run for an election timeout since its start or its last stall. By then it has heard that it was added again. Refusing to suspend a frozen member was rejected, since a hung machine is what the command is for.

**Cost.** Such a member stops up to 0.84 s later, if it really was removed. One whose news takes longer than that still stops, and must be started again.

**Test.** `a_member_that_was_only_frozen_when_it_was_suspended_returns` in `crates/consensus/tests/cluster/suspensions.rs`. It has no script.
