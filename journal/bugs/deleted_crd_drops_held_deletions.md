# With only the API, watchers never get the deletions of a deleted CRD's objects if one connection pauses for 3 s

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** An informer must end up with what the store has, as it does at kube-apiserver. A CRD with three objects was deleted while the cache's pooled
connection paused for 3 s, and that of its long watch worked. A watcher at kube-apiserver got three deletions. The cache's got none and then 410, and its next
list got 404. So the watch does fail explicitly, but no list can tell the informer that the objects are gone. It showed in 4 of 4 runs, on 1.34 and 1.37. It
passed without the pause, and on 0.6.0.

**Cause.** The deletions wait in `crates/gateway/src/kinds/reflector/definition.rs:129` for a reading of the CRD. By reading, kube-apiserver meanwhile ends the
watch, the feed counts twelve misses at once (`feed.rs:87`), and `mod.rs:263` ends the run and drops what is held.

**Fix.** Before a custom kind's run ends for lack of a watch, or because a survey has found its CRD gone, the cache waits until it has taken all that was held
back. Watchers then get their 2 s to read it.

**Cost.** The 410 of such a run comes 2 s later. If CRDs cannot be read, the wait lasts 30 s, and what is still held is then dropped.

**Test.** `TestManagedClusterListsBesideItsWatch` ("the last deletions outlast a late reading of their CRD"), which fails without the fix, and
`bugs/scripts/deleted_crd_drops_held_deletions.py`.
