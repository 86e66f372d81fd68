# An old witness raised an alarm that the operator had settled

Status: fixed.

**Found by** a model tester, before the release of [the witness](../witness.md).

**How it showed.** A cache had once restarted while its predecessor still ran. Later a rollback of etcd was accepted, and somebody deleted all keys, the caches' note among them. The next plain restart made every cache refuse revisions until another `accept-restore`.

**Cause.** The second file of an overlapping restart is never removed, and is judged at every start. Deleting the note also forgets the acceptance that had settled it.

**Fix.** A cache keeps the acceptances while the note is absent, and writes them into the next one. That takes a cache which runs through the deletion.

**Rejected.** Emptying the other files once they have been judged. One may belong to a stopped cache in another network namespace.

**Test.** `an_acceptance_outlasts_the_deletion_of_the_note`, and `bugs/scripts/stale_witness_raises_settled_alarm.py`.
