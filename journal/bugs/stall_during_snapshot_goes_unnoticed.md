# A member that needs a snapshot does not notice its stalled disk, and a third of all direct writes time out

Status: fixed.

**Found by** a model tester of the store under faults.

**How it showed.** The manual says that a member whose disk stalls sends its clients to the others. A follower was cut off until the others had trimmed their logs, and returned with a stalled disk.
8 s later, 10 and 11 of 24 `etcdctl put` commands with all three addresses failed, in 2 runs of 2. The member took each write, and the store applied it, but no answer came. Its `/readyz` failed without
a word of the disk. If the member needs no snapshot, all 24 succeed. 0.6.0 fails too.

**Cause.** `tick_own_disk` in `crates/consensus/src/engine/own_disk.rs:35` sees a stall only while committed entries wait for the log. A member that fetches a snapshot gets no entries, so it stays
`Serving` for as long as the snapshot's file hangs, and forwards writes whose outcomes it cannot learn.

**Tried and failed.** A member stopped serving whenever it fetched a snapshot. The script passed, but `a_sick_leader_is_replaced_and_named_until_it_has_healed` failed, perhaps because only members that serve are examined.

**Fix.** A write of the fetched snapshot counts as a sync of the log does. If one takes as long, the member is stalled. Time spent waiting for the leader or the network does not count.

**Test.** `a_member_that_fetches_a_snapshot_notices_its_stalled_disk`, and `bugs/scripts/stall_during_snapshot_goes_unnoticed.py`.

**Cost.** Such a member refuses clients until it has caught up. One that fetches with a healthy disk still takes writes, which wait for the snapshot.
