# After a power cut, upgraded members admit an emptied member of 0.6.0, which aborts

Status: fixed.

**Found by** a model tester of the operator's tools. [An earlier fix](emptied_old_member_aborts.md) left this case, which was known only by reading.

**How it showed.** Three members were upgraded from 0.6.0, and a writer revoked a lease. All three were killed, and one came back with 0.6.0 and an empty disk. The others admitted it and recovered, with no `member disk-lost`. It then aborted, and the others refused that writer's revocations. It showed in 3 of 3 runs, and not if the others kept running. The confirmed write that the script checks was kept, and the member served again once it was started with this release on the same disk. By that earlier entry, 0.6.0 has the abort too, with a member of 0.5.0.

**Cause.** That all members have reached this release is known only in memory (`version_by_hearsay` in `crates/consensus/src/engine/peers.rs`). After a restart of all, `check_release` (`link.rs:88`) has nothing to refuse by.

**Fix.** [0.6.0 is refused](../carry-less.md) whatever the members remember. The [fixed bases](../fixed-bases.md) then brought a command that 0.7.0 cannot read. So the membership now records the protocol that all have reached, and that command is proposed only afterwards.

**Test.** `versions::after_a_power_cut_an_emptied_member_of_0_6_is_still_refused` in `crates/consensus/tests/cluster` failed without the fix, and the test beside it does the same for 0.7.0. The script is deleted, because its set-up was a rolling upgrade from 0.6.0. `bugs/scripts/old_member_is_refused.py` shows the refusal of that release itself.
