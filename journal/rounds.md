# Fewer and cheaper rounds

**Result.** Three members take about 0.6 of 0.5.0's processor time at 3,000 and at 15,000 writes a second, with no worse p99. The goal was 0.5.
This supersedes the default of `--commit-delay` in [write-cost](write-cost.md), and the feeds' thread in [one-record](one-record.md).

## The problem

At 3df4bc53 and 3,000 writes of 5 KB a second, three members took 2.5 cores, of which the kernel had 1.26. They made 6,100 syncs, sent 22,000 packets, called `epoll_wait` 38,000
times and slept 30,000 times in each second. Flat out, a write cost a fifth as much. So the cost lay in the rounds.

At 15,000 a second and 10 GB, the writes took 6.2 of the members' 8 cores, and [a relist](relist-once.md#the-other-rows) had to make do with the rest.

## Reserves

A commit needs the leader and one follower. The third member's append, sync, answer and notice of the commit are a third of a round, and they help only if another member is late.

So the leader now sends such a *reserve* each round once it is committed, in one message that also says so. The reserve applies it at once, and syncs after 16 rounds, 256 KiB or the next tick of 60 ms.
It still acknowledges only what it has synced, and a write is still confirmed only after a majority's syncs. To Raft this is a slow link and a slow disk.

| Rule | Why |
| --- | --- |
| The reserves are those that lacked a round when it was committed, if the leader had it | They are the slowest. If the leader's own disk is, it needs all followers |
| Only after a round that took less than `--commit-delay`, and only while commands meet rounds under way | Distant members, slow disks and idle stores make few rounds, and so have nothing to save |
| They are chosen anew at each tick | A follower that has become a little slower is dropped within 60 ms |
| A round that is not committed after `--commit-delay` goes to all | A stalled or dead member costs one round 2 to 3 ms |
| If a reserve then stood in for another member, the next 1,000 rounds go to all | A disk that stalls often would otherwise show in the p99 |

A member of 0.5.0 ignores the new flag, and syncs at once. **What it costs:** under load, the third copy of a write reaches its disk up to 60 ms after the confirmation, where it used to follow within
a millisecond or so. No promise rests on that copy.

## What each change gains

100,000 pods, three caches and phases of 2 to 4 s, with the members on nine cores. The other half of that virtual machine had a load of 80 to 150, and shared its one disk. The same build
varied by a tenth from minute to minute, so compare only within a group. The variants are switches of the commit "Try ways to make a round of writes cheaper". One run each.

| Each row adds to the one above | Cores at 3,000 | p50; p99, ms | Cores at 15,000 | 16 writers, a second |
| --- | --- | --- | --- | --- |
| 3df4bc53 | 2.24 | 1.09; 2.6 | 5.34 | 10,900 |
| Gathering, and the next table's first two rows | 2.08 | 1.33; 3.3 | 3.84 | 9,800 |
| Reserves, and no zstd for entries of small commands | 1.77 | 1.24; 3.0 | 3.35 | 10,200 |
| Each thread reuses the blocks that it has just freed | 1.70 | 1.19; 2.7 | 3.29 | 10,600 |

| By itself | Without | With |
| --- | --- | --- |
| An update that keeps a pod's owner and uid touches only that owner's group in the index, and finds its old version by address. The index's cores at 3,000 | 0.12 | 0.08 |
| Watches are counted as they come and go. Each command had locked 256 shards for that. Cores | 0.03 | 0 |
| No zstd for entries of small commands. Its cores, flat out | 0.32 | 0 |
| Reusing freed blocks: cores at 3,000; at 15,000 | 1.71; 3.47 | 1.63; 3.26 |
| A connection no longer yields before it writes, and the engine yields without asking `epoll`: cores; p50; 16 writers | 1.78; 1.41; 9,200 | 1.63; 1.12; 10,800 |
| Feeds stay on Raft's thread until it is overloaded: cores, three pairs | 1.96, 2.12, 1.94 | 1.88, 1.92, 1.73 |
| The applier's helpers sleep, where rayon's spun. Their time in the kernel, flat out | 0.21 | 0.05 |
| The packer rejects a candidate by one word. µs for a pod | 14.4 | 12.8 |

Gathering had been left off because it cost 16 writers a fifth of their rate. The shorter rounds give that back. Against 3df4bc53 the median write is still about 0.15 ms slower, and against 0.5.0 it is not.
The log grows faster at high rates, by about half.

## What gained nothing

| Idea | Cores at 3,000 |
| --- | --- |
| The leader's sync does not wake the engine while no follower has answered | 1.88, 1.92 and 1.73, against 1.85, 1.85 and 1.96. We had expected 0.04 less |
| A follower sends its commands with its answer to an append, tried for the second time | 1.64 against 1.63 |
| One entry under way for each member, in place of four | 1.94 against 1.70, and a p99 of 6.9 ms. That run also had huge pages |
| Rounds that count as full at 4 commands | None, and 3.9 against 3.3 at 15,000 |
| Raft's thread applies up to 32 commands itself | 1.67 against 1.63 |
| Huge pages | 1.70 against 1.63, and a p99 of 5.7 ms against 2.1 |
| Searching for a few keys one by one, reading whole nodes ahead | The searches took 0.10 against 0.09 |

## A gain that we gave back

mimalloc hands out a freed block again only after the other free blocks of its page, so a write's short-lived blocks are all cold. A small stack of freed blocks for each size and thread,
in front of it, saved the 5% above. But once other changes had landed, rustc 1.95 crashed inside LLVM in three of three optimized, incremental builds with it, and not in one without it.
We did not find out why. That is too much risk for 5%, so it is gone again.
