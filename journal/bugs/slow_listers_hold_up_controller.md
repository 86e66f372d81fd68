# Slow listers held up a controller

Status: fixed.

**Found by** a model tester of floods.

**How it showed.** Beside 1,600 listers that read 100 KB/s, a controller took 11 to 35 s to sync, and 50 ms without them.

**Cause.** They held all 512 places for large answers, and the controller queued behind the other thousand.

**Fix.** A watch has another priority than a wide list, and a priority or kind that holds little gets spare seats. See [fair-queue](../fair-queue.md).

**Test.** `bugs/scripts/slow_listers_hold_up_controller.py`, and `slow_listers_leave_seats_for_controllers_of_their_own_kind_and_for_other_kinds_lists` in `crates/net`.

**Cost.** Up to an eighth more answers are under way.

**Tried and failed.** At first an answer that met a large block grew into the spare seats. The listers soon had them all, and the controller took 1.8 to 2.7 s.
