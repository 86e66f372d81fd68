# A removal counted a voter that was stuck

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** One voter had no room for its snapshot. Another was removed, and all writes stopped.

**Cause.** A voter was healthy if it reported and trusted its disk, however far it lagged.

**Fix.** A member keeps up if it is trusted and holds what was committed one election timeout ago. Removals and promotions both use that.

**Test.** `keeping_up::a_voter_that_is_stuck_does_not_count_towards_a_removal` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/remove_counts_stuck_voter.py`.

**Cost.** A change is refused while a voter that it needs lags by more than an election timeout.

**Tried and failed.** Nothing.
