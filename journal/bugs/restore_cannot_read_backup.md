# The manual's restore could not read the manual's backup

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** The operator ran `tidemark backup`, and later the restore as the user `tidemark`, both as the manual gives them. The restore failed with "Permission denied".

**Cause.** Only a backup's owner can read it, and no step handed it over. The steps for an import had the same gap, with kubeadm's key for etcd.

**Fix.** Both now give the store's user a private copy first.

**Test.** `bugs/scripts/restore_cannot_read_backup.py`, which CI runs, failed before the step was added. It looks for such a step in the manual, and then hands the file over itself. The import's step has no test.

**Cost.** Room for one more copy of the backup.

**Tried and failed.** Nothing.
