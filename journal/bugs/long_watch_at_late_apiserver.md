# Long watch at late apiserver

Status: open.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** Long after every kube-apiserver has caught up, new consistent lists at the cache lack a field whose write was confirmed, until that object's next write. It takes an ordinary fault (one kube-apiserver hears of a CRD's change a few seconds late), while objects are written.

**Cause,** with the lines of e512f444. gateway/src/kinds/reflector/mod.rs:151 checks the schema through `release`, which is any process of that release (a pooled connection), while the long watch of line 148 is on another connection. The late process prunes the new field from its events. When it catches up and ends the watch, feed.rs:98-103 reopens at the position and lists nothing. (With etcd, that end leads to a new list.)

**The same mistake elsewhere.** `reopen` and `replay` (upstream.rs:84) check no schema at all.

**Fix.** None has been tried.

**Test.** `bugs/scripts/long_watch_at_late_apiserver.py`, which is expected to fail.
