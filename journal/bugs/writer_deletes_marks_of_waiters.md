# Writer deletes marks of waiters

Status: fixed.

**Found by** a model tester of limits and rights.

**How it showed.** `etcdctl del --prefix tidemark_waiting_` succeeds. When the waiter's member then crashes, its key is never removed, and holds up the line until its lease of 600 s ends. Without the deletion the next caller has the lock after 6 s. It takes a plain writer's deletion, and an ordinary fault (the waiter's member crashes).

**Cause,** with the lines of e512f444. `tidemark_waiting_` is missing from `OUTSIDE_PREFIXES` (crates/kube/src/own_keys.rs:22), as `tidemark_advance_key` is. The fix idea of `slash_opens_own_keys_to_writers` covers it.

**Fix.** Every key that begins with `tidemark_` is guarded, as the manual said. [Judging a right with the act](../judging-with-the-act.md) has the rules, their costs and the ideas that lost.

**Test.** `no_writer_changes_tidemarks_own_keys_in_any_way`, and `bugs/scripts/writer_deletes_marks_of_waiters.py`.
