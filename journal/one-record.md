# One record, made once

Values are [no longer packed against bases](no-shared-bases.md), which let callers read each other's bytes.

**Result.** The member that takes a write packs and outlines its values, and the log, memory, snapshots, feeds, slices and copies hold those bytes (7fc16246).
A member starts with a quarter of the processor time. **The goals for steady writes are both missed,** because most of their cost is rounds and not bytes.
This supersedes who packs in [packed-values](packed-values.md) and [records](records.md). [rounds](rounds.md) supersedes what is said here of `--commit-delay` and the feeds' thread.

| | Before | After | Ratio | Goal |
| --- | --- | --- | --- | --- |
| A start with 2 GB, core-seconds until ready | 13.6, 13.4, 12.3 | 3.1, 3.2, 3.1 | 0.23 | 0.35 |
| The same, with the index by owner | 20.0, 19.0, 17.6 | 4.9, 5.0, 5.0 | 0.26 | |
| Three members' cores at 3,000 writes a second | 2.98, 2.99, 2.88 | 2.36, 2.47, 2.55 | **0.83** | 0.5 |
| Their p99, ms | 5.8, 3.1, 2.7 | 2.9, **21.7**, 2.3 | | No worse |
| Thousands of writes of 5 KB a second, from 512 writers | 29.9, 30.5, 31.9 | 41.8, 38.3, 42.4 | **1.37** | 2 |
| Their p99, ms | 48, 49, 42 | 25, 28, 27 | | Under 50 |
| Write to event meanwhile, p99, ms | 277, 161, 350 | 30, 33, 42 | | |
| Three caches' cores at 3,000 a second | 0.65, 0.69, 0.67 | 0.47, 0.50, 0.56 | 0.75 | |

We did not trace the p99 of 21.7 ms. One pair of runs had 400,000 pods and 45 s at 3,000 a second: 3.47 cores against 2.80, a p99 of 3.9 ms against 3.7, a member's peak of 2.0 GB
against 1.3, and then 27,100 writes a second against 35,100. Three members of etcd on the same nine cores, with 30,000 pods and no caches, took 3.9 cores, and reached 20,500 a second with a p99 of 77 ms (one run).

**Method.** All figures are from 16 reserved cores of a virtual machine whose other 16, and whose one disk, were busy with builds (a load of 40 to 250). **Nothing ran on a quiet machine.**
The members had nine cores together. The rows for writes are three alternating runs against 0.5.0, with 100,000 pods, three caches, and phases of 6 and 3 s, which is too short for a snapshot at 3,000 a second.
The new build lacked link-time optimization, and had a switch in place of 111951a4. The starts are three of one directory each, by `scripts/start-cost PROGRAM 8`, against 9f16eec8.
`tidemark bench writes-followed` is the same load at full size.

## The problem

One value was packed on three members and three caches, and parsed twice on each member. It was compressed for the log, again for the feed, and again for each snapshot.
Of three members' 3.5 cores at 3,000 writes a second, packing, parsing and zstd took about 0.6. Flat out they took about 2.6 of 7.

## What each change gains

| Change | By itself |
| --- | --- |
| One record, which landed as one change (7fc16246; one profiled run each) | Members 3.48 to 2.89 cores, caches 0.82 to 0.57, and feeds 338 to 144 MB |
| Of that: no packer on members, and the index reads outlines | The threads for heavy work, 0.36 to 0.11 |
| Of that: packing in place of zstd, for entries under 8 KiB | The serving thread, 1.84 to 1.61 |
| Of that: feeds send values as they are held | The feeds' threads, 0.60 to 0.51 |
| The first four feeds share one thread (111951a4) | The feeds' threads, 0.51 to 0.28 |

| Other values, before and after the first change (one run each) | Members' cores | Writes a second, flat out |
| --- | --- | --- |
| Leases of 300 bytes, which are not packed, at 3,000 a second | 2.49, 2.21 | 65,200, 68,300 |
| Pods of 280 KB on average, at 100 a second | 0.72, 0.52 | 1,530, 1,760 |
| Pods of 12 KB with random filling, at 3,000 a second | 4.30, 3.20 | 16,300, 16,700 |

Nothing changed for leases, so their row shows the noise: about a tenth.

**What it costs.** The directories that were started held 243 MB of snapshot and 208 of log, against 196 and 119. A data directory can keep the start of a deleted value. A cache
unpacks a new value for each watcher that renders it, where it had been plain for its first 250 ms. That was not measured with a crowd.

## Options that lost

