# Overrule drops stalled members writes

Status: open.

**Found by** a model tester of the store's core.

**How it showed.** The overruled member lacks every put that it had itself confirmed and served while its disk stalled (167 of 167), although the store was idle for 2 s before the crash. It takes an operator's step, after a disk has stalled and the members have crashed. No power cut.

**Cause,** with the lines of e512f444. crates/consensus/src/engine/replication.rs:211 (`apply_committed`) applies and answers for committed entries whatever its own disk has. Line 28 lets 256 MiB wait. The 167 is where the leader stops sending to a follower that acknowledges nothing.

**Fix.** None has been tried.

**Test.** `bugs/scripts/overrule_drops_stalled_members_writes.py`, which is expected to fail.
