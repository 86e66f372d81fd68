# A quiet etcd watch is cancelled as compacted when its member restarts

Status: open.

**Found by** a model tester of 0.7.0.

**How it showed.** `etcdctl watch` followed keys that had not changed for longer than `--history-age`. After a clean restart of its member it was cancelled as compacted, and missed the next change. On etcd with its defaults it goes on.

**Cause.** The Go client resumes after its last event, and asks for no progress notifications. The store compacts by age, and etcd only when it is told to.

**Why it is still open.** A member could prove that the keys were quiet, as it does after a snapshot. But a watch from before an operator's compaction or a restore must be cancelled all the same, and the log has one command for that compaction and the store's own. Telling them apart takes a new command and a new field in snapshots.

**Test.** `bugs/scripts/restart_cancels_quiet_etcd_watch.py`, which is expected to fail.