| Option | Why not |
| --- | --- |
| Feeds on the serving thread, which needs no wake-up | 2.56 cores against 2.57, and with gathering 2.20 against 2.28 (one run each, a switch that was not committed). Too little for letting feeds delay Raft |
| `--commit-delay 2ms` by default | 2.13, 2.32 and 2.14 cores, which is 0.72. But 16 writers made 10,500, 7,400 and 9,300 writes a second against 10,400 to 11,100, and the median rose by 0.1 to 0.4 ms. It stays off |
| `O_DIRECT` and `O_DSYNC` for the log | In a loop of syncs, 42 and 50 µs of processor time against 47 and 93. Not clearly better, and not built |
| Snapshots made of the copy's blocks, which each bring their bases | Not built. A restarted member would have one base for each block, and a node's slice would bring fifty |
| Choosing bases inside the state machine | Not built. It needs no command, but the policy could then never change |
| Keeping a retired base for a while | Not built. Any period can be outlasted, so the refusal is needed anyway |

A base used to be replaced after 16, 256 and 4,096 values. Now that all members share it, a restarted one would replace a good base with its first value. So a new base must
pack a sample of fourteen values a tenth better.

## What stops it

We had expected bytes to be half of the cost. But leases of 300 bytes take 2.2 cores at the same rate. Nearly every write has a round of its own: three syncs, about seven messages
between members, three feeds, and a wake-up for each. With gathering, the kernel still has 1.0 of 2.2 cores, searching cold trees 0.17, the allocator 0.11 and packing 0.09.
Half can be had only with [rounds that are 2 to 4 ms apart](write-cost.md), which the goal's p99 rules out.

At 30,000 a second the members took 6.3 cores: 2.2 for connections, judging and packing, 1.55 for applying, 1.0 for Raft's thread, 0.8 for the index by owner, 0.5 for feeds and 0.4 for the log. No thread was full.
With two processes of writers in place of one the rate rose to 42,000, so the simulator may still be a part of that limit. Large and random values are still compressed on Raft's thread. We did not profile those.

## The rule for bases

A packed value cannot be read without its base. Once the log holds packed values, a lost base would make confirmed writes unreadable. Three rules prevent that, and none rests on time.

1. **The bases that a command may name are replicated state.** Each directory has at most one. Only commands change that table: `Rebase` sets a directory's base, and `Trim` retires the
   bases of directories that have no key left. The table is in every snapshot and in the digest.
2. **A transaction that names a base which is not in the table fails as a whole,** on every member alike, and changes nothing. Its proposer then sends it again unpacked. A client sees only the second outcome.
3. **A value that has been applied owns a reference to its base,** whatever becomes of the table. A snapshot holds every base that one of its values refers to.

A base is named by 64 bits of the SHA-256 of its text. So a name means the same text in every history, and no counter can be issued twice.

A write is confirmed only after it was applied, so its base was in the table at that place in the log. Every member reaches that place either by the same commands from a
snapshot with the same table, or by a later snapshot, which has the value and its base.

| Case | What happens |
| --- | --- |
| A proposal is delayed past the retirement of its base | It fails by rule 2, and is sent again |
| The leader changes | A member packs only against what it has applied, which is committed. A `Rebase` that the election dropped was never used. A transaction that is sent to the new leader is a delayed proposal |
| A snapshot replaces the log that held the `Rebase` | It has the table, for the commands after it, and the bases of its own values |
| An overrule | The new history is a prefix of the log, so its table is the one at the end of that prefix. A proposal from the old history names a text that is there, or fails |
| A restore or an import | A backup holds plain values and no table. The founder packs them against bases of its own, which its snapshot holds by rule 3 |
| A member of 0.5.0 is still there | Nobody proposes a `Rebase` or a packed transaction, and snapshots keep the old form |

Each rule was broken in turn, and `the_promises_hold_for_packed_values` run on 24 of its seeds.

| Planted bug | Seeds that failed |
| --- | --- |
| A loaded snapshot lacks the table | 6 |
| A late write is read against the next base | 1 |
| A snapshot lacks a retired base | 9 |

**Who sees a base.** A feed is sent only those bytes of a base that its own values contain, and gets the base again when a value needs more. Blocks did that already.

**Outlines** name the release and the definition that made them, and any other reader decodes the value. So does every reader of a partial object, whose meaning depends on the version before it.
Since files now keep outlines, a member renews outdated ones in the background. Otherwise every upgrade would slow its caches down for good.

The new timing made seed 4059 of `the_promises_hold_beside_bad_values` fail. A watcher was told to list again, because its slice showed a bad value as deleted. The value had not been mended, but replaced with
one that concerned other readers, so that list succeeds. The checker now accepts that one case.
