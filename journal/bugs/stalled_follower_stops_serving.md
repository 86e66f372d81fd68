# A follower with a stalled disk stopped serving after an election

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** With its file system frozen, a follower stayed behind for good once the leader had changed and 1 MiB had been written. Reads and writes through it timed out. After a first fix, that still happened in 1 of 109 runs.

**Cause.** All of a follower's answers to appends waited for its disk.

- A new leader sends a follower one message until it acknowledges.
- The leader never heard that an append had left a gap. That happens if the follower lacks an entry of the last leader. It also happened when the first fix went by an outdated report:
  the Raft library ignores an append that begins below the follower's commit index, new entries included.

**Fix.** The leader also goes on when a trusted follower's report shows an entry of the leader's own term. That counts as no acknowledgement.
A rejection promises nothing, so it is sent at once, as the answer to a heartbeat is. The leader then probes at the follower's hint, and not at its last acknowledgement, which may lie below its commit index.

**Test.** The three tests `keeping_up::a_follower_with_a_stalled_disk_*` in `crates/consensus/tests/cluster` each failed without their part. The outdated report needs luck: 2 of that test's 200 seeds meet it.
The script is `bugs/scripts/stalled_follower_stops_serving.py`.

**Cost.** A rejection can overtake earlier acknowledgements, after which the leader sends some entries twice.

**Tried and failed.** The first version believed any follower's report. One that is still waiting after its start drops appends, and its later rejection made the leader send a snapshot. `a_follower_that_restarts_under_load_needs_no_snapshot` shows that.
