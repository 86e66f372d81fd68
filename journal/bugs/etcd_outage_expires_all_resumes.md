# In front of etcd, a restarted cache answers every resume with 410 after 20,000 revisions, which is 7 s at 3,000 writes a second

Status: open.

**Found by** a model tester of the system at scale.

**How it showed.** After 24,000 writes, with nothing compacted, all 50 agents got 410 from a restarted cache.

**Cause.** A cache fetches at most 20,000 older revisions from etcd, because a watch from further back stalls etcd's writes (`crates/mirror/src/upstream/backfill.rs`). Raising that limit is no fix.

**Fix.** No safe one was found, so the 410 stays. The client lists again from the cache's memory, which costs etcd nothing.

**Tried and failed.** Only a watch gives etcd's events. For each watch from the past, etcd 3.7.4 reads every revision from its start to the head, under the lock that writes need (`syncWatchers`). So small steps do not help: the step that lies furthest back costs the whole distance. Nor does a limit in bytes, since the distance counts for far more than the size. This is the slowest write beside one such watch, in ms, as the median of five:

| Values | 10,000 revisions back | 20,000 | 50,000 | 100,000 |
| --- | --- | --- | --- | --- |
| 200 B | 47 | 160 | 213 | 409 |
| 1 KB | 36 | 183 | 402 | 538 |
| 4 KB | 57 | 161 | 456 | 582 |

The machine had 32 cores and a load average of 150 to 190. Each cache that starts would add such a stall for every 12,000 revisions.

| Other way | Why not |
| --- | --- |
| Read the states at both ends, and each changed key's versions between | It misses a key that was created and deleted in between. Counting revisions does not show that, since both events may share revisions with other writes |
| Read the state at every revision | Each read loads every key in the range |
| Watch only the reader's keys | etcd reads all revisions before it filters |
| Watch on a follower | That member's writes stall instead, and kube-apiserver usually has its own member |
| Take etcd's snapshot | It is the whole database, and needs the role `root` |

**Test.** `bugs/scripts/etcd_outage_expires_all_resumes.py`, which is expected to fail.
