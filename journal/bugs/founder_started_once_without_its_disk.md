# An overrule is not joined after its founder has started once without its disk

Status: fixed.

**Found by** a model tester of this release's fixes. It is a regression: commit 0ec231c8, [the fix for a founder's old disk](old_disk_revives_given_up_overrule.md), brought it. 0.4.0 passes the script.

**How it showed.** Members 2 and 3 were down. 1 was overruled and confirmed a write. All three started, 1 once without its volume and then with it. Nobody had written since. 2 and 3 went on serving the ended history without that write, and 1 waited with the only copy. Nothing was deleted, and `tidemark status` reported the two histories. A second overrule was refused while the others had a leader.

**Cause.** `is_founders_old_disk` in `crates/consensus/src/engine/rivals.rs` takes an empty start for giving up the overrule. Two runs look alike to the other members: the founder comes back empty, and later with the overrule. In one, it was emptied on purpose and an old copy came back, so joining it loses writes. In this one, its volume was missing by accident, so ignoring it loses writes.

**Fix.** [Only the operator chooses between histories](../choosing-a-history.md). An empty start no longer means anything. Once the disk is back the others pause with their data, and `tidemark resolve` keeps either side. [The time before that](founders_disk_is_missing.md) cannot be mended.

**Test.** `the_writes_of_a_founder_that_started_once_without_its_disk_can_be_kept` in `crates/consensus/tests/cluster/resolving.rs`, and `bugs/scripts/founder_started_once_without_its_disk.py`. With `CONTROL=1` the founder stays down until it has its volume, and the others join.

**Tried and failed.** No fix was built, since it was found after the release's code was frozen. The tester's idea was to keep the commit, name this cost, and say "stop the others first", as [the manual](../../docs/operations-store.md#overrule) now does. Restarting only member 2 is no way out: it joined, and then nobody served in the 5 s that the tester watched.
