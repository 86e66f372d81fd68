# When every disk is slow, members take their own for stalled and refuse their clients

Status: fixed.

**Found by** a model tester of the store's changes since 0.6.0.

**How it showed.** The journal says that a cluster whose disks are all slow never stops serving for a stall. With every sync taking 1 to 2 s, each of three members refused reads, from 6 of 158 to 124 of 174,
in 2 runs of 2. With syncs of exactly 1 s it showed in 1 run of 2, where both followers refused nearly half of their reads. 0.6.0 answers every read.

**Cause.** `crates/consensus/src/engine/own_disk.rs:35` counts a member as stalled whenever its sync ends an election timeout after the majority's. If each sync takes longer than that, this needs only that the syncs are out of step.

**Fix.** A disk is stalled by the same measure as a member is sick. Members report how long their syncs take, and one stops serving only after four times as long as a majority of the others need, and at least an election timeout.

**Test.** `no_member_stops_serving_when_all_disks_are_slow` and `bugs/scripts/slow_disks_stop_followers.py`.

**Cost.** Where all disks are slow, a real stall is noticed later. Members of earlier releases report no time, and count as quick.
