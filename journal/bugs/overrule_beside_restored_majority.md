# Overrule beside restored majority

Status: open.

**Found by** a model tester of the operator's tools.

**How it showed.** `overrule` on a member with a disk from before a restore succeeds although the other members answer and have a leader. Both sides then confirm writes for good, neither pauses, and (by reading) `resolve` refuses to join histories of two restores. It takes an operator's documented step (a restore with one machine off, its return, and the overrule that `status` points to).

**Cause,** with the lines of e512f444. crates/consensus/src/engine/overrule.rs:251-257 (`check_report`) returns Ok for every report whose membership is not `is_related`, and a restore or import starts an unrelated history. The waiting member also says only "waiting for A, B ... if they are gone for good, see `tidemark overrule`" (crates/consensus/src/recovery.rs:144), although it hears both.

**The same mistake elsewhere.** After a restore on all three members (etcd's habit), each gives that same advice (seen), and nothing says that the others keep other histories.

**Fix.** None has been tried.

**Test.** `bugs/scripts/overrule_beside_restored_majority.py`, which is expected to fail.
