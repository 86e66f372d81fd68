# Keeping etcd busy during a shared copy

**Result.** With 20,000 nodes [the shared copy](read-once.md) took 6.3 s in one storm, where it had taken 7.5. The goal of 4 s is missed. etcd's links are now full for most of it. Outlines came later, and save a quarter of the caches' processor time for a copy. All changes stand.

## The problem

[With 20,000 nodes](where-the-time-goes.md) the copy took 7.3 to 7.7 s at 7cebea7a, against a limit of 2.5. The caches' counters and profiles of one such storm show why.

| Part | Seconds | Cause |
| --- | --- | --- |
| Before the first pages | About 1.4 | The first probe, the offers, up to 0.4 s for peers whose ports were crowded, the cuts and the streams' connections came one after another |
| At 85,000 keys a second | About 5 | Each of the 12 streams took 70 ms for a page, and asked for nothing while it decoded, packed and compressed that. We put that at 30 ms |
| The slow cache's last keys | About 0.5 | It delivered just enough to keep its promises |
| Assembling and replaying | 0.2 to 0.7 | |

The copy took 2 of a cache's 8 cores, and 7 were busy. A fifth of that was the first touch of pages, and about as much the unpacking and checking of values that another cache had checked already.
The limit of 2.5 s is too low: etcd also sent about 220 MB/s to feeds, kube-apiservers and followers, which leaves room for a copy in 3.2 s.

## Changes

| Change | Gain by itself |
| --- | --- |
| etcd is read from 120 ms after the offers are known. The cuts and the connections are fetched meanwhile | Not measured. A joining cache still read nothing from etcd |
| Two streams share each of the 12 requests, so one asks while the other decodes. Pages of 512 keys make a part four requests and not five | Not measured |
| Once etcd has had nothing to send for 0.2 s, and at most half of the peers still owe keys, those are read again | Not measured |
| Pages bring [outlines](../crates/kube/src/decoded/outline.rs), so only their reader decodes them | Six caches, 40,000 pods: 3.2, 4.2, 4.4 and 4.6 core-seconds, against 5.3, 5.7, 6.1 and 4.9, in turns. The bytes between caches stayed within the noise |

Those runs were on six cores of a busy machine, with a release build without LTO. The first three changes were also switched off one by one there, with one etcd held to 150 MB/s and one cache stopped for three quarters of the time.
The others took 1.6 to 2.8 s whatever was on, against a limit of 1.3, and etcd sent 0.99 to 1.11 copies. That rig has no crowd at the ports and too few cores, so it shows only that nothing got much worse.

Outlines come only with pages fresh from etcd. The check of a copy compares values, and would not find a fault in an outline that another cache had held.

## Feeds that moved together

When a machine died at full size, etcd's writes later stalled for up to 20 s, and all caches left their members within the same 20 ms, again and again. After a stall a probe shows a far revision, and etcd serves every watch in bursts.
300 ms of silence then looked like a frozen member. But each new watch is further behind, and etcd reads its events under the lock that writes need. We have not shown that the moves caused those stalls.

A feed now first makes a linearizable read on its own connection. If that is answered about as soon as a new probe, the member is as good as any, and gets up to 2 s. A feed also no longer moves to a member that is known to be down.

With three members that were all stopped for 0.6 s about every second, under bursts of writes, two caches of each build ran side by side. In three runs the feeds moved 18 times before, and twice after.

## What is left

That storm ran e709cc4d, with the first three changes, on other machines, whose hosts held back 26% of the caches' cores. Three caches were done at 6.3 to 6.6 s. The slow one, and two that lost half their cores, took from 7.5 to over 11.
etcd sent 600 to 700 MB/s from 2 to 5.5 s, against 450 to 540 before. The caches read 1.2 copies between them.

- No peer's page arrived before 1.8 s, probably because its dial waits among the fleet's. Until then the caches know nothing of each other's promises.
- The first page came after 0.5 to 1.2 s.
- A starting feed asks for each replaced version, which by arithmetic is 60 MB/s of etcd's links for six caches.
- First touch of pages.
