# An edge waits longer for each frozen member

Status: fixed.

**Found by** a model tester of the cache.

**How it showed.** With followers frozen in turn, the slowest list rose from 1 s to 10.5 s, and stayed there.

**Cause.** A lane's wait doubled with each silent member, and was never reset.

**Fix.** It is reset whenever all that the lane asked for has been answered.

**Test.** `slow_members::a_lane_that_has_been_answered_waits_no_longer_than_at_first`.

**Cost.** None was seen.

**Tried and failed.** Nothing.
