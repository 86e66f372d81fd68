# A follower with a stalled disk stopped serving after an election

Status: open.

The fix below covers nearly every run. Rarely, the follower still stops getting entries, and reads and writes through it fail. The other two members serve, and no answer was wrong.

## What is left

**How it showed.** The script failed in a run of all scripts under load, and then in 1 of 109 runs that shared one core. The follower answered 0 of 2 reads and was 27 and 22 revisions behind. Its put failed, and was applied once.
In the second case its log named its disk as sick 2.4 s after the election, and it lost contact with a majority 0.6 s later.

**Is it new?** That is not known. A build from before the packed log and sick members passed 197 of 197 such runs, which is too few to tell the two apart. `engine/lagging.rs` is the same in both.

**Likely cause,** from reading alone. The leader resumes after the last entry in the follower's report, which further probes may have outdated. The Raft library ignores an append that begins below the follower's commit index.
The next one then leaves a gap, and its rejection waits for the stalled disk. Sickness is an unlikely cause, as it came seconds after the election, and the follower stopped within the first puts.

**Tried and failed.** 0.6 s of small puts right after the election did not provoke it, in 12 runs of the new build and 40 of the old.

## The part that is fixed

**Found by** a model tester of the store's core.

**How it showed.** With its file system frozen, it stayed behind for good once the leader had changed and 1 MiB had been written. Reads and writes through it timed out.

**Cause.** A new leader sends a follower one message until it acknowledges, and the acknowledgement waits for the disk.

**Fix.** The leader also goes on when a trusted follower's report shows an entry of the leader's own term. That counts as no acknowledgement.

**Test.** `keeping_up::a_follower_with_a_stalled_disk_goes_on_serving_under_a_new_leader` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/stalled_follower_stops_serving.py`.

**Cost.** None.

**Tried and failed.** The first version believed any follower's report. One that is still waiting after its start drops appends, and its later rejection made the leader send a snapshot. `a_follower_that_restarts_under_load_needs_no_snapshot` shows that.
