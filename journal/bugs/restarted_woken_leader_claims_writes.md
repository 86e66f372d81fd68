# A woken leader that was restarted never joined an overrule

Status: fixed.

The fix below has been replaced: [only the operator chooses between histories](../choosing-a-history.md).

**Found by** a model tester of this release's fixes.

**How it showed.** As in [woken_leader_claims_writes](woken_leader_claims_writes.md), but the leader was restarted before it heard of the overrule.

**Cause.** Only the process knew that it had never committed those entries.

**Fix.** A member that loses the lead notes that in its log. The next entry that it takes, from any leader, ends the note.

**Test.** `overrules::what_a_leader_logs_alone_does_not_keep_it_from_joining_an_overrule` in `crates/consensus/tests/cluster` now restarts it too, and failed without the fix. The script is `bugs/scripts/restarted_woken_leader_claims_writes.py`.

**Cost.** At most one more sync when a leader steps down, and a field in the log's records that older builds ignore. A leader that dies while it still leads needed [another fix](killed_woken_leader_claims_writes.md).

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `what_a_leader_logs_alone_is_given_up_only_on_the_operators_order`.
