# A member that has no room for the snapshot that it needs takes writes and never answers them

Status: fixed.

**Found by** a model tester of the latest fixes to snapshots, locks and rights.

**How it showed.** One member's bad disk should not fail the writes of a client that knows all three. A follower was cut off until the others had trimmed their logs, and returned with a disk on which
each sync of a snapshot failed with "No space left on device". 15 s later, 12 and 10 of 24 `etcdctl put` commands with all three addresses failed, in 2 runs of 2. The store applied all 24.
The member's `/readyz` failed without a word of the disk. If the disk has room, all 24 succeed. 0.6.0 has it too. [The fix for a stalled disk](stall_during_snapshot_goes_unnoticed.md) left this case.

**Cause.** After an error, `handle_snapshot_fetched` (`crates/consensus/src/engine/snapshots.rs:288`) only logs and counts it, and the member fetches again. No write takes long, so `tick_own_disk` sees no stall.
The member gets no entries, so its log never fails either. It stays `Serving` until somebody makes room, and forwards writes whose outcomes it cannot learn.

**Fix.** If the disk fails a write of the fetched snapshot, the member sends its clients elsewhere until it has caught up. A failure of the network or the leader does not count.

**Test.** `a_member_with_no_room_for_the_snapshot_that_it_needs_stops_serving`, and `bugs/scripts/failing_fetch_swallows_writes.py`.

**Cost.** It says that its disk has stalled. Only its log has the error.
