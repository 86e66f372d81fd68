# A cache that starts just after the note was deleted erases an acceptance

Status: fixed.

**Found by** a model tester of [an earlier fix](stale_witness_raises_settled_alarm.md).

**How it showed.** A rollback to an older disk had been accepted, and one cache had a stale witness. A client deleted the caches' note, and another cache started before the first had read it again. The first cache's next restart then asked for `accept-restore` again. No answer was wrong.

**Cause.** The starting cache writes a note with no acceptances, and the running one adopts that (`mirror/src/restores/judge.rs`). The earlier fix holds only if a running cache writes the note first.

**Fix.** A cache that has seen etcd keep running writes its acceptance back over a lower one. And the stale witness of an overlapping restart is emptied once it has been judged.

**Test.** `a_starting_cache_erases_no_acceptance_after_the_note_was_deleted`, and `bugs/scripts/starting_cache_erases_acceptance.py`.
