# A member refilled from a wrong log helped to outvote the healthy one

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** One value in the leader's log was changed under a valid checksum. An emptied member got that log, and the only right member stopped as diverged.

**Cause.** Only a snapshot marked a member as a copy of another.

**Fix.** A member that is refilled from an empty disk is a copy of its leader, which its `member` file records. A follower that only catches up still counts: every follower copies the leader's log.

**Test.** `refilling::a_member_refilled_from_a_log_is_no_second_witness` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/log_copy_outvotes_healthy.py`.

**Cost.** A digest of the whole state follows every refill, also one from a log.

**Tried and failed.** Nothing.
