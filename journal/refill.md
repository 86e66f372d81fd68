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

## Options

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

## A copy from a running cache

A cache's etcd side serves the same Split and Scan, so `--upstream` may name a cache, and chains are
tested. It is the same code on both ends, so it spares the store but cannot be faster, and it does
nothing when all caches restart together. We did not time it apart.

## Not built

**A local checkpoint plus catch-up.** It would save the transfer but not the page clearing or the
decoding, which are half the cost, unless the file were mapped with its decoded form. It has to be
rewritten often to stay within the store's history, at 2 GB a time on every cache, it needs a proof
that it belongs to this history, and the goal is for caches that start with nothing. So this side of
the comparison is an argument, not a measurement.

**An index first, so that agents need not wait for all 2 GB.** Only a decoded value says which node
it belongs to, so either the store learns JSON or a running cache sends the index. Agents reach every
cache at random and between them want a third of the data from each, so at best it would cut their
wait to a third, on cores that the controllers' copy needs in the same second. It is what we would try
next for the 10 GB case, where the refill takes 2.9 s.
