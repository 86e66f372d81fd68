# SIGTERM to an etcd member with TLS ended passed-on watches for good

Status: fixed.

**Found by** a model tester of the etcd API.

**How it showed.** In a rolling restart of etcd, `etcdctl watch` and `etcdctl lock` at a cache exited with `Unknown`.

**Cause.** Such an etcd ends its streams with no trailers. tonic reports that as a status with no source, which the cache took for the server's own word.

**Fix.** A passed-on watch or Observe that ends as `Unknown`, `Internal` or `Cancelled` ends as `Unavailable`, on which clients resume.

**Test.** `etcd_api::passed_on::a_passed_on_watch_that_ends_with_no_status_can_be_resumed` failed without the fix. The script is `bugs/scripts/etcd_restart_ends_watches.py`.

Since the fix that script has given no verdict in five runs, because its own comparison, a watch straight at etcd, ended first. Without its two clients at etcd it passed twice, and failed on 0.4.0.

**Cost.** None.

**Tried and failed.** Nothing.
