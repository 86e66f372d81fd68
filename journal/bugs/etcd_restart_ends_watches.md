# SIGTERM to an etcd member with TLS ended passed-on watches for good

Status: fixed.

**Found by** a model tester of the etcd API.

**How it showed.** In a rolling restart of etcd, `etcdctl watch` and `etcdctl lock` at a cache exited with `Unknown`.

**Cause.** Such an etcd ends its streams with no trailers. tonic reports that as a status with no source, which the cache took for the server's own word.

**Fix.** A passed-on watch or Observe that ends as `Unknown`, `Internal` or `Cancelled` ends as `Unavailable`, on which clients resume.

**Test.** `etcd_api::passed_on::a_passed_on_watch_that_ends_with_no_status_can_be_resumed` failed without the fix. The script is `bugs/scripts/etcd_restart_ends_watches.py`.

That script first had two more clients straight at etcd, and gave no verdict if one of them ended. etcdctl gives a watch up if it resumes on a member that knows no leader at that moment, which is likely on a busy machine. They could only excuse a fault, and are gone. The script now also checks that the watches get events and the waiter its lock afterwards. It fails on 0.4.0.

**Cost.** None.

**Tried and failed.** Nothing.
