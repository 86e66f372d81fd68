# With new members, a starting cache of 0.4.0 fails every node after two bad writes to a pod

Status: not fixed. It happens only during the upgrade to 0.5.0, so that release's changelog listed it.

Upgrade that cache, or rewrite or delete the key that its error names.

**Found by** a model tester of upgrades.

**How it showed.** A pod was overwritten with JSON that has no `spec`, and then with garbage. After a compaction, a cache of 0.4.0 started and answered every node's list with a 500.

**Cause.** The pod's last good version is then not the one that another kind would have, so the member keeps [both in one note](../agreeing-on-damage.md). 0.4.0 cannot decode that, and takes the good version for lost.

**Tried and failed.** I built nothing, because each note that 0.4.0 can read turns this error into a wrong answer. With the version that a member of 0.4.0 would keep, the pod's node gets a list without the pod. With the pod's version, a kind that [only resembles pods](kind_named_pods_loses_damaged_object.md) loses its object. A member cannot tell which collection an old cache takes the key for, and that cache does not ask again once it has a note.

**Since 0.6.0,** [no process of a release before 0.5.0 may run beside the others](../one-protocol.md). So the tests that needed one are deleted, and `bugs/scripts/old_cache_fails_nodes_after_two_damages.py` runs 0.5.0 in its place.

**Since 0.8.0** the script is deleted, because it needed a process of a release that [may no longer run beside this one](../carry-less.md).
