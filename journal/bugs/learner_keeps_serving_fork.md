# A learner went on serving a fork

Status: fixed.

**Found by** a model tester of this release.

**How it showed.** The forked voter stopped when the real members came back, but its learner kept answering serializable reads with the fork's values.

**Cause.** Only the sole voter itself checked for a fork.

**Fix.** A sole voter with learners commits a new membership at each start, so a learner that followed a fork can tell. It stops. See [forks](../recovery.md#forks).

**Test.** `forks::a_learner_that_followed_a_fork_stops` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/learner_keeps_serving_fork.py`.

**Cost.** One more entry at the start of a sole voter that has learners.

**Tried and failed.** Nothing.

**Since 0.8.0** the script is deleted, because it needed a process of a release that [may no longer run beside this one](../carry-less.md). The other test stays.
