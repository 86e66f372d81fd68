# Rotating the audit log locked its collector out

Status: fixed.

**Found by** a model tester of the new command or setting. It was in no release.

**How it showed.** An operator had made the log 0640, for a collector's group. After the first rotation it was 0600.

**Cause.** The next write created the new file with the mode of a first one.

**Fix.** The new file gets the old one's owner, group and mode, as at kube-apiserver.

**Test.** `a_full_log_is_moved_aside_and_only_its_own_surplus_and_expired_backups_are_deleted`, and `bugs/scripts/rotation_locks_out_log_reader.py`.
