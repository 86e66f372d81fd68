# Move leaves late write behind

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** The manual says to copy the objects, and then to stop the writers. A write between the two is missing after `move`, which says only "moved". It takes an operator's documented steps, in the manual's order.

**Cause,** with the lines of e512f444. That sentence; and crates/tidemark/src/collections.rs (`move_clients`) compares nothing.

**Fix.** None has been tried.

**Test.** `bugs/scripts/move_leaves_late_write_behind.py`, which is expected to fail.
