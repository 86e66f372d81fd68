# Can i ignores anonymous writes

Status: fixed.

**Found by** a model tester of rights and guards.

**How it showed.** `can-i create` says yes on a port that refuses every write. It takes plain use (`--anonymous-writes never`; by reading also `--insecure`).

**Cause,** with the lines of e512f444. crates/cache/src/http/write/reviews.rs:117-122 asks only `WriteRights::of`, and not `anonymous_writes.refusal` as write/mod.rs:228-238 does.

**Fix.** A review of a write first asks whether the port would take one from this caller.

**Test.** `a_review_says_no_on_a_port_that_takes_no_writes`, and `bugs/scripts/can_i_ignores_anonymous_writes.py`.
