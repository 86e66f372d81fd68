# After a restore that undoes a move, running caches list no objects

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** The operator prepared `/blue/` with `collections apply`, took a backup, copied the keys, and ran `collections move`. That backup was then restored while the caches of `/blue/` kept running, as [the steps](../../docs/operations-store.md#restore) allow. The pod lay only under `/registry/` again. The cache and an edge stayed ready and listed no pods, so clients would take every object for deleted. [The manual](../../docs/collections.md#a-second-prefix) says that a cache returns 429 while its prefix has no objects and another has, and both did so if they were restarted. It showed in 4 of 4 runs. With a backup from before the `apply`, they refused as a second prefix. 0.6.0 has it too.

**Cause.** When a cache starts over, `PrefixCheck::new` (`crates/mirror/src/upstream/intake/prefix.rs:42`) forgets that the prefix was empty, but not that it was right. So an object of the lost history ends the checks in the new one too.

**Fix.** A cache that takes on another history checks its prefix again, as a starting cache does. A read that has waited for that history waits for the check too (`crates/mirror/src/views.rs`).

**Test.** `a_prefix_is_checked_again_in_a_restored_history` in `crates/tidemark/tests/cluster/wrong_prefix.rs`, and `bugs/scripts/restore_before_move_lists_nothing.py`.

**Cost.** One search of the store for each new history. A cache whose prefix has no objects there, while another has, refuses as it would after a restart.

**What failed.** At first every new era counted, [even one that an outage of etcd had begun](outage_stops_emptied_prefix.md).
