# New members made a starting cache of 0.4.0 fail every node

Status: fixed.

**Found by** a model tester of this release's fixes.

**How it showed** With the members upgraded first, one pod with a misshapen `spec` failed all nodes' lists at a cache of 0.4.0 that started.

**Cause** The fix for [overwritten pods](overwritten_pod_looks_deleted.md) wrote a note with two versions for it, which 0.4.0 cannot decode.

**Fix** Where the version just before is good under both readings, the note is that version alone.

**Test** `the_note_beside_a_pods_first_damage_is_the_plain_version_that_older_caches_read` in `crates/kube/tests/protocol/damage.rs`.

**Cost** A pod that is overwritten twice in a row with such values still gets the new form, which is [a fault of that upgrade](old_cache_fails_nodes_after_two_damages.md).

**Tried and failed** Nothing.

**Since 0.6.0,** [no process of a release before 0.5.0 may run beside the others](../one-protocol.md). So the tests that needed one are deleted, and `bugs/scripts/old_cache_fails_all_nodes.py` runs 0.5.0 in its place.

**Since 0.8.0** the script is deleted, because it needed a process of a release that [may no longer run beside this one](../carry-less.md).
