# A member of etcd that is cut off hides a rollback of the others from a restarted cache

Status: fixed.

**Found by** a model tester of [the witness](../witness.md), before its release.

**How it showed.** Two of three members went back to older disks, and the third kept running with no quorum. The restarted cache served a resume from the lost history, and a compare with a lost revision replaced a confirmed write.

**Cause.** The third member's process had survived, so the cache took etcd for one that had kept running, and compared only the note.

**Fix.** A cache always checks its last events, and skips the replay only while the Raft term is still the note's. A process counts as a survivor only if it has a leader.

**Test.** `bugs/scripts/stranded_member_hides_rollback.py`.
