# With only the API, a compaction during a short loss of connections gives watchers 410, where kube-apiserver resumes them

Status: open.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** The manual says that informers resume when a cache's watch moves. A cache's connections were down for some seconds, a config map was written,
and etcd was compacted at that revision. kube-apiserver still resumed the watcher's revision, and the cache gave it 410. It showed in 3 of 3 runs, on 1.34 and
1.37. It passed without the compaction, and on 0.6.0.

**Cause.** The comparison lists exactly at the position, which etcd has compacted. `crates/gateway/src/kinds/reflector/feed.rs:146` counts that as a process
that cannot resume, and twelve of them end the run.

**Fix.** Taken back. After a 410 the changes were published, and the comparison was made at a newer position. That
[hid a restore of etcd](compaction_hides_etcd_restore.md), and a wrong answer is worse than a relist. A compaction still expires nobody while the watch stays.

**Why no fix is safe.** A cache holds an object at revision *r* and loses its watch. In one run the object is then updated, and etcd is compacted. In another, etcd is
restored with another version of that object, passes *r*, and gets the same update and compaction. In both, a watch from *r* shows that update and not what it
replaced, a list at *r* gets 410, and all later lists are equal. The second run needs 410, so the first gets it too.

**Not built.** If each object's first change after *r* is its creation, as in the script, a later list does show the state at *r*. One update or deletion defeats that.

**Test.** `bugs/scripts/compaction_expires_moved_watch.py`, which is expected to fail. `TestManagedClusterListsBesideItsWatch` ("a compacted list expires no watcher
while the watch stays") has the part that holds.

On 1.29 it takes less. A model tester saw one dropped connection, after an earlier compaction, give 410 to the watchers of quiet kinds in 2 of 2 runs. 1.34 passed that.
