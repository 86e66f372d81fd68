# `member remove ""` removed a member that had not started

Status: fixed.

**Found by** a model tester of the operator's tools, by reading.

**How it showed.** An unset variable in a script matched the empty name of such a member.

**Cause.** The argument was compared with names as it was.

**Fix.** An empty argument is refused.

**Test.** `crates/tidemark/tests/cluster/store/unnamed_members.rs`.

**Cost.** None.

**Tried and failed.** Nothing.
