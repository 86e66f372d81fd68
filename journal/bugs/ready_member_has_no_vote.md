# A new member was ready before it voted

Status: fixed.

**Found by** a model tester of the known issues.

**How it showed.** The operator stopped the next member once the new one passed `/readyz`, and the store had no majority.

**Cause.** Serving did not wait for the promotion.

**Fix.** A member that is to vote serves only once it does. One that was added as a learner serves as before.

**Test.** `keeping_up::a_slow_new_member_gets_its_vote_under_load_and_serves_only_then` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/ready_member_has_no_vote.py`.

**Cost.** A new member serves a tick or two later.

**Tried and failed.** Nothing.
