# An ended history went on serving beside a founder that had restarted

Status: fixed.

The fix below has been replaced: [only the operator chooses between histories](../choosing-a-history.md).

**Found by** a model tester of this release's fixes. No release had it.

**How it showed.** A cut-off member was overruled, confirmed a write, and was restarted. The two others had logged something since, if only a lease's expiry or a compaction. When the network healed, they went on serving without the founder's write.
The founder stopped, and advised emptying the only copy of it.

**Cause.** A member with later writes stopped only for a peer that trusted its disk. A restarted founder never does while those members stay in the old history, and it gave way to their leader instead. So a restart reversed which side stopped.

**Fix.** Such a member also stops for [a fellow member](removed_member_stops_the_store.md) that keeps the new history and does not serve, and the founder no longer gives way (`crates/consensus/src/engine/rivals.rs`). Both sides keep their data, and the operator chooses.

- The first change only makes a member stop, on a report that would have stopped it had the sender been trusted. The conditions for fetching a peer's data are untouched.
- The second lets nobody serve who did not. The founder still needs a poll that includes every member of its list, and those of the old history count as absent.
- A removed founder is still ignored, and still exits.

**Test.** `overrules::members_that_wrote_after_an_overrule_also_stop_for_a_founder_that_has_restarted` in `crates/consensus/tests/cluster` failed without the fix. It also follows both choices. The script is `bugs/scripts/restarted_founder_loses_to_expiring_lease.py`.

**Cost.** Nobody serves until the operator has emptied one side, since the founder cannot prove its disk without the others.
A founder that died during its overrule and comes back much later stops a serving majority too. A copy of its disk from that time [can do the same](old_disk_stops_restarted_member.md). Emptying it ends that.

**Tried and failed.** Nothing else was tried.

**Since 0.6.0,** which works otherwise here, the test is `members_that_wrote_after_an_overrule_also_pause_for_a_founder_that_has_restarted`.
