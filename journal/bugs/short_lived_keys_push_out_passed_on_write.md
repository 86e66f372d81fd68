# Keys that come and go push a write out of the witness

Status: fixed.

**Found by** a model tester of [the new rule for acceptances](../acceptances.md), before its release.

**How it showed.** A client wrote a key outside the prefix, and then put and deleted four others. After a rollback, a compare with the first key's lost revision replaced a confirmed write.

**Cause.** The witness kept four such versions. All were deletions, which the other history matched by never having had those keys.

**Fix.** It keeps four puts, and one deletion beside them.

**Test.** `deletions_push_out_no_put_that_was_passed_on`, and `bugs/scripts/short_lived_keys_push_out_passed_on_write.py`.
