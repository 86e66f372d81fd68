# A corrected clock hides writes since an overrule

Status: open.

A cut-off majority moves writes that it confirmed after an overrule to `aside-*` unasked, if the overruled member's clock was ahead, and that member has restarted with the right time since.

**Found by** a model tester of the store's core.

**How it showed.** A member whose clock was a minute ahead was cut off and overruled, and the majority confirmed a write. The member was restarted with the right time, and the network healed. The majority moved its data to `aside-*`.
The same happens if [the majority's clocks were behind](slow_clocks_hide_writes_since_overrule.md), and it is restarted.

**Cause.** Members correct the overrule's time by how far the founder's clock is ahead now. But a restart reads the clock again, so either time can be by a clock that no longer runs.

**Fix.** None. The writes are in `aside-*`, which no member deletes.

**Test.** `bugs/scripts/overrule_outlives_corrected_clock.py`.

**Tried and failed.** 08b58389 had one rule for each side, and made the script pass.

- A member with a longer log joined only on a report of the very process that made the overrule.
- A member noted the time of a write by the most advanced clock that it had heard.

The first rule [lost a confirmed write, or stopped the store](restarted_founder_loses_to_old_history.md), with right clocks. That is worse, so both were undone. No fault was found in the second.
Keeping the founder's clock from going back at a restart was not built: it would still hide a write for as long as the founder had been down.
