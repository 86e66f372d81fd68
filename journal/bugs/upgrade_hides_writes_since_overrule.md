# An upgraded member could give up writes that 0.4.0 had logged after an overrule

Status: fixed.

The fix below has been replaced: [only the operator chooses between histories](../choosing-a-history.md).

**Found by** a model tester, by reading.

**How it showed.** In a test of one engine, a member with a longer log and no time of its last write began to fetch the new history.

**Cause.** 0.4.0 notes no time in the log, and the missing time passed for one before the overrule.

**Fix.** A log without a time counts as written when the member started.

**Test.** `writes_that_were_logged_without_their_time_are_not_given_up` in `crates/consensus/src/engine/mixed_releases.rs` failed without the fix. There is no script.

**Cost.** A member that is upgraded after an overrule, and has a longer log than the overruled member had, stops and must be emptied.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `no_clock_that_is_corrected_makes_a_member_give_up_a_write`.
