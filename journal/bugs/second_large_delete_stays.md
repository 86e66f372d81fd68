# A second large delete in a row stayed in history

Status: fixed.

**Found by** a model tester who attacked the first fix of [the last delete](last_delete_stays_in_history.md), which had caused it. No release had it.

**How it showed.** After one large delete had been freed, a second one of 100 MiB was still held 15 s later.

**Cause.** It left the floor at the head, and the next revision was then never compacted.

**Fix.** That fix was replaced by an ordinary write and compaction.

**Test.** `a_large_delete_leaves_history_although_no_write_follows` in `crates/tidemark/tests/cluster/store/limits.rs`.

**Cost.** See the entry of the last delete.

**Tried and failed.** Nothing.
