# Reopened watch at late apiserver

Status: open.

**Found by** a model tester of the connectors to Kubernetes.

**How it showed.** With only the API, the long watch is opened again at the late kube-apiserver, which prunes the new field. 20 s after all have caught up, consistent lists still lack a field whose write was confirmed. It takes two ordinary faults (one kube-apiserver hears of a CRD's change late, and another crashes meanwhile).

**Cause,** with the lines of e512f444. crates/gateway/src/kinds/reflector/feed.rs:80-104 (`reopen`) checks the release and the CRD's revision, but not the schema at that process. A fix of long_watch_at_late_apiserver in `try_to_begin` alone would not cover it.

**Fix.** None has been tried.

**Test.** `bugs/scripts/reopened_watch_at_late_apiserver.py`, which is expected to fail.
