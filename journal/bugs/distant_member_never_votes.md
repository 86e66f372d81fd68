# A distant member never got its vote under load

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** Behind a delay of 120 ms it stayed a learner for as long as there were writes.

**Cause.** It had to hold what was committed one tick (60 ms) ago.

**Fix.** A member keeps up if it is trusted and holds what was committed one election timeout ago. Removals and promotions both use that.

**Test.** `keeping_up::a_slow_new_member_gets_its_vote_under_load_and_serves_only_then` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/distant_member_never_votes.py`.

**Cost.** A new voter may lag by up to an election timeout.

**Tried and failed.** Nothing.
