# Copy of history lacks last write

Status: open.

**Found by** a model tester of the operator's tools.

**How it showed.** After a crash, `backup --history` lacks the history's last confirmed write, although the store was idle for 3 s and both paused members have it on disk. The command says nothing of that. (`resolve` shows UNAPPLIED 1, and `--help` says "not proven to be current".) It takes an operator's documented step.

**Cause,** with the lines of e512f444. crates/store/src/operator.rs:162 copies the applied state. The commit index is logged only with the next batch, and a paused member cannot recover, so the last entry stays unapplied for good. An overrule takes those entries along, and this copy does not.

**Fix.** None has been tried.

**Test.** `bugs/scripts/copy_of_history_lacks_last_write.py`, which is expected to fail.
