# A key that is put and deleted in one revision makes a power cut look like a rollback

Status: fixed.

**Found by** a model tester of [the witness](../witness.md), before its release.

**How it showed.** Nested transactions put a key and deleted it. After a power cut that lost nothing, the cache refused every watch until `accept-restore`.

**Cause.** The witness kept the put, and a read at that revision shows only the deletion.

**Fix.** It keeps no event that a later one of the same revision overwrites.

**Test.** `deletions_push_no_put_out_and_no_overwritten_event_is_kept`, and `bugs/scripts/put_and_delete_raises_false_alarm.py`.
