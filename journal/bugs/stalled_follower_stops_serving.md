# A follower with a stalled disk stopped serving after an election

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** With its file system frozen, it stayed behind for good once the leader had changed and 1 MiB had been written. Reads and writes through it timed out.

**Cause.** A new leader sends a follower one message until it acknowledges, and the acknowledgement waits for the disk.

**Fix.** The leader also goes on when a trusted follower's report shows an entry of the leader's own term. That counts as no acknowledgement.

**Test.** `keeping_up::a_follower_with_a_stalled_disk_goes_on_serving_under_a_new_leader` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/stalled_follower_stops_serving.py`.

**Cost.** None.

**Tried and failed.** The first version believed any follower's report. One that is still waiting after its start drops appends, and its later rejection made the leader send a snapshot. `a_follower_that_restarts_under_load_needs_no_snapshot` shows that.
