# Clocks that were behind hide writes since an overrule

Status: fixed.

A cut-off majority moves writes that it confirmed after an overrule to `aside-*` unasked, if its clocks were behind, and it has restarted with the right time since.

**Found by** the model that tried to fix [the case of the founder's clock](overrule_outlives_corrected_clock.md).

**How it showed.** Three members ran with clocks that were a minute behind. One was cut off, restarted with the right time, and overruled. The others confirmed a write, were restarted with the right time too, and joined it. The same happens if the overruled member's clock was always right.

**Cause.** Two runs leave the same disks and the same reports.

| Lawful | Faulty |
|---|---|
| The clocks are right. The majority confirms a write and dies. A minute later the third member is overruled. The majority comes back | The majority's clocks are a minute behind. The third member is overruled. The majority confirms a write, and restarts with the right time |

In the first the operator has accepted the loss, and the manual promises that the majority joins by itself.

**Fix.** [Only the operator chooses between histories](../choosing-a-history.md). No clock is read. A member with a longer log than the founder's pauses.

**Test.** `no_clock_that_is_corrected_makes_a_member_give_up_a_write` in `crates/consensus/tests/cluster/resolving.rs`, and `bugs/scripts/slow_clocks_hide_writes_since_overrule.py`. In its case `right_founder`, only the majority's clocks were behind.

**Tried and failed.** Noting writes by the peers' clocks too closed every case in which the majority had heard a right one, but not this script's. It was undone with the rest of [that attempt](overrule_outlives_corrected_clock.md). The only rule without clocks is that no member with a longer log ever joins by itself after a restart.
That was not built: it would keep out the usual returning member, a dead leader with a few more entries, which 0.4.0 takes back.
