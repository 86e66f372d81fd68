# A rollback of etcd to disks that were copied before the caches' upgrade goes unnoticed

Status: fixed.

**Fix.** The argument below assumes that a restarted cache remembers nothing. The upgraded cache now keeps [a witness](../witness.md), and finds that etcd lacks the note that it wrote. A plain upgrade costs no relist. The rest of this entry describes 0.7.0.

**Found by** a model tester of restarts and rollbacks of etcd.

**How it showed.** etcd's disk was copied while the cache was of 0.6.0. The cache was upgraded, and a client listed five more pods. etcd started from the copy and passed the client's revision, and only then did a new cache start. It served the resume: the client kept five lost pods and missed six new ones. [The manual](../../docs/guarantees.md#after-a-restore-of-etcd) says that caches notice a restart of all of etcd, and [the list of what is left](prompt_cache_resumes_across_rollback.md) lacks this case. It showed in 3 of 3 runs, and not if the copy was taken after the upgrade.

**Cause.** A note of 0.6.0 has no term, and `crates/mirror/src/restores/judge.rs:324` takes that for an etcd that has kept running. By reading, the same holds for a disk without a note. A first upgrade looks the same to a cache, so a fix would cost each upgrade a relist.

**What was tried.** In `update_doubts`, `term != 0` became `term != 0 || reading.term > 2`. So a missing note, or one of 0.6.0, counted as a restart unless etcd still had its first leader.
The script then passed. But a plain upgrade made the client relist, on an etcd that had only been restarted once before any cache ran. Nearly every etcd in use has had a second election, so nearly every upgrade and
first start would set a floor, and its caches would [cancel watches from the future](restart_cancels_future_watches.md) for good. It was taken out again.

**Why no fix spares those upgrades.** Take two runs. In the first, etcd restarts, and then a cache of 0.6.0 writes its note. In the second, the cache writes the note, the disk is copied, a history is lost, and etcd starts from the copy.
Both then take the same writes, and a new cache gets a resume from the same revision. The note has no time, term or process, and etcd's API does not say in which term a revision was made. The note's Raft index is no help,
since any entry without a revision shifts it as a restart does. So the cache cannot tell whether the restart came before the note, and must refuse both resumes or neither. With no note, it has even less to go by.

etcd's counters of what the present process has applied do not settle it either. With a restart before the note, and with a crash just after it, etcd showed the same revision, index and term.
`etcd_mvcc_put_total` differed by one in two runs and not at all in a third, presumably since etcd had applied the end of its log again. It also counts keys, and not revisions.

**Test.** `TestTheDefaultStateDirectoryKnowsItsEtcdByNotesOfTheLastRelease`, and `bugs/scripts/rollback_to_before_upgrade_is_missed.py`.
