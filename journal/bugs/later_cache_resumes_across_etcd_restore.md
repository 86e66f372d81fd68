# A cache that starts after a restore of etcd resumes across it

Status: fixed.

If etcd is restored without a new cluster id and a higher revision, a cache that starts afterwards resumes watches from before the restore, as kube-apiserver does.

**Found by** a model tester who reproduced the known faults.

**How it showed.** etcd was restored with default flags, and passed the revision of a client. That client resumed on a new cache, kept a lost pod, and never got a new one. kube-apiserver does the same.

**Cause.** A resume carries only a revision, and two runs gave a new cache the same evidence, as far as it looked:

1. etcd writes `kept` at revision 2, and `new1` at 3. The client lists at 3. etcd writes `new2` and `new3`.
2. etcd writes `kept` at 2, and `lost` at 3. The client lists at 3. etcd is restored to 2, and writes `new1`, `new2` and `new3`.

The cluster id, the keys, their revisions and the request are the same. In the first run the resume has to be served, or every restart of a cache makes all its clients list again. In the second it has to be refused.

**Fix.** This entry used to say that none exists, because the two runs give the same evidence. They do not: a restore begins a new Raft log, and `Status` shows its index. [Caches now notice that](../restores-of-etcd.md), and refuse every revision until the operator acts. The argument still holds for [disks that are rolled back](later_cache_resumes_across_rolled_back_etcd.md).

**Test.** `bugs/scripts/later_cache_resumes_across_etcd_restore.py`, and `TestACacheThatStartsAfterARestoreOfEtcdRefusesRevisionsUntilTheOperatorActs`.
