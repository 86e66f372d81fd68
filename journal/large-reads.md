# Sending large reads and refills

A Range of Tidewater is one gRPC message of 2 GB, and a restart storm asks the stores for up to twelve such copies at
once. Neither may cost much memory or delay a write.

## Framing by hand

tonic's generated servers encode a message whole, so each huge Range would hold its full size until sent. A memory
budget would then admit one or two at a time, or refuse a request that etcd serves. They also give a handler no sign
that its reader has stalled.

But a protobuf message's length can be computed without encoding it, and its fields may come in any order. So the
front end measures the selected records, writes the prefix, and encodes them from the snapshot 512 KiB at a time. Each
chunk holds a share of a small window until the connection drops it. That one mechanism bounds the memory of Range,
RangeStream, Txn, Scan and Watch, and shows a stall. It costs about 500 lines in `crates/etcd/src/grpc`.

A stalled reader loses its whole connection. Resetting only the stream would be kinder, but hyper does not poll a
body while its flow-control window is shut, so the body has no way to fail.

## Compressing once for all caches

Three stores held a quarter of Tidewater (485 MB, 750 writes a second). A client imitated caches that start within
100 ms of each other: a Split into 96 parts, then 12 Scan streams each. The figure is the three stores' CPU seconds, less
their idle rate, from two runs. The machine was shared and heavily loaded, so wall times said nothing.

| Blocks | 3 caches | 12 caches | Bytes sent to a cache |
|---|---|---|---|
| Raw | 1.3, 1.6 | | 485 MB |
| zstd 1, for each scan | 2.6, 2.6 | 10.1, 10.2 | 46 MB |
| zstd 1, shared; any member serves any part | 1.8, 2.3 | 2.6, 3.8 | 46 MB |
| zstd 1, shared; all caches ask one member for a part | 1.0, 1.2 | 1.4, 1.5 | 46 MB |

We took the last. It costs the stores less than sending the bytes raw, and hardly grows with the caches. The unshared
version is commit 07d7c40, replaced in c2c35e3.

The obvious way to share, one snapshot for all scans, does not work: a cache needs a revision at or after the start of
its watch, so a later cache cannot use an earlier one's snapshot. Sharing is therefore by block. Blocks end at keys
chosen by hash, so scans that start at different keys soon cut alike. A block is named by its first and last key, its
count and its highest revision, which within one history decide its contents exactly. A write spoils one block.

| zstd level | CPU seconds for one copy | Size |
|---|---|---|
| −3 | 0.58, 0.67 | 75 MB |
| −1 | 0.88, 1.22 | 73 MB |
| 1 | 0.79 (one run) | 46 MB |
| 2 | 1.04, 1.47 | 46 MB |

We had guessed that a negative level would win. It saves little CPU and sends 60% more.

## A write's answer

**Problem.** A write's answer was built whole, and then waited for memory. That was cheap while it shared its values.
Once they were packed, each of 512 waiting answers held an unpacked copy. Unread transactions that each read 16 MiB,
sent to a member and through a cache, took the member to 5.2 GB and the cache to 0.8.

| Option | Drawback |
|---|---|
| Count bytes at admission | They are not known until the write is applied, and then it cannot be refused |
| Measure, claim memory, then unpack (not built) | A claim is capped at 64 MiB, and an answer may be 2 GiB |
| Write the answer from its records, as a read's | It holds its snapshot while it waits and while it leaves, five minutes at most for each |

**Choice: the last** (`kv/src/outcome.rs`, 1b20946). A cache decoded such answers whole, so it now pipes a write that
may return more than four values, on a connection of its own. The same test peaks at 0.16 GB in the member and 0.25 in
the cache (one run each way).

## RangeStream's readers pause

A RangeStream first counted as a large read, with a large read's rules. But gRPC's libraries read a unary answer at once, while a
stream's reader takes its time. Sixteen slow streams held all of a client's slots, and after 45 s its connection was reset. A stream
now has messages of 128 KiB and a budget of its own, and holds a slot only while its keys are chosen. At five minutes it lets go of
its snapshot and queues an error. The reset remains as a last resort at ten, since nothing else takes back what it has queued.

## The turns for writes that return values

Every Kubernetes update reads its key if its compare fails, so each held one of its client's 128 turns from admission to answer.
That capped one client at 128 writes in flight: 26,000 a second from 2,048 writers on one connection. A member now lets a write pass
when no turn is free and its values are small, and the same load reaches its offered 50,000. We first meant to count only the answers
that wait, but then a burst of large ones is all applied before the first is counted. A cache keeps the strict rule, as it holds
copies where a member shares the history's records.

## The rules in 0.6.0

[The manual](../docs/limits.md#the-etcd-api) has the limits that clients meet. This is how they are counted.

| What | Limit | Error beyond it |
|---|---|---|
| Keys that a Txn compares or reads, in both branches. A sorted or filtered Range counts its whole range. Each past revision counts up to 15,000, and each further range in the past that overlaps another counts the events since | 2 million, or the whole store once | `request is too large` |
| Values that a Txn compares or sorts by. A compare of a range's values counts at least 4 MiB | 512 MiB | `request is too large` |

| Resource | Total | Notes |
|---|---|---|
| Memory for requests over 64 KiB | 256 MiB | One that is still over 64 KiB when gzipped counts 8 MiB more until it is inflated |
| Memory for responses over 32 KiB | 256 MiB | Those of over 2 KiB count too, while 64 MiB of them are unread. A read that finds none becomes a large read. Any other answer waits. A member sends a write's answer in pieces, and counts at most 4 MiB for it |
| Turns for writes that return values (`prev_kv`, or a Range in a Txn) | 512 | Held until the answer has its memory. A write that is refused here is not applied. On a member, a write that returns up to four values of up to 32 KiB does not wait for a turn |
| Other reads of over 32 keys or 32 KiB, while they are answered | One for each thread, and at least 4 | |
| Memory for RangeStreams | 2 GiB | Each counts 512 KiB, or 10 MiB if it is passed upstream |
| Scans by caches that are filling | 512 | |
| Slice streams | 4,096 | A starting cache has up to 18, and an edge up to 19 |
| Memory for joined slices | 4 GiB | Each counts 512 bytes and its names. Beyond this a join is refused as `not_yet` |
| Health watches | 65,536 | |
| Memory for watches | 1 GiB | Each counts 512 bytes and its keys, or 256 KiB if it is passed upstream. Beyond this a watch is cancelled with `too many watches`. A passed-on watch that upstream does not create in 15 s is cancelled too, as are those that the stream asks to pass on in the next 15 s. A waiting Lock or Campaign, or an Observe, counts 4 KiB on a member and 256 KiB on a cache |
| Memory for calls that wait for a member to come back | 256 MiB | Beyond this they fail at once |

A large read of keys holds about 2 MiB however much it returns, and runs on threads of its own. A list of leases or of a lease's
keys is held whole. A RangeStream counts as a large read only while its keys are being chosen, unless it sorts or filters them.

A watch stream that is not being read holds about 300 KiB, because it shares large values with the history. It can hold more for
what it cannot share: up to 1 MiB of a compressed response, one value of up to 256 KiB, one response and 192 KiB from upstream, and 16 bytes
for each event of the revision that it is sending.
