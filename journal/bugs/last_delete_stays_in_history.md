# A large delete that was the last write stayed in history

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** With `--history-age 2s --history-bytes 16MiB`, 300 MiB that one request had deleted were still held after 30 s. One more write freed them in 3 s.

**Cause.** As in etcd, a watch may start at the compacted revision, so that revision's events are kept. Nothing can be compacted past the head.

**Fix.** A new command frees the compacted revision's events too. The leader proposes it only for the last write, 3 s after its compaction, if it alone exceeds `--history-bytes`, or is too old and exceeds 16 MiB. A watch from that revision is then too old, as it would be after one more write. A watch from the next one goes on.

**Test.** `a_large_delete_leaves_history_although_no_write_follows` in `crates/tidemark/tests/cluster/store/limits.rs`.

**Cost.** A command in file format 4. It is not used while a member runs 0.4.0.

**Tried and failed.** Changing the existing trim would take the watch from the compacted revision away from every client's compaction. A write by the leader itself would show clients events that nobody made. An empty revision breaks the rule that every revision has an event.
