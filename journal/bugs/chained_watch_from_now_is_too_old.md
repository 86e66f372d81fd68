# Chained watch from now is too old

Status: fixed.

**Found by** a model tester of the etcd API.

**How it showed.** At the second cache a watch that names no revision is cancelled as compacted, every time, until the operator accepts the restore, so such a client can never watch. It takes a restore of etcd without the bump, a chain of two caches, and keys outside `--prefix`.

**Cause,** with the lines of e512f444. crates/etcd/src/watch/create.rs:159 turns "now" into `head + 1` for the relay, and the first cache takes that for a client's own revision (`may_be_of_replaced`).

**The same mistake elsewhere.** With the verdict "unexplained" the stream fails instead (by reading).

**Fix.** In front of etcd, a relayed watch whose start a cache has chosen is marked as that cache's own, along the whole chain.

**Test.** `TestAWatchFromNowPassesAChainOfCachesWhileRevisionsAreRefused`, and `bugs/scripts/chained_watch_from_now_is_too_old.py`.

**Cost.** None. 0.6.0 knows the mark too.
