# A founder's old disk revived an overrule that had been given up

Status: fixed.

The fix below has been replaced: [only the operator chooses between histories](../choosing-a-history.md).

**Found by** a model tester of this release's fixes. 0.4.0 has it too.

**How it showed.** An overrule was given up: its founder was emptied, and rejoined. It later started from a copy that held the overrule. Members that had logged no write since set their data aside and joined it. The store then served without a write that all three had held.

**Cause.** [An earlier fix](old_disk_stops_the_store.md) asked whether the founder had rejoined only where a member would stop, and not where it would join.

**Fix.** A member that has seen the founder come back empty ignores it while it waits with that overrule (`is_founders_old_disk` in `crates/consensus/src/engine/rivals.rs`).

**Test.** `overrules::the_old_disk_of_a_founder_that_has_rejoined_replaces_no_idle_members_data` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/old_disk_revives_given_up_overrule.py`.

**Cost.** The fix trades one loss for another: [an overrule that still stands is no longer joined if its founder starts once without its disk](founder_started_once_without_its_disk.md). The others then serve without the writes that it confirmed. To go back to such a disk, stop the others first and overrule on it again; that is refused while they have a leader.
The fix does not cover [a member that has restarted since, and so has forgotten the emptying](restarted_members_join_old_disk.md), or [a founder that was overruled twice](old_disk_revives_repeated_overrule.md).

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `the_old_disk_of_an_emptied_founder_replaces_no_idle_members_data`.
