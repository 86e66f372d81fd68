# After a restore is undone, an old acceptance lets a watch resume across histories

Status: fixed.

**Found by** a model tester of 0.8.0.

**How it showed.** A client listed from a backup that had been restored without the bump. The original directory came back with an earlier acceptance, and the client resumed there with no error.

**Cause.** The same as in [the first such bug](old_acceptance_hides_second_rollback.md).

**Fix.** The same as in [the first such bug](old_acceptance_hides_second_rollback.md).

**Test.** `an_acceptance_on_a_disk_that_is_put_back_ends_no_later_alarm`, and `bugs/scripts/old_acceptance_covers_undone_restore.py`.
