# A large delete that was the last write stayed in history

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** With `--history-age 2s --history-bytes 16MiB`, 300 MiB that one request had deleted were still held after 30 s. One more write freed them in 3 s.

**Cause.** As in etcd, a watch may start at the compacted revision, so that revision's events are kept. Nothing can be compacted past the head.

**Fix.** If the last write's events exceed 16 MiB and a limit, the leader writes `tidemark_advance_key`, as caches do when they need a revision, and the usual limits then apply.

**Test.** `a_large_delete_leaves_history_although_no_write_follows` in `crates/tidemark/tests/cluster/store/limits.rs`.

**Cost.** A client that watches or lists all keys sees that key, also on a store with no caches. Up to 16 MiB can stay beyond a smaller `--history-bytes`.

**Tried and failed.** A command that freed the compacted revision's events too. It [cancelled watches from the current revision](trimmed_head_cancels_watch.md) and [missed a second large delete](second_large_delete_stays.md). An empty revision breaks the rule that every revision has an event.
