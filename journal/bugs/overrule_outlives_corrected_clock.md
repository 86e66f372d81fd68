# A corrected clock hid writes since an overrule

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** A member whose clock was a minute ahead was cut off and overruled, and the majority confirmed a write. The member was restarted with the right time, and the network healed. The majority moved its data to `aside-*`.
The same happened if the majority's clocks had been behind, and it was restarted.

**Cause.** Members corrected the overrule's time by how far the founder's clock is ahead now. But a restart reads the clock again, so either time could be by a clock that no longer ran.

**Fix.** There is one rule for each side.

- A member with a longer log joins only on a report of the very process that made the overrule. Otherwise it keeps its data, and says what to do.
- A member notes the time of a write by the most advanced clock that its process has heard among the members of its history.

The second rule cannot help if [all those clocks were behind](slow_clocks_hide_writes_since_overrule.md).

**Test.** `overrules::a_founders_clock_that_is_put_back_hides_no_write_since_its_overrule` and `clocks_that_are_put_forward_hide_no_write_since_an_overrule` in `crates/consensus/tests/cluster` each failed without its rule. The script is `bugs/scripts/overrule_outlives_corrected_clock.py`.

**Cost.** Once the overruled member has restarted, a member with a longer log must be emptied to join. So must one whose last write came so shortly before the overrule that a peer's lead covers the gap. Reports have one more field.

**Tried and failed.** Nothing was built. Keeping the founder's clock from going back at a restart would still hide a write for as long as the founder had been down.
