# A large delete that is the last write stays in history

Status: open.

If a large delete is the last write, the store keeps the deleted values in memory until the next write, beyond `--history-age` and `--history-bytes`.

**Found by** a model tester of the store's core.

**How it showed.** With `--history-age 2s --history-bytes 16MiB`, 300 MiB that one request had deleted were still held after 30 s. One more write freed them in 3 s.

**Cause.** As in etcd, a watch may start at the compacted revision, so that revision's events are kept. Nothing can be compacted past the head.

**Fix.** None. The memory was live data a moment before, so the member does not grow, and any later write frees it.

**Test.** Only the script.

**Cost.** None.

**Tried and failed.** Two designs were weighed and not built. Trimming the head's events takes away the watch from the compacted revision, which the state machine's model test asserts. A write by the leader itself would show clients events that nobody made. An empty revision needs a new command and a new format, and breaks the rule that every later revision has an event.
