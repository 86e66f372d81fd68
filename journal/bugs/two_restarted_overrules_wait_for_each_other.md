# Two overruled members that have restarted wait for each other

Status: fixed.

If two members are overruled apart, and both restart before they meet, neither serves. Nothing is lost.

**Found by** a model tester of the latest fixes.

**How it showed.** One of three members lost its disk, and the two others were cut off from each other. Each was overruled and restarted, and the network healed. Each said that it was waiting for the other, which ran and answered.
A third overrule was refused.

**Cause.** A rival counts only if it has a leader (`crates/consensus/src/engine/rivals.rs`). A restarted founder has none until it trusts its disk, and `reconsider_trust` drops the rival's report as not compatible.

**Fix.** [Only the operator chooses between histories](../choosing-a-history.md). Both pause and give the command. The history that is kept takes the other's members in.

**Test.** `overruled_members_that_restart_before_they_meet_name_each_other` in `crates/consensus/tests/cluster/resolving.rs`, and `bugs/scripts/two_restarted_overrules_wait_for_each_other.py`. `overrules::overruled_members_that_restart_before_they_meet_name_each_other` in `crates/consensus/tests/cluster` checks the message.

**Tried and failed.** No fix was built. A restarted founder would have to take its rival's report for proof that the rival never got a vote in its history.
But the rival may have had one, and have lost that disk since. The founder's own disk could then be an old copy, and it would serve without confirmed writes.
