# Getting a restarted cache its data

## The problem

Time to fresh is mostly the refill: 2 GB into each of three caches at once, while the store takes
3,000 writes a second. It must also survive the death of its source, and a store that keeps only
seconds of history.

## A copy that pins no revision

The usual way pages through the store at one revision, which compaction can spoil and only one
snapshot can serve. We open the watch first, at revision R, and read the range in 96 parts, each from
any member at whatever revision it has from R on. Replaying the watch over that copy, up to the newest
revision of any part, makes it exact. So a part can be resumed at any key on any member, and the same
logic pages through plain etcd.

## Raw or compressed

Seconds from process start to a published state, three caches at once, Tidewater's size, loopback on
32 idle cores.

| Design | Commit | Seconds |
| --- | --- | --- |
| Raw blocks on the shared runtime, index built afterwards | `d9b89de` | 1.41 to 2.25 (18 fills) |
| Each stream on its own thread, indexing as it goes | `cdae59d` | 1.33 to 1.63 (12 fills) |
| The same, in the sitting of the next row | `886aa6e` | 1.20 to 1.44 (18 fills) |
| zstd blocks, each compressed once for all caches | `886aa6e`, `X_Z=1` | 0.96 to 1.23 (18 fills) |

We kept the last, and removed the raw choice from the cache in `4c57a8b`. Later work is in
[hot-paths](hot-paths.md). On separate 8-core machines the compressed refill took 0.6 to 0.9 s on one
set of machines and 1.6 to 3.0 s on another, where the links would need 8 s or more for raw bytes.

**Our wrong guess** was that compression only pays across a network, so the first version turned it
off on loopback. The profile of the raw refill showed all 32 cores busy, in core-seconds for three
caches: clearing fresh pages 5.2, JSON 5.6, copies in the caches 4.8, copies and wake-ups in the stores
5.0. It is bound by memory traffic, and a tenth of the bytes through the kernel costs less than
inflating them.

## A checkpoint, a running cache, or the members

Values are now [held packed](packed-values.md), and travel so. `3ac327f` has the other side of the comparison: a
cache writes its state to a file every few seconds, and at a restart loads that and catches up by its feed. The
file is used only if it has the store's identity and no higher a revision. It left in `74fce8a`.

Three restarts of all caches for each row, alternating, at Tidewater's size and peak writes.

| | Loopback: agents' p99, s | Write p99 before the restart, ms | 47 machines: slowest fill, s | Agents' p99, s |
| --- | --- | --- | --- | --- |
| **From the members, under zstd** | 1.16 to 1.36 | 6 to 10 | 0.94 to 1.15 | 1.43 to 1.82 |
| The same on 12 streams, not 24 | | | 0.88 to 0.98 | 1.35 to 1.52 |
| From the members, without zstd | 1.06 to 1.26 | 6 to 10 | 1.65 to 1.74 | 2.18 to 2.24 |
| A checkpoint every 2 s | 1.05 to 1.17 | 140 to 222 | | |
| A checkpoint every 10 s | 1.07 to 1.19 | 122 to 145 | 0.54 to 0.69 | 1.12 to 1.27 |

The loopback runs had no huge pages, and one disk for all. The links carried about 500 MB/s into each cache. One cache
alone filled from the members in 0.64 to 0.83 s, and from the two other caches' etcd ports in 0.75 to 1.02 s.

A cache now opens one stream for each core, from 12 to 24 (`2d07155`). In three alternating runs on 8-core machines, the slowest
fill took 0.68, 0.93 and 0.73 s with 12 and 0.85, 0.80 and 0.97 s with 24.

**The checkpoint is faster,** by 0.1 s on loopback and 0.3 s across machines, at its best: a few seconds old and still
in the page cache. We had expected more, but decoding is most of a refill and it saves none of that. For this each
cache writes 640 MB every few seconds, which ruins write latency if a member shares the disk. It does nothing for a
new machine or after a long outage, and etcd's identity is too weak a proof for it. So caches keep no disk.

Leaving out zstd gains 0.1 s on loopback, and `74fce8a` did so for loopback only. The test of a relist storm then
failed, as the store sent twice the bytes. `cb47301` went back to one way for all.

## An index first

We first argued against serving agents before the rest had arrived, since only a decoded value says whose it is. At 10 GB and
twelve caches that was wrong: see [serving before the state has arrived](starting-without-state.md).
