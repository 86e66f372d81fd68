# A founder's old disk stops the store if a second founder was removed

Status: fixed.

**Found by** a model tester of this release's fixes. It is a regression: commit bfbc6d79, [the fix for a second overrule](second_overrule_passes_for_given_up.md), brought it. 0.4.0 fails the script in another way.

**How it showed.** Members 1 and 2 of five were cut off, and overruled in turn. The operator kept the majority: 1 was emptied and rejoined, and 2 was removed. 1 later started from a copy from before the emptying. All three healthy members stopped, although [the manual](../../docs/operations-store.md#overrule) says that they go on. No data was lost.

**Cause.** `must_stop_for_waiting` in `crates/consensus/src/engine/rivals.rs` asks of each later overrule only whether its founder has rejoined, which a removed one never does. Only of the first is it asked whether its founder was removed (`disowns`). So two runs look alike to it: a second founder that was removed, and one that is only away and holds confirmed writes.

**Fix.** [Only the operator chooses between histories](../choosing-a-history.md). The members pause for the copy, and one command ends that for good. Who made the overrule no longer matters.

**Test.** `the_old_disk_of_a_discarded_history_stops_nobody_whoever_has_restarted` in `crates/consensus/tests/cluster/resolving.rs`, and `bugs/scripts/removed_second_founder_stops_the_store.py`. It passes with `CONTROL=1`, which empties 2 instead of removing it.

**Tried and failed.** No fix was built, since it was found after the release's code was frozen. The tester's reading suggests asking `disowns` of the later overrules too.
