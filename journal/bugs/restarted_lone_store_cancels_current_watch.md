# Once a lone store has restarted, its caches cancel watches from the present, and `etcdctl lock` fails

Status: fixed.

**Found by** a model tester of the store's latest fixes.

**How it showed.** The manual said that a restarted lone store cancels a watch from a future revision. A lone store was stopped with SIGTERM and started on its own directory. Through a cache, a client
then put a key and watched it from the next revision. 29 or 30 of 30 such watches outside the cache's prefix were cancelled as compacted, and 3 to 5 of 30 within it. Of four `etcdctl lock` commands, two or
three exited with "required revision has been compacted". It showed in 3 runs of 3, and neither without the restart nor before
[the fix for watches from unissued revisions](watch_from_unissued_revision_skips_changes.md). It takes plain use.

**Cause.** `crates/etcd/src/watch/create.rs:85` compares the start with the cache's own revision, which is not proven. `needs_barrier` (line 60) asks for a barrier only if `seems_replaced` holds, and that does
not know the new rule. A cache is always a little behind, and gets no event for a write outside its prefix.

**Fix.** The rule is removed, so a watch from a future revision waits again, as at etcd.

**Test.** `a_restarted_lone_store_and_its_cache_let_a_watch_wait_for_its_revision` and `bugs/scripts/restarted_lone_store_cancels_current_watch.py`.

**Cost.** The bug that the rule had fixed is open again.
