# An idle owner gets 410 after a compaction in a member's first 100 ms

Status: fixed.

**Found by** [a test that failed now and then](tests_that_failed_now_and_then.md), in 11 of 150 runs.

**How it showed.** A new store was written and compacted as soon as it was ready. A node whose pod had not changed then resumed at an edge from before the compaction, and got 410. Half a second later, the same steps let it resume.

**Cause.** While no slice is followed, a member brings its index by owner up to date every 100 ms. So the index begins up to that long after the member's state is loaded, and knows nothing of what has been compacted by then.

**Fix.** A member is ready only once its index follows the history that it serves. The index need not be complete: what it has begun to follow it cannot lose to a compaction, and a large member would be unready for seconds.

**Test.** `an_idle_owner_resumes_across_a_compaction_that_follows_a_members_start_at_once` in `crates/tidemark/tests/cluster/store/damaged_values.rs`, and the script.

**Cost.** A member gets ready up to 100 ms later.

**Tried and failed,** before that. Nothing was built. Waking the index when the state is loaded would shorten the gap and not close it. To close it, a compaction would have to wait for the index, which no write does. A member that had started 100 ms later would give the same 410.
