# A lagging member of etcd vouches for a rollback of the others

Status: fixed.

**Found by** a model tester of the copies between caches. 0.7.0 has it too.

**How it showed.** One of three members is cut off from the others, which take a write that a cache sees. Those two start from older disks, and the third rejoins them without a restart. The cache then serves the lost write in consistent lists and resumes, and lacks the one that took its revision.
By the tester's account, a new cache copies that state from it, and its check passes.

**Cause.** [A run of a server is trusted](../trust.md) because it has one history. That holds, but the run need not have had all that the cache holds: this member never had the lost write. So its old connection answers, and nothing is compared.

**Fix.** Such a loss takes an election. So before a cache believes a connection's first answer in a Raft term, that member has to replay the cache's latest events, up to 64. If they differ, it counts as rolled back.
Terms are compared for each connection, since older disks can reach a term for the second time.

**Test.** `a_member_that_kept_running_and_never_had_the_lost_write_hides_no_rollback`, and `bugs/scripts/lagging_member_vouches_for_rollback.py`, which needs root and `nft`.

**Cost.** One short watch from the past for each member and election, and no comparison of the state. The first probe after an election waits for it, and etcd serves such watches every 100 ms.
Over 40 moves of the leader, with writes and compactions, the slowest list of each took 170 ms at the median, against 15 ms before (unoptimized builds, a busy machine). None raised an alarm.

That first fix [missed five cases](lagging_member_vouches_for_copied_write.md).
