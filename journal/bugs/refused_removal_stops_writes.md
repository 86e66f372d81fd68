# A removal that was refused stopped all writes for 10 s

Status: fixed.

**Found by** a model tester of the operator's tools. [An earlier fix](removal_fails_writes.md) had caused it.

**How it showed.** An operator tried to remove the only voter before its successor had started. That was refused, and no write was taken for 10 s while `/readyz` passed. With one of three members dead, refused removals of the two others did the same.

**Cause.** A member steps aside before the leader has judged its removal, and nothing told it of a refusal.

**Fix.** The member that took the request tells it to step back when the removal fails, also if the operator has hung up. An only voter is never asked to step aside.

**Test.** `a_member_whose_removal_was_refused_takes_writes_at_once` in `crates/tidemark/tests/cluster/store/removals.rs`.

**Cost.** One more call between members after a refusal. If the member that took the request dies just then, the other passes writes on for the full 10 s.

**Tried and failed.** Nothing.
