# A cache that had followed a restore cancelled every etcd watch from a future revision

Status: fixed.

**Found by** a model tester of the store's core, in a record of clients under faults.

**How it showed.** After a restore, a watch that started two revisions ahead was cancelled as compacted, for the rest of the cache's life.

**Cause.** A cache that had ever started over took every such watch for a resume from the lost history.

**Fix.** It does so only if the new history may lie below the lost one (`seems_replaced` in `crates/etcd/src/watch/create.rs`). On our store that needs a first revision that was set too low. In front of etcd it stays so, and the manual now says it: the lost history may have gone beyond all that the cache saw, and then its clients look just like a watch that is meant to wait.

**Test.** The end of `a_restore_ends_watches_at_every_level`, and `bugs/scripts/future_watch_cancelled_after_restore.py`.

**Cost.** None.
