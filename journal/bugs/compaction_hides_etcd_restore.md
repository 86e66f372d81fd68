# With only the API, a cache misses a restore of etcd that is followed by new writes and a compaction

Status: fixed.

**Found by** reading, during the fix of [the same bug without a compaction](later_write_hides_etcd_restore.md).

**How it showed.** etcd was restored without a bump. Before the cache reached kube-apiserver again, writes passed the cache's revision, every object that differed
was written again, and etcd was compacted. kube-apiserver still resumed the watch. The cache kept its lost past, and its watcher got no 410. The latest state was
right.

**Cause.** Nothing can be listed where the new watch began, so `crates/gateway/src/kinds/reflector/lister.rs` publishes its changes and compares at the head.

**Fix.** If the revision at which a new watch began is compacted, the kind starts over. Nothing of that watch is published, and no earlier revision resumes.

**Cost.** It brings back [410 after a mere compaction](compaction_expires_moved_watch.md), since nothing in the API tells the two apart.

**Test.** `TestManagedClusterListsBesideItsWatch` ("nothing is taken from a new watch whose start is compacted"), which fails without the fix, and
`bugs/scripts/compaction_hides_etcd_restore.py`.
