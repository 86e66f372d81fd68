# Managed cache misses etcd restore

Status: open.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** With only the API, consistent lists go on showing a lost object and lacking a new one (still after 30 s), where kube-apiserver's are right. It takes a restore of etcd without a bump, while the cache is paused or cut off.

**Cause,** with the lines of e512f444. crates/gateway/src/kinds/reflector/barrier.rs notices only a probe below the position; the restarted kube-apiserver resumes the long watch from the reused revision.

**Fix.** None has been tried.

**Test.** `bugs/scripts/managed_cache_misses_etcd_restore.py`, which is expected to fail.
