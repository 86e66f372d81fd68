# With only the API, a cache whose watch opens inside a transaction loses the rest of it for good

Status: fixed.

**Found by** a model tester of the core.

**How it showed.** A program changed two config maps in one transaction at etcd, while the cache's connection to kube-apiserver was coming back from a reset. The cache got the first change and never the second.
13 s and many writes later, its consistent lists still had the old object at a current revision, and a watcher had been sent neither that change nor a 410. A list at kube-apiserver was right.
It showed at the first try in 10 runs of 13, on 1.34 and 1.37. In the other runs a comparison caught it, or the moment was missed. The script makes the second object large, which widens that moment to 0.4 s.
[The manual](../../docs/managed-kubernetes.md#what-rests-on-kube-apiserver) listed such transactions, but said that watches then end with 410, and that a list is wrong only if kube-apiserver stalls for a second in an idle etcd. 0.6.0 has it too.

**Cause.** kube-apiserver takes in a revision's events one at a time. A watch that opens between them is sent those that it has so far, and afterwards only later revisions. A direct watch shows that on 1.34 and 1.37,
and under load it also hit a forwarded watch, with three small pods in a transaction. If the cache's long watch gets exactly one event, it sees no revision of several. `Mark::after`
(`crates/gateway/src/kinds/reflector/mark.rs`) takes the revision for whole at the next one. The list after a move is compared at the seam, which lies before it (`open_seam` in `reflector/feed.rs`).
So the object stays wrong until its next write or the next comparison. By reading, a kind's first watch and a replay have the same gap. A comparison at a revision after the watch opened would show it.

**Fix.** [A second watch](moved_watch_skips_rewritten_version.md) has since replaced the first two of these rules, and their cost. A watch can only have opened inside a revision that the store had reached by a probe sent afterwards. So the changes up to that probe are not taken on the watch's word.

- **A first watch** is opened before the run's start is chosen. The run begins at that probe's revision, so the first list has all that the watch may lack. If the probe fails, the next rule applies.
- **A moved watch** that brings such a change holds reads until a list at or after it has equalled the cache's objects (`Barrier::distrust`). What it brings from beyond the probe waits behind a second seam,
  so that later writes do not hide the difference. If the list differs, watchers get 410, as for any revision of several changes.
- **A replay** ends at the run's start, and its connection's probe shows that the process has reached that. It now also waits until the process has passed it, or the run is 1 s old, as the first list does.
  This part rests on reading, and has no test of its own.

**What was rejected.** A second watch as a witness needs a bookmark to end, and 1.37 sends none at the revision of a watch's last change. After a move, a dial of its own for the probe would keep a watch at one of two processes
behind a round-robin balancer, so the comparison's probe is used. A first watch's probe went over the shared HTTP/2 connection at first, and failed the test of how many kinds probe on one connection.

It left [two](moved_watch_skips_rewritten_version.md) [gaps](short_watch_passes_part_of_revision.md), which are closed now.

**Cost.** A move during which the kind changed costs a second list. Consistent reads and later changes wait for it: 1 s and the list, and 1 s more in an idle etcd. Such a move takes two of the 12 seams.
A run's start costs one more dial and probe. In a rolling restart with 40,000 objects, the slowest read went from 1.0 to 3.8 s. Two lesser bugs came with it: [one with a small window](one_reset_keeps_watch_moving.md), and [one with frequent resets](repeated_resets_expire_watchers.md).

**Test.** `TestManagedClusterListsBesideItsWatch` ("a first watch opens inside a revision" and "a watch moves inside a revision"), which fail without the fix,
and `bugs/scripts/watch_inside_revision_loses_its_rest.py`.
