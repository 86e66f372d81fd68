# With only the API, a watcher missed a version if kube-apiserver stalled inside the last transaction of an idle etcd

Status: fixed.

**Found by** reading, while we looked for what had brought [an earlier bug](moved_watch_skips_rewritten_version.md) back.

**How it showed.** A program changed two widgets in one transaction at etcd, and kube-apiserver's conversion webhook stalled at the second. The cache's watch moved, before or after it had brought
the first, or a first watch opened. Five seconds later the second widget changed again, and the webhook went on. A watcher got that later version, with neither the transaction's nor a 410 before it.

**Cause.** The new watch is never sent the rest of the transaction, so later changes waited for a list at that revision. But in an idle etcd the lister gave up waiting after 1 s, and took a list
from the stalled watch cache. That was as incomplete as the cache, and so it released them. A second list followed once etcd moved, but it raced with those changes, and any further move cancelled it.

**Fix.** One rule, for a first watch and a moved one alike: **nothing after a revision is published until a list that surely has all of that revision has been taken there** (`reflector/lister.rs`).

- A list that may be incomplete lets reads pass, but only while the position stays at its revision (`Barrier::clear_for_now`). A list at kube-apiserver would be no better.
- The watch's later changes stay held back. That delays nothing while etcd is idle. Once it moves, the same revision is listed again, and that list is whole.
- No timeout decides what a watcher gets. The timeouts of the count only choose between a count and a list.

The separate second list is gone, and so is the special case of the first watch.

| Option | Verdict |
| --- | --- |
| 410 whenever there is no count | Every move on an idle etcd that met a change would expire all watchers. It also misses a watch that is lost after the first change, since the next one has nothing to count |
| Ask kube-apiserver for etcd's own answer | By reading 1.37, only a read of one name skips the watch cache, and the missing name is unknown |
| Hold back only a moved watch's changes | A first list would need the old second list, with its race |

**Cost.** If a kind's own change is etcd's last for a second when it is first listed, its next changes wait for one more list, as they do after a move. If its CRD is deleted just then, watchers may get no deletions.

**Test.** `bugs/scripts/stalled_revision_skips_rewritten_version.py`, in CI. Without the fix all three cases show the fault, though each depends on the race above.
`a_list_that_may_lack_a_part_of_its_revision_vouches_for_no_later_one` tests the barrier's part.
