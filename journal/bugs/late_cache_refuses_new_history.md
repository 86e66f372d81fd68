# A cache that followed a restore late refused revisions of the new history

Status: fixed.

**Found by** a model tester who checked a record of clients' requests against the promises.

**How it showed.** A client listed on the cache that had followed first, and its watch got 410 on one that followed two writes later.

**Cause.** In a new history a cache served nothing from before its own first revision. That caution is for etcd, which can keep its identity and its revisions.

**Fix.** If the store names its histories, the identity has changed, and the new history lies above all that the cache saw of the old one, the cache refuses only what it saw. The store has compacted the rest of the old history's revisions itself.

**Test.** `crates/tidemark/tests/cluster/needless_relists.rs`: `a_cache_that_follows_a_new_history_late_resumes_all_of_it`.

**Cost.** Against a `--revision` that is too low, such a cache protects only the revisions that it saw. In front of etcd it refuses as before.

**Tried and failed.** Nothing.
