# Deleting 400,000 keys

**Problem.** A consistent read waits for the store's latest revision, and a revision is published whole. So one large delete held up
every consistent read, of any key, for as long as the store and then the cache took to apply it. The goal is 250 ms.

A profile showed no single culprit. Each key cost a search and an edit in the head, the same again for each of its index entries,
and an event. The cache also held the arriving revision three times over, in memory that it touched for the first time.

| Option | Verdict |
| --- | --- |
| Cut neighbouring keys out of the trees as ranges, and build their events on all cores | Built |
| Hold the arriving revision once, decode it on all cores, and count its fragments as signs of life | Built. The feed used to leave a member halfway through, and start again on the next |
| Fragments of 256 KiB, compressed | Tried, and not kept: 1.95, 0.49 and 0.80 s against 1.59, 1.24 and 0.55 s without |
| Send a range delete to caches as one message | Not built. A filling cache needs the keys, and so does its check of upstream's history |
| Let a read pass a revision that does not touch its keys | Not built. The probe would have to describe what changed, and the read would be answered at a revision that the cache has not applied |

The longest consistent read of an unrelated collection, in three alternating runs. There were three members and one cache, with pods of
1 KB. The 32 cores were shared, at a load average of 90 to 160, so these are upper bounds.

| | At a member, s | At a cache, s |
| --- | --- | --- |
| Key by key (`c5c512f`) | 0.91, 0.47, 0.57 | 3.58, 2.87, 2.87 |
| In bulk | 0.47, 0.23, 0.11 | 1.59, 1.24, 0.55 |

**The goal is still missed at a cache**, on that machine at least. About half of what is left is sending and decoding the events, which
one core does at each end. The one message for a range would remove it. Keys that are not neighbours, such as those of a huge lease,
are still deleted one by one.
