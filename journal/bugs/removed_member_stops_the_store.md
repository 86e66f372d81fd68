# A removed member that booted stopped a healthy store

Status: fixed.

The fix below has been replaced: [only the operator chooses between histories](../choosing-a-history.md).

**Found by** a model tester of this release's fixes. No release had it.

**How it showed.** One of five members was overruled, a second joined it, and both lost power. The operator kept the majority, emptied the founder, and removed the second. When that machine booted, all four members stopped, and each advised emptying its own directory.
The same happened if the founder was removed and the second ran 0.4.0.

**Cause.** [An earlier fix](restarted_founder_loses_to_expiring_lease.md) made a member stop for any report of the new history, even from a peer that serves nothing. Only the founder's removal was checked, and only if the report had the overrule's record, which 0.4.0 drops.

**Fix.** A peer that does not trust its disk stops a member only if it is in that member's list, and its report has the record (`crates/consensus/src/engine/rivals.rs`).

**Test.** `overrules::a_removed_member_that_had_joined_an_overrule_stops_nobody` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/removed_member_stops_the_store.py`. Its case `old` needs `$RELEASED`.

**Cost.** None known.

**Tried and failed.** Nothing else was tried.

**Since 0.8.0** the script takes 0.7.0 for the earlier release, because no older one [may run beside this one](../carry-less.md).
