# The old disk of a founder that had rejoined stopped the store

Status: fixed.

The fix below has been replaced: [only the operator chooses between histories](../choosing-a-history.md).

**Found by** a model tester of this release's fixes. No release had it.

**How it showed.** An overrule was given up: its founder was emptied, and rejoined the two others. Later its machine was rolled back to a copy from before the emptying, ran for 5 s, and was switched off. The two others stopped, and stayed down.

**Cause.** Since [an earlier fix](restarted_founder_loses_to_expiring_lease.md), a member with later writes stops for a founder that has restarted. It took the old copy for one.

**Fix.** A member that has seen the founder come back empty since the overrule does not stop for a waiting peer of that overrule (`crates/consensus/src/engine/rivals.rs`). That peer keeps its data, and waits until it is emptied.
"Since" must hold by both clocks. An earlier emptying could pass for a later one only if the founder's clock was set back to before it for the overrule, and put right again afterwards. The members then go on, and both sides keep their data.

**Test.** `overrules::the_old_disk_of_a_founder_that_has_rejoined_stops_nobody` in `crates/consensus/tests/cluster` failed without the fix. `a_clock_that_went_back_does_not_make_a_founder_seem_to_have_rejoined` guards the earlier fix. The script is `bugs/scripts/old_disk_stops_the_store.py`.

**Cost.** None known. [A member that has restarted still stops](old_disk_stops_restarted_member.md).

**Tried and failed.** Asking that the founder was seen with a longer log than the overrule records. In an idle store its log is no longer, and the script still failed.

**Since 0.6.0,** which works otherwise here, the test is `the_old_disk_of_a_discarded_history_stops_nobody_whoever_has_restarted`.
