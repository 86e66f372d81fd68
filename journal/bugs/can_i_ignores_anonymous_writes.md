# Can i ignores anonymous writes

Status: open.

**Found by** a model tester of rights and guards.

**How it showed.** `can-i create` says yes on a port that refuses every write. It takes plain use (`--anonymous-writes never`; by reading also `--insecure`).

**Cause,** with the lines of e512f444. crates/cache/src/http/write/reviews.rs:117-122 asks only `WriteRights::of`, and not `anonymous_writes.refusal` as write/mod.rs:228-238 does.

**Fix.** None has been tried.

**Test.** `bugs/scripts/can_i_ignores_anonymous_writes.py`, which is expected to fail.
