# Each stopped backup left a hidden file with the store's data

Status: fixed.

**Found by** a model tester who tried what users of other systems have reported.

**How it showed.** SIGTERM, as from a job's deadline, left `.tmpXXXXXX` beside the backups.

**Cause.** The command died of the signal, before its temporary file was removed.

**Fix.** It handles SIGINT and SIGTERM, removes the file and fails. A later tester saw that SIGHUP, as from a closed terminal, still left the file. That is handled too, unless `nohup` has it ignored. What SIGKILL leaves has the visible name `unfinished-backup-*`.

**Test.** `a_backup_that_is_stopped_leaves_no_file` in `crates/tidemark/tests/cluster/store/backups.rs`.

**Cost.** None.

**Tried and failed.** Nothing.
