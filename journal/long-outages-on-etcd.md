# Long outages on etcd

**Result.** A restarted cache goes back 20,000 of etcd's revisions for each reader that waits, up to 130,000. It reads them in rounds, and cancels each watch after one of etcd's passes,
which halves the time and etcd's work. etcd's writes still wait for about half a second in each round. Only 100,000 were measured here, and 190,000 [failed on a crowded machine](past-from-kube-apiserver.md#under-load). The decision stands, and supersedes the fixed limit of [sparing etcd](sparing-etcd.md).

## The problem

At 3,000 writes a second, [every informer listed again](bugs/etcd_outage_expires_all_resumes.md) once the caches had been away for 7 s. Only a watch gives etcd's events. While any watch lags, etcd makes
a pass ten times a second: under the lock that writes need, it reads every revision from that watch up to the head, and gives each lagging watch a thousand. A pass also takes a step for each pair of an event and a watch.
So the step that lies furthest back costs the whole distance, and few wide rounds cost nearly as much as many narrow ones. A member refuses writes once 5,000 are committed and not applied, which is 1.7 s.

## Rounds

Three etcd 3.7.4 members without fsync, three filled caches, pods of 3 KB, 3,000 writes a second, and 60 resumes from 100,000 revisions back. All ran on 16 cores that did nothing else, beside 16 busy ones.
The builds were optimized, from efa310df with this change and switches for the variants. One run each.

| Watches of a cache at once | Cancelled after a pass | Took, s | etcd, core-s | Writes over 100 ms | Slowest write, s |
| --- | --- | --- | --- | --- | --- |
| 12, over all members | No | 6.9 | 53 | 12,375 | 0.95 |
| 32, all caches on one member | No | 8.1 | 57 | 6,501 | 2.11, and writes failed |
| The same | Yes | 4.4 | 29 | 3,032 | 1.35 |
| 16, all on one member | Yes | 5.8 | 37 | 2,612 | 0.64 |
| 64, all on one member | Yes | 4.3 | 30 | 2,733 | 1.07 |
| 32, each cache on one member by chance | Yes | 3.3 | 24 | 4,460 | 0.46 |
| **32, over all members** | Yes | 3.4 | 26 | 5,602 | 0.70 |
| 64, over all members | Yes | 3.0 | 22 | 5,378 | 0.99 |

- **The cancellation is the gain:** rows 2 and 3 differ in nothing else. A watch used to stay open until its 6 MB had arrived, and etcd made further passes for it meanwhile. A cancel request
  waits for the running pass, and the response that this has prepared is still sent. If it comes too early, or etcd drops the previous versions, the watch is opened again.
- We had hoped that caches on one member would share their passes, and so not repeat the work. It did delay the fewest writes, but cost etcd more, and came closest to refusing writes.
  We chose twelve watches for each member, since a slow write is better than a failed one.
- After a round the cache pauses for about as long as the pass took. Its effect was not measured by itself.

## Who gets how much

One client's list is cheaper than a long pass, and must not be able to stall etcd. So the depth grows with the readers that wait at the same time, and each waits 2 s for company. What has been granted stays,
since a fleet's last clients come back one by one. For the same reason a round goes an eighth further than was asked. The cache stops once the values that it has read pass 1 GiB, because etcd copies them all in each pass.

## Not built

| Way | Why not |
| --- | --- |
| Take the past from another cache | While one runs, the balancer sends the clients there, and they miss nothing. After an outage of all, one would have to be chosen to read for the others, and caches do not know each other. **So each cache still reads the past itself** |
| Cut the watches by keys as well as by revisions | Each event would meet one watch, so one pass might do. But etcd would hold the whole past at once, and the order within a revision is lost |
| Read the states at both ends, and each changed key's versions between | It misses a key that was created and deleted in between |
| Read the state at every revision | Each read loads every key in the range |
| Watch only the reader's keys | etcd reads all revisions before it filters |
| Take etcd's snapshot | It is the whole database, and needs the role `root` |
