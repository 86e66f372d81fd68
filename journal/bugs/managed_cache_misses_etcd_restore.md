# Managed cache misses etcd restore

Status: fixed.

**Found by** a model tester of the faults that the journal had recorded.

**How it showed.** With only the API, consistent lists go on showing a lost object and lacking a new one (still after 30 s), where kube-apiserver's are right. It takes a restore of etcd without a bump, while the cache is paused or cut off.

**Cause,** with the lines of e512f444. crates/gateway/src/kinds/reflector/barrier.rs notices only a probe below the position; the restarted kube-apiserver resumes the long watch from the reused revision.

**Fix.** Whenever the long watch moves, the kind is listed exactly at the position. Consistent reads wait until that list has been found equal to the cache's state. If it differs, watchers get 410, and nobody resumes from before the next run. See [the rule for connections](../api-only.md#each-connection-stands-alone).

**Cost.** Each move of a watch takes one list of its kind. The pages of a list now come one after the other.

**Test.** `TestManagedClusterTrustsNoConnectionForAnother` ("the next process has other history"), which fails on 0.6.0, and `bugs/scripts/managed_cache_misses_etcd_restore.py`.
