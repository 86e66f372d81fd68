# An old witness raises an alarm that the operator has settled

Status: open.

**Found by** a model tester, before the release of [the witness](../witness.md).

**How it showed.** A cache had once restarted while its predecessor still ran. Later a rollback of etcd was accepted, and somebody deleted all keys, the caches' note among them. The next plain restart made every cache refuse revisions until another `accept-restore`.

**Cause.** The second file of an overlapping restart is never removed, and is judged at every start. Deleting the note also forgets the acceptance that had settled it.

**Ways, not tried.** Empty the other files once they have been judged, or keep the acceptances while the note is absent.

**Test.** `bugs/scripts/stale_witness_raises_settled_alarm.py`, which is expected to fail.
