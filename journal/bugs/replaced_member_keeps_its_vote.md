# A hung member that was replaced under its name kept its vote

Status: fixed.

**Found by** a model tester of changes of members and histories.

**How it showed.** The old process woke up. Of five members, both sides of a split then confirmed writes. Of three, two went on without a confirmed write.

**Cause.** Trust was earned once for each process and never taken back. Nothing ordered two processes of one member, so each peer counted whichever answered at its URL.

**Fix.** A process claims a generation before it takes part, reports pass the highest on, and nobody counts a lower one. See [the argument](../recovery.md#two-processes-of-one-member).

**Test.** `replaced_processes::a_member_that_moves_does_not_vote_on_both_sides_of_a_split` and `a_replaced_process_that_gets_its_url_back_is_only_an_old_disk` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/replaced_member_keeps_its_vote.py`.

**Cost.** One more round trip at each start, and 20 bytes for each member in a report.

A process of 0.4.0 claims no generation, so it keeps this bug for as long as it runs, even among upgraded members. With only the hung member left on 0.4.0, both cases of the script still lost a confirmed write. That is the bug of a process of 0.4.0, and no process of this release keeps its vote in that way. End such a process before you replace it.

**Tried and failed.** Nothing.
