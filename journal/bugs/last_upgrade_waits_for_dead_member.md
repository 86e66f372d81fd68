# An upgrade's last restart stopped the store until a dead member returned

Status: fixed.

**Found by** a model tester of the [fixed bases](../fixed-bases.md). It was in no release.

**How it showed.** Two members were upgraded from 0.7.0, and one of them died. The third got SIGTERM, and was started with this release. It waited for the dead one, and no write succeeded until that returned. No data was lost. With 10 ms between the members, it showed in the first round of 3 of 3 runs.

**Cause.** The restarted member's first report named the new protocol, so the leader at once proposed the membership that requires it. That could not commit without the restarted member. But a proposed membership voids a shutdown notice, which that member needed in order to recover from one witness.

**Fix.** The leader proposes that membership only while every voter is healthy. Until then the log names no base, and members repack its values in the background.

**Test.** `versions::the_last_restart_of_an_upgrade_changes_no_membership_while_a_voter_is_down` in `crates/consensus/tests/cluster`, and `bugs/scripts/last_upgrade_waits_for_dead_member.py`.
