# The first founder's empty disk passed for giving up a second overrule

Status: fixed.

The fix below has been replaced: [only the operator chooses between histories](../choosing-a-history.md).

**Found by** a model tester of this release's fixes. No release had it.

**How it showed.** Two members of five were cut off. The first was overruled and lost its disk. The second was then overruled, confirmed a write, and restarted. If the first came back before it, the other three went on serving without that write.

**Cause.** [An earlier fix](old_disk_stops_the_store.md) asked only whether the founder of the overrule that ended the member's own history had come back empty.

**Fix.** It asks that of every overrule since (`must_stop_for_waiting` in `crates/consensus/src/engine/rivals.rs`).

**Test.** `overrules::the_empty_disk_of_the_first_founder_does_not_give_up_a_second_overrule` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/second_overrule_passes_for_given_up.py`.

**Cost.** [If the second founder was removed, the first one's old disk stops the store](removed_second_founder_stops_the_store.md).

**Tried and failed.** Nothing.
