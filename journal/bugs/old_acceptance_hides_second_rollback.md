# An old acceptance ends the alarm about a later rollback

Status: fixed.

**Found by** a model tester of 0.8.0.

**How it showed.** An older backup was restored without the bump, and the cache refused revisions. The original directory was put back, with an earlier acceptance on it. The cache stopped refusing, and a compare with a lost revision replaced a confirmed write.

**Cause.** The cache's count of acceptances went down with the backup, so the old one looked new.

**Fix.** An acceptance ends only what it is [shown to follow](../acceptances.md#later-without-a-clock).

**Cost.** If all of etcd restarts between an acceptance and a cache's return, that cache may need a second one. The note is about 300 bytes longer.

**Test.** `an_acceptance_on_a_disk_that_is_put_back_ends_no_later_alarm`, and `bugs/scripts/old_acceptance_hides_second_rollback.py`.
