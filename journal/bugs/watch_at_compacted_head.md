# In front of an idle etcd, a watch from the current revision was cancelled

Status: fixed.

**Found by** a model tester of caches in front of etcd.

**How it showed.** `etcdctl elect --listen` said "observer lost" on a cache that had started while etcd was compacted at its head, and on one that had followed a restore.

**Cause.** etcd sends no previous versions for the revision of its compaction, so the window could not take that revision in. After a restore the cache refused all before its first revision, that revision's own events included.

**Fix.** A watch that starts at such a floor is passed on to etcd. After a restore the first revision's events are served, if it lies above all that the cache has seen of the old history.

**Test.** `crates/tidemark/tests/cluster/needless_relists.rs`: `in_front_of_etcd_the_current_revision_can_be_watched_although_it_is_compacted`, and `a_history_that_lies_above_the_replaced_one_is_served_from_further_back` in `crates/mirror/src/phase.rs`.

**Cost.** Each such watch holds a stream on etcd for as long as it lasts. After a restore without `--bump-revision`, which the promises exclude, the watch is cancelled until the next write. That is the right answer there: the replaced history had that revision too, so the client may be resuming from it.

**Tried and failed.** Nothing.
