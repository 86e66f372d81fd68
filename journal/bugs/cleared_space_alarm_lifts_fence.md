# Clearing an imported etcd 3.5's space alarm let it take writes

Status: fixed.

**Found by** a model tester of the changes to moves.

**How it showed.** A move leaves its source read-only, so that a forgotten client loses no write. After an import, a job cleared the `NOSPACE` alarm and no other. etcd 3.5 still listed `CORRUPT`, but confirmed a put. A second import said "imported and verified", and etcd confirmed another. It showed in 3 runs of 3. The script passes with 0.6.0, whose import raises no `NOSPACE`. It takes another set-up (a job that clears only that alarm).

**Cause,** with the lines of 5b7a2dd2. crates/tidemark/src/migrate/fence.rs:145 raises `NOSPACE`, which the manual does not mention, and etcd 3.5 drops all its refusals when any one alarm is lowered. Line 69 then takes a listed `CORRUPT` for a fence that holds. No write is tried.

**The same mistake elsewhere.** By reading, `lower` takes `NOSPACE` down first. A failed import that is killed between its two calls leaves the same state, and the manual says to run it again.

**Fix.** The change that raised `NOSPACE` is undone. An import now [refuses an etcd that has no room](full_etcd_lifts_imports_fence.md), so a fenced etcd has no such alarm to clear.

**Test.** The script. `TestAnEtcdIsImportedOnlyWithRoomToStayReadOnly` holds the new rule, and demands that only one alarm is listed.

**Cost.** As there.

**What failed.** Nothing.
