# A cache that starts after a restore of etcd resumes across it

Status: open.

If etcd is restored without a new cluster id and a higher revision, a cache that starts afterwards resumes watches from before the restore, as kube-apiserver does.

**Found by** a model tester who reproduced the known faults.

**How it showed.** etcd was restored with default flags, and passed the revision of a client. That client resumed on a new cache, kept a lost pod, and never got a new one. kube-apiserver does the same.

**Cause.** A resume carries only a revision, and two runs give a new cache the same evidence:

1. etcd writes `kept` at revision 2, and `new1` at 3. The client lists at 3. etcd writes `new2` and `new3`.
2. etcd writes `kept` at 2, and `lost` at 3. The client lists at 3. etcd is restored to 2, and writes `new1`, `new2` and `new3`.

The cluster id, the keys, their revisions and the request are the same. In the first run the resume has to be served, or every restart of a cache makes all its clients list again. In the second it has to be refused.

**Fix.** None exists for a cache that keeps nothing between its runs. etcd's term does not tell the runs apart either: it starts again after a restore, and a new cache does not know the earlier one. Restore etcd with the three flags that the manual gives.

**Test.** `bugs/scripts/later_cache_resumes_across_etcd_restore.py` shows it.

**Cost.** None.

**Tried and failed.** Nothing was built. A file with the cache's latest events would help only a cache that restarts on the same disk, and not a new one.
