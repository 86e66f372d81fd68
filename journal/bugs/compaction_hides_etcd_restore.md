# With only the API, a cache misses a restore of etcd that is followed by new writes and a compaction

Status: open.

**Found by** reading, during the fix of [the same bug without a compaction](later_write_hides_etcd_restore.md).

**How it showed.** etcd was restored without a bump. Before the cache reached kube-apiserver again, writes passed the cache's revision, every object that differed
was written again, and etcd was compacted. kube-apiserver still resumed the watch. The cache kept its lost past, and its watcher got no 410. The latest state was
right.

**Cause.** Nothing can be listed where the new watch began, so `crates/gateway/src/kinds/reflector/lister.rs` publishes its changes and compares at the head.

**Fix.** None. Starting over there would close it, but would bring back [410 after a mere compaction](compaction_expires_moved_watch.md). We found nothing in the API
that tells the two apart.

**Test.** `bugs/scripts/compaction_hides_etcd_restore.py`, which is expected to fail.
