# The log and its snapshots

## Our own segment files

The log must tell a torn tail, which is harmless, from damage to synced records, which must never be
cut off in silence. It must also run on a simulated disk. A log library with its own file I/O gives
neither, so the log is our own, behind the `Disk` trait.

**Torn or damaged?** "A bad record followed by a good one is damage" is wrong: the pages of one
unsynced write can reach the disk in any order. So each record carries how much of the file was
synced when it was written, and a bad record is damage only if a later one says it had been synced.
That leaves the last synced group unprotected, so an empty record follows every sync. It costs a
write to the page cache and no second sync. If power fails before it reaches the disk *and* that
group is damaged, the member merely has an old disk, which recovery handles unless it is alone.

**Preallocation.** I expected `fdatasync` on a growing file to be slower, since the length must be
synced too. 400 writes and syncs of each kind, two runs, ext4 without a journal, on a machine with
other work (p50, ms):

| | 5 KB | 100 KB |
|---|---|---|
| Append | 0.95, 3.46 | 3.44, 1.21 |
| After `fallocate` | 2.98, 1.23 | 3.93, 1.15 |
| Over zeroes written earlier | 3.96, 1.48 | 1.18, 1.01 |

The noise is larger than any difference, so at first the log appended. A better measurement reversed that:
see [write-path.md](write-path.md).

## Compression

Values are [now packed before they enter the log](one-record.md), and only entries of 8 KiB or more are compressed as well.

Three members at 15,000 pods a second wrote 225 MB/s, and the leader sent 150 MB/s. It could be
compressed by each log writer (larger groups, but three times the work and no help to the network) or
once by the member that takes the write. We do the latter, with zstd level 1, on all commands of one
turn of the engine. Turns grow with load, so the ratio improves when it matters.

In `tidemark bench writes-large`, a write cost 5.0 KB of log on each member before (118c676~) and
0.83 KB after. The machine was too busy with other work (load average 60 to 150 on 32 cores) to compare
latencies. Decompressing took 6% of the applier's profile. The cost falls on the engine's task: with a
state machine that does nothing and text that compresses less well, `cargo bench -p tidemark-consensus`
gave 26,000 writes of 5 KB a second before and 21,000 after, at different loads. If that proves real on
a quiet machine, compress on a thread of its own.

It has a side effect: 256 MiB of compressed heartbeats is millions of commands to replay. So a command
counts for at least 1 KiB toward the next snapshot. That was not enough: 400,000 pods loaded in
transactions came to 211 MB of log and no snapshot, and a restart replayed them all. A quarter of a
command's uncompressed length now counts too.

## Snapshots

The state machine freezes in O(1) and yields chunks. A background thread syncs every 2 MiB, so a log
sync never queues behind much, and rests as long as it works unless the log is outgrowing it.

A lagging follower fetches a *fresh* freeze, not the leader's file. That leaves it the least log to
catch up on, reads nothing from the leader's disk, and cannot spread a damaged file. The leader keeps
the log behind the transfer, up to four times the snapshot threshold.

With 400,000 pods, 3,000 writes a second and a load average of 160, an emptied member served again after
13.8 s and a killed one after 6.7 s, with no election. At first the emptied one began to serve as soon
as it held what it had promised, 3.5 s before it had applied the writes made meanwhile, and write p99
was 2.1 s. It now chases the leader in laps and serves after a short one: 0.37 s.

## Can the tests fail?

Each fault was planted by itself, and `cargo test -p tidemark-consensus --test cluster` run.

| Planted fault | Tests that failed |
|---|---|
| The log is never synced | 8 |
| A follower acknowledges before its sync | 1 |
| A member trusts its disk when others are absent | 6 |
| A recovering member votes for a log that lacks what it promised | 0 at first; 1 with a new test |
| A farewell serves more than one start | 0 at first; 1 once the test crashed the right member |
| The leader keeps a restarted follower's match index | 5 |
| A read joins a round already sent | 6 |
| The leader's answer alone confirms a read | 2 |
| A new leader confirms reads before its first commit | 1 |
| A proposal is sent again before it is provably dropped | 4 |

## The rules in 0.6.0

Writing a snapshot takes half a core. It takes a whole one if the log has passed 1.5 times the growth that starts a snapshot, or if writes are gaining on the snapshot. If writes still
get ahead of it by half of `--snapshot-log-bytes` (at least 16 MiB), the member stops taking them until the snapshot has caught
up. Writers then see higher latency, and in the end "too many requests". The same holds while a member sends its state to another.
But a receiver that holds writes up, and takes less than 32 MiB a second, loses its transfer and begins again.

The newest 32 MiB of the log stay in memory. A follower that is further behind is served from the leader's disk. One that needs
entries that the leader no longer has fetches the current state instead.
