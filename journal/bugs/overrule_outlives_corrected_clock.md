# A corrected clock hides writes since an overrule

Status: fixed.

A cut-off majority moves writes that it confirmed after an overrule to `aside-*` unasked, if the overruled member's clock was ahead, and that member has restarted with the right time since.

**Found by** a model tester of the store's core.

**How it showed.** A member whose clock was a minute ahead was cut off and overruled, and the majority confirmed a write. The member was restarted with the right time, and the network healed. The majority moved its data to `aside-*`.
The same happens if [the majority's clocks were behind](slow_clocks_hide_writes_since_overrule.md), and it is restarted.

**Cause.** Members correct the overrule's time by how far the founder's clock is ahead now. But a restart reads the clock again, so either time can be by a clock that no longer runs.

If the founder's clock is wrong only while it is cut off, two runs leave the same disks and the same reports. Times are by a right clock.

| Time | Lawful | Faulty |
|---|---|---|
| 0 s | The founder is cut off | The founder is cut off, and restarts with a clock that is 60 s ahead |
| 10 s | | It is overruled, and records 70 s |
| 20 s | The majority confirms a write | The majority confirms a write |
| 70 s | The founder is overruled, and records 70 s | |
| 80 s | It restarts, and the network heals | It restarts with the right time, and the network heals |

In the first the operator has accepted the loss, and the manual promises that the majority joins by itself. So no rule can stop it in the second alone.
The faulty run, with a clock 15 s ahead, lost the write on real processes.

**Fix.** [Only the operator chooses between histories](../choosing-a-history.md). No clock is read. A member with a longer log than the founder's pauses, so the lawful run above now needs `tidemark resolve` too.

**Test.** `no_clock_that_is_corrected_makes_a_member_give_up_a_write` in `crates/consensus/tests/cluster/resolving.rs`, and `bugs/scripts/overrule_outlives_corrected_clock.py`.

**Tried and failed.** 08b58389 had one rule for each side, and made the script pass.

- A member with a longer log joined only on a report of the very process that made the overrule.
- A member noted the time of a write by the most advanced clock that it had heard.

The first rule [lost a confirmed write, or stopped the store](restarted_founder_loses_to_old_history.md), with right clocks. That is worse, so both were undone. No fault was found in the second.
Keeping the founder's clock from going back at a restart was not built: it would still hide a write for as long as the founder had been down.

Two narrower rules were not built either. A member could refuse to join while the founder's clock is before its own overrule, or remember how far ahead that clock once was. Each would pass the script, and neither tells the two runs above apart.
Both would also keep out a majority that has taken no write since, and a restarted founder [then loses to the history that it ended](restarted_founder_loses_to_old_history.md).
