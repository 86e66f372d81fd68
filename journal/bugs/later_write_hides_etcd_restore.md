# With only the API, a cache misses a restore of etcd if the objects that differed have been written again

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** The manual says that a running cache starts over after a restore without a bump, that a response equals the state at its revision, and that a
watch has every change or fails with 410. etcd was restored from a backup that lacked one update of a config map. Before the cache reached the new
kube-apiserver, that map was updated, another was created and deleted, writes passed the cache's revision, and the first map was updated again. The cache
never started over:

- An exact list at a confirmed revision of the new history had the lost value, and lacked the second map.
- A watch from that revision never got the second map's deletion.
- An open watcher got the lost update and the last one, none of the three changes between them, and no 410.

The latest state was right. It showed in 3 of 3 runs, on 1.34 and 1.37. It passed without the last update, and on a build from before 332b446c. Kinds whose
objects are all rewritten within seconds, such as leases, meet the condition by themselves.

**Cause.** `crates/gateway/src/kinds/reflector/lister.rs:119` compares at the cache's head. The watch no longer waits for the list, so it has by then brought
the new history's changes, which overwrite the difference. An equal list vouches for the whole window. The revision at which the doubt began
(`trusted_until` in `barrier.rs`) is never compared, even when etcd still has it.

**Fix.** Nothing that a new watch brings is published until a list has equalled the cache's objects at the revision where that watch began
(`reflector/seams.rs`). The watch is still read meanwhile. If etcd has compacted that revision, [another bug](compaction_hides_etcd_restore.md) remains.

**What failed.** Comparing there while watchers got the changes was written first. It would have left [a watcher that changes
caches](unchecked_event_hides_restore_from_watcher.md) exposed.

**Cost.** After a watch moves, its watchers wait for one list of the kind, and 1 s more in an idle etcd. They get 410 if comparisons keep failing for 30 s, or
if 12 are due.

**Test.** `TestManagedClusterListsBesideItsWatch` ("a change of another history neither hides it nor reaches watchers"), which fails without the fix, and
`bugs/scripts/later_write_hides_etcd_restore.py`.
