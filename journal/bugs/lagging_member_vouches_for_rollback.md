# A lagging member of etcd vouches for a rollback of the others

Status: open.

**Found by** a model tester of the copies between caches. 0.7.0 has it too.

**How it showed.** One of three members is cut off from the others, which take a write that a cache sees. Those two start from older disks, and the third rejoins them without a restart. The cache then serves the lost write in consistent lists and resumes, and lacks the one that took its revision.
By the tester's account, a new cache copies that state from it, and its check passes. Restarting the caches with `--peers never` mends them, and their clients have to list again.

**Cause.** [A run of a server is trusted](../trust.md) because it has one history. That holds, but the run need not have had all that the cache holds: this member never had the lost write. So its old connection answers, and nothing is compared.

**Not tried.** Comparing the recent events whenever etcd's term has changed and the answering member is not known to have reached the cache's revision in the old term.

**Test.** `bugs/scripts/lagging_member_vouches_for_rollback.py`, which is expected to fail. It needs root and `nft`.
