# Overrule beside restored majority

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** `overrule` on a member with a disk from before a restore succeeds although the other members answer and have a leader. Both sides then confirm writes for good, neither pauses, and (by reading) `resolve` refuses to join histories of two restores. It takes an operator's documented step (a restore with one machine off, its return, and the overrule that `status` points to).

**Cause.** An overrule ignored every answer from an unrelated history, and a restore begins one.

**Fix.** It is refused while a process with a member's name answers with the data of an unrelated history. A member that waits for such a one says so, and no longer suggests an overrule.

**Test.** `missing_data::a_disk_from_before_a_restore_is_not_overruled_beside_the_restored_members`. The script is `bugs/scripts/overrule_beside_restored_majority.py`.

**Cost.** A stray with a member's name must be stopped before an overrule.

**Tried and failed.** Nothing.
