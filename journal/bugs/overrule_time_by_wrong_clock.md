# A clock that was ahead hid writes since an overrule

Status: fixed.

The fix below has been replaced: [only the operator chooses between histories](../choosing-a-history.md).

**Found by** a model tester of this release's fixes.

**How it showed.** With the overruled member's clock a minute ahead, a majority gave up a later write on the report of another member of the new history.

**Cause.** The overrule's time was corrected by the clock of whoever reported it.

**Fix.** A member with a longer log joins only on the founder's own report. See rule 4 of [the overrule](../recovery.md#the-overrule).

**Test.** `overrules::a_clock_that_is_ahead_hides_no_write_since_an_overrule` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/overrule_time_by_wrong_clock.py`.

**Cost.** If the founder is gone by then, such a member waits until its directory is emptied. A clock that a restart corrects is [an open bug](overrule_outlives_corrected_clock.md).

**Tried and failed.** Nothing.
