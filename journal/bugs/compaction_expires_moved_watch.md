# With only the API, a compaction during a short loss of connections gives watchers 410, where kube-apiserver resumes them

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** The manual says that informers resume when a cache's watch moves. A cache's connections were down for some seconds, a config map was written,
and etcd was compacted at that revision. kube-apiserver still resumed the watcher's revision, and the cache gave it 410. It showed in 3 of 3 runs, on 1.34 and
1.37. It passed without the compaction, and on 0.6.0.

**Cause.** The comparison lists exactly at the position, which etcd has compacted. `crates/gateway/src/kinds/reflector/feed.rs:146` counts that as a process
that cannot resume, and twelve of them end the run.

**Fix.** The long watch no longer waits for any list. Lists have a connection of their own. After a 410 the changes are published, and the comparison is made again
at a newer position. See [the rule for connections](../api-only.md#each-connection-stands-alone).

**Cost.** One more connection for each kind in use, with one empty watch every 10 s.

**Test.** `TestManagedClusterListsBesideItsWatch` ("a compacted list expires no watcher"), which fails without the fix, and
`bugs/scripts/compaction_expires_moved_watch.py`.
