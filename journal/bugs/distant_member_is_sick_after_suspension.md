# Distant member is sick after suspension

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** With its link as before, the member calls it sick and refuses every new write once, still 45 s later (by reading, for one to two hours). It takes an ordinary fault (a distant member's virtual machine is suspended for a second, with its monotonic clock).

**Cause,** with the lines of e512f444. crates/consensus/src/engine/health/symptoms.rs:80: an echo from ahead of the clock saturates to a round trip of zero, which becomes the member's distance.

**Fix.** A member's distance is the least median of its round trips, and no longer the least single one. That also covers a short suspension, which makes them too short but not zero.

**Test.** `a_suspended_clock_does_not_turn_distance_into_delay` and `bugs/scripts/distant_member_is_sick_after_suspension.py`.

**Cost.** Steady jitter counts as distance.
