# Members of an older release hid a damaged pod from an edge

Status: fixed.

**Found by** a model tester of declared kinds.

**How it showed** In front of members of 0.3.0, an edge listed a node without its damaged pod, or never heard that the key was deleted.

**Cause** 0.4.0 took more values for damaged than 0.3.0, under the same version of an owner's definition.

**Fix** The version is 3, so neither release cuts slices by owner for the other. The edge passes the read on.

**Test** `no_definition_is_shared_with_releases_that_take_other_values_for_damaged` in `crates/kube/src/owner.rs` fails with the version back at 2. Only the
script runs an old release.

**Cost** While members and edges run different releases, the full caches carry the reads by owner.

**Tried and failed** Nothing.

**Since 0.6.0,** [no process of a release before 0.5.0 may run beside the others](../one-protocol.md). So the tests that needed one are deleted, and `bugs/scripts/old_members_hide_damaged_pod.py` runs 0.5.0 in its place.

**Since 0.8.0** the script is deleted, because it needed a process of a release that [may no longer run beside this one](../carry-less.md).
