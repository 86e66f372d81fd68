# Freeing the last write cancelled watches from the current revision

Status: fixed.

**Found by** a model tester who attacked the first fix of [the last delete](last_delete_stays_in_history.md), which had caused it. No release had it.

**How it showed.** After a delete of 20 MiB and an idle spell, a watch from the current revision was cancelled, with a `compact_revision` that could not be read.

**Cause.** It freed the events of the head, at which a watch may always start.

**Fix.** That fix was replaced by an ordinary write and compaction.

**Test.** `a_large_delete_leaves_history_although_no_write_follows` in `crates/tidemark/tests/cluster/store/limits.rs`.

**Cost.** See the entry of the last delete.

**Tried and failed.** Nothing.
