# A founder that had restarted lost to the history that it had ended

Status: fixed.

The fix below has been replaced: [only the operator chooses between histories](../choosing-a-history.md).

**Found by** a model tester of the latest fixes. No release had it.

**How it showed.** A member was overruled, confirmed a write, and was restarted. The two others then came back with longer logs. All clocks were right, and neither had taken a write since the overrule.

| Script in `bugs/scripts` | The two others | What happened |
|---|---|---|
| `restarted_founder_loses_to_old_history.py` | Had been frozen | They served the ended history, without that write. The founder stopped, and advised emptying the only copy of it |
| `restarted_founder_loses_to_idle_majority.py` | Had been cut off, and had only held an election | They served the ended history too |
| `restarted_founder_stops_whole_store.py` | Had been killed | All three ran, and none served |

**Cause.** Since 08b58389, a member with a longer log refused to join a founder that had restarted. Such a founder waits for the others before it trusts its disk, and only a trusted one [made them stand down](restarted_founder_loses_to_expiring_lease.md). So they either elected a leader, or waited too.

**Fix.** That commit's rules are undone. [The bug that they had fixed](overrule_outlives_corrected_clock.md) is open again. It is the lesser one, since it needs a wrong clock.

**Test.** `overrules::longer_logs_join_a_founder_that_has_restarted` in `crates/consensus/tests/cluster` failed without the fix. The three tests of the undone rules went with them.

**Cost.** That open bug, and [slow clocks](slow_clocks_hide_writes_since_overrule.md) hide a write even if the founder's clock was right.

**Tried and failed.** Nothing else was tried.

**Since 0.6.0,** which works otherwise here, the test is `longer_logs_join_a_founder_that_has_restarted_once_they_are_told_to`.
