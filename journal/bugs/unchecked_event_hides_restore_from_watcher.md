# With only the API, a watcher that changes caches during the comparison after a restore keeps a lost object

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** A watch has every change or fails with 410. After a restore without a bump, the manual excepts only a resume at a new cache, though it
advises restarting the clients. Two caches ran through a restore that lost a config map. The second started over. The first then gave its watcher an event of
the new history, and was killed before its comparison ended. The second resumed the watcher from that event, so the client got no 410 and kept the lost map.
It showed in 3 of 3 runs, on 1.34 and 1.37. It passed when the first cache was killed before it reached kube-apiserver, and on a build from before 332b446c.

**Cause.** `crates/gateway/src/kinds/reflector/feed.rs:154` publishes changes while the objects are in doubt. Their revisions are valid at every other cache,
and the later 410 reaches only those who are still connected. `has_moved_in_doubt` guards only this cache's next run. By reading, a bookmark does the same,
and so does a watch's ordinary timeout during a long comparison.

**Fix.** Nothing that a new watch brings is published until a list has equalled the cache's objects at the revision where that watch began
(`reflector/seams.rs`). The watch is still read meanwhile. If etcd has compacted that revision, [another bug](compaction_hides_etcd_restore.md) remains. A
comparison also no longer moves the head, which gave watchers bookmarks of an unchecked history.

**Cost.** After a watch moves, its watchers wait for one list of the kind, and 1 s more in an idle etcd. They get 410 if comparisons keep failing for 30 s, or
if 12 are due.

**Test.** `TestManagedClusterListsBesideItsWatch` ("a change of another history neither hides it nor reaches watchers"), which fails without the fix, and
`bugs/scripts/unchecked_event_hides_restore_from_watcher.py`.
