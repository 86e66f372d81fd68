# Copy of history lacks last write

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** After a crash, `backup --history` lacks the history's last confirmed write, although the store was idle for 3 s and both paused members have it on disk. The command says nothing of that. (`resolve` shows UNAPPLIED 1, and `--help` says "not proven to be current".) It takes an operator's documented step.

**Cause.** The copy was of the applied state. After a crash the last confirmed writes are only in the log, and only a leader would have them applied.

**Fix.** The command picks the member with the most recent log. If that member does not serve, it applies the rest of its log to the copy, as an overrule would. A member of an earlier release cannot, so the command refuses it.

**Test.** `store::resolving::the_copy_of_a_history_that_has_crashed_holds_its_last_write`. The script is `bugs/scripts/copy_of_history_lacks_last_write.py`.

**Cost.** Such a copy holds the state a second time in memory, and may include writes that were never confirmed.

**Tried and failed.** Nothing.
