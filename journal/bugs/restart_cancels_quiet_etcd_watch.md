# A quiet etcd watch is cancelled as compacted when its member restarts

Status: open.

**Found by** a model tester of 0.7.0.

**How it showed.** `etcdctl watch` followed keys that had not changed for longer than `--history-age`. After a clean restart of its member it was cancelled as compacted, and missed the next change. On etcd with its defaults it goes on.

**Cause.** The Go client resumes after its last event, and asks for no progress notifications. The store compacts by age, and etcd only when it is told to.

**Test.** `bugs/scripts/restart_cancels_quiet_etcd_watch.py`, which is expected to fail.
