# The overruled member never rejoined after it lost its log

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** Long after an overrule, its member lost its only segment, and did not rejoin. The same tester found that a kill, just as an interrupted overrule was being undone, left the store down.

**Cause.** With only the overrule's snapshot left, the member took that overrule for unfinished. Undoing one took several steps.

**Fix.** [An overrule is one record](../recovery.md#an-overrule-is-one-record), so none is unfinished and none is undone.

**Test.** The script is `bugs/scripts/founder_without_log_never_rejoins.py`, which failed for the tester. The other script waited for the undoing, and was not kept. `overrules::a_power_cut_at_any_moment_leaves_all_of_an_overrule_or_nothing` in `crates/consensus/tests/cluster` failed without the fix.

**Cost.** None.

**Tried and failed.** Nothing.
