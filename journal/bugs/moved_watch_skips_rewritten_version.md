# With only the API, a watcher misses a version if the cache's watch moves inside a transaction

Status: fixed.

**Found by** a model tester of 0.7.0.

**How it showed.** A program changed two config maps in one transaction at etcd, and the second again at once. The cache's watch came back from a broken connection while
kube-apiserver was decoding the second. A watcher at the cache got neither that version nor 410. It showed in three runs, and passed when the watch came back later.

**Cause.** A watch that [opens inside a revision](watch_inside_revision_loses_its_rest.md) is never sent the rest of it. The cache compared a list at the end of the
revisions in question, and the next write had made that list equal.

**Fix.** A change at such a revision is passed on only when nothing else of that revision can be missing (`reflector/recount.rs`).

1. The revisions in question lie between two readings: the watch cache's revision just before the watch opens, on the same connection, and the first probe after it. So a
   backlog needs no check but for [its first revision](watch_cache_forgets_half_a_revision.md), and a kind that did not change just then needs none.
2. A second watch counts each one's changes. It opens only after its own watch cache has passed that revision, and counts until it shows a later one.
3. With one change the long watch goes on. With several, watchers get 410, as they may for any such transaction.
4. If there is no count within 4 s, or the watch cache does not pass the revision within 1 s, the change is passed on. Later ones wait until [a whole list](stalled_revision_skips_rewritten_version.md) at exactly that revision has equalled the cache's objects.

A first watch follows the same rule, so its extra dial is gone, and so is the second list of a move. That closed [two](one_reset_keeps_watch_moving.md) [other](repeated_resets_expire_watchers.md) bugs.

| Option | Verdict |
| --- | --- |
| Take the changes themselves from the second watch | Its process could have other defaults or another history, so it would need a list of its own |
| Drop the list at the start of a move too | Only that list shows a restore of etcd or other defaults. So [a compaction during a move](compaction_expires_moved_watch.md) still gives 410 |
| Count after every move, whatever the long watch brings | A quiet kind would wait up to 2.3 s for a bookmark each time |
| A consistent probe as the sign that a process has passed a revision | etcd answers it before Kubernetes 1.31, and later whenever the watch cache lags. A list at revision 0 always names the watch cache's revision |

**The script once showed the fault again,** on a machine whose load was near 150. No log was kept, so the cause is not proven.

- We guessed that there had been no count, and that the list then came from a watch cache inside that revision. That was wrong for the script's busy etcd: with a webhook that held kube-apiserver
  there for 12 s, the watcher got 410. It was right for [an idle etcd](stalled_revision_skips_rewritten_version.md), which is fixed.
- The likely cause is the script. It reset the cache's connections without waiting for its own watcher. When we made that watcher late, it was sometimes forwarded, and kube-apiserver's own watch
  can open inside the transaction. We did not see both happen in one try. The script now demands a watch from memory.

**Test.** `TestManagedClusterListsBesideItsWatch` ("a moved watch leaves out a change that is overwritten", with and without a second watch), which fails without the fix,
and `bugs/scripts/moved_watch_skips_rewritten_version.py`.
