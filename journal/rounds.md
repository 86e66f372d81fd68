# Fewer and cheaper rounds

**Result.** Three members take 0.57 of 0.5.0's processor time at 3,000 writes a second, with the same p99, and make 1.45 times as many writes flat out. **Both goals are missed:** they were 0.5 and 2.
This supersedes the default of `--commit-delay` in [write-cost](write-cost.md), and the feeds' thread in [one-record](one-record.md).

| Three alternating runs | 3f3ded34 | cd3be8aa | Ratio |
| --- | --- | --- | --- |
| The members' cores at 3,000 writes of 5 KB a second | 3.81, 3.83, 3.93 | 2.28, 2.11, 2.17 | 0.57 |
| p50, ms | 1.8, 2.0, 2.1 | 2.0, 1.9, 2.0 | |
| p99, ms | 4.0, 4.9, 5.2 | 5.1, 4.4, 5.0 | |
| Cores at 15,000 a second | 8.0, 8.5, 8.5 | 6.1, 6.0, 5.5 | 0.71 |
| p99, ms | 10.2, 11.4, 10.6 | 10.2, 8.5, 8.5 | |
| One writer, a second | 800, 670, 600 | 720, 810, 840 | |
| 16 writers, thousands a second | 5.8, 5.0, 5.1 | 6.5, 6.5, 6.9 | 1.28 |
| 768 writers, thousands a second | 43.3, 40.6, 39.3 | 58.4, 59.0, 61.0 | 1.45 |
| Their p99, ms | 47, 37, 47 | 30, 35, 29 | |

That machine had 32 cores and ran nothing else, but its host was busy. There were 400,000 pods and three caches, with the members on 17 cores and three processes of writers on 9. The first two phases
took 30 and 5 s, which is less than the time between two snapshots, so their share is a matter of chance. `tidemark bench writes-followed` is a similar load.

| Thousands of writes a second, flat out; one run each | 3f3ded34 | cd3be8aa | With no caches | etcd 3.7.4 |
| --- | --- | --- | --- | --- |
| Pods of 5 KB | 40.6 | 59.0 | 49.8 | 18.7 |
| The same, with a Zipf exponent of 1.5 | 49.3 | 59.8 | 55.4 | 19.2 |
| Leases of 300 bytes | 90.6 | 92.5 | 74.8 | 32.9 |
| Pods of 12 KB with random filling | 19.2 | 19.3 | 28.7 | 14.8 |
| Pods of 280 KB, from 32 writers | 1.8 | 1.8 | 1.8 | It refused the loading as too large |

The last two columns and the last row had 16 cores of another machine for members and writers together. Our p99 for pods was 19 ms there, and etcd's 84. On the first machine, the simulator lost
a writer process in the last row, with both builds. Probably the pods outgrew the quota: a writer whose loading is refused ends with just that message. **Small, large and random values are no quicker than before,** although they take 3, 25 and 12% less processor time. Random ones had a p99 of 152 ms against 125. We did not profile them.

## The problem

At 3df4bc53 and 3,000 writes of 5 KB a second, three members took 2.5 cores, of which the kernel had 1.26. They made 6,100 syncs, sent 22,000 packets, called `epoll_wait` 38,000
times and slept 30,000 times in each second. Flat out, a write cost a quarter as much. So the cost lay in the rounds.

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
varied by a tenth from minute to minute, so compare only within a group. The variants are switches of 88d98bb9, of which 66a4e0a4 keeps those that gain. One run each.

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
At high rates the log grows up to 1.7 times as fast.

## Snapshots

With a million pods and 15,000 writes a second, snapshots took 1.17 of 5.1 cores for 10 s, mostly in zstd. A member wrote one whenever its log had grown by the last one's size. It now waits for
twice that (cd3be8aa), which must halve that cost; no run was long enough to measure it. The disk space to allow is the same, since a leader already kept four times as much log for a follower.

The price is a longer replay. After the same writes, a member with 2 GB was ready in 1.9 s against 1.2, and took 4.6 core-seconds against 4.1 (three starts each, by `scripts/start-cost PROGRAM 18`).
zstd's level -4 would probably have saved as much, but needs a fifth more disk and a fifth longer for a transfer.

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
We did not find out why. That is too much risk for 5%, so it is gone again (87edef64). A linker also crashed on that machine in the same hour, so we may have blamed the wrong thing.

## What stops it

At 3,000 writes a second, the kernel still has 1.0 of 1.94 cores. The members make 3,100 syncs and sleep 18,000 times a second, and about 0.55 cores go into falling asleep and waking each other.
Half of those sleeps are the log's: its thread is woken, waits for the write, and waits for the flush. Fewer rounds would cost latency. Of the rest, searching and copying trees take 0.15,
packing 0.08 and the index 0.08. tonic and h2 between members take about 0.02, so a framing of our own was not built.

Flat out, a write costs about 150 µs on the three members together: half for its connection, checking and packing, a quarter for applying it three times, and the rest for Raft, the index and the log.
No thread is half busy, and no function has more than 8%.
