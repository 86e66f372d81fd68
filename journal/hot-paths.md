# Where a restarted cache's time and memory go

All figures are from one shared virtual machine (32 Xeon cores), at a load average of 15 to 250 from
other work. CPU time and counts are dependable there; wall times are leads, and the idle machine's are
in [performance](../docs/performance.md). Profiles are `perf record` over a whole `tidemark bench`.

## The first profile

Core-seconds in the three caches, for one restart at Tidewater's size:

| The refill | | The agents' answers | |
| --- | --- | --- | --- |
| Decoding JSON | 3.7 | Finding keys in the tree | 3.3 |
| The kernel clearing pages | 2.6 | The kernel copying into sockets | 2.2 |
| zstd | 1.7 | Copying objects into answers | 0.8 |
| Copying values | 1.3 | | |

The agents' worker used 1.5 core-seconds, so the time after "filled" was the cache's, not the simulator's.

## Each huge page was cleared four times

Clearing took anything from 2.6 to 15.6 core-seconds, which seemed too much for 7.5 GB. Recording the
address of every page fault showed 2,053 faults on 509 huge pages. mimalloc gives neighbouring 64 KiB
slices to all twelve streams, so they all fault on the same page. The kernel clears one for each, and
keeps the first. A cache therefore grew by one huge page at a time, however many cores it had.

Now the streams stop every 250 MB, and all cores touch that much free memory in pieces of 8 MiB
(`history/src/runway.rs`, since removed).

| | Without | With |
| --- | --- | --- |
| Faults on about 490 huge pages, three restarts | 1,190 to 1,725 | 824 to 1,081 |
| Refill of 2 GB, nine, after an outage of 0.2 s | 0.74 to 1.22 s | 0.66 to 0.97 s |
| Agents' p99 in those restarts | 1.34 to 1.98 s | 1.13 to 1.43 s |

That is one run of each. Two more runs with it gave refills of 0.75 to 1.46 s, so the fault counts are
better evidence than the times. The counts include the faults of the answers, which still race.

The first version used pieces of 31.75 MiB and removed no fault: mimalloc rounds them up to 32 MiB, a
size that it returns to the kernel as soon as it is freed.

This machine's host seems to take back memory that has been free for a while. At times it then supplied
only about 1 GB/s, with any number of threads, and only touching less would help.

## Finding keys

The index names keys, and each was looked up alone: about 7 µs, nearly all of it waiting for some twenty
reads from memory in turn. `Snapshot::get_each` takes 32 keys down the tree in step, so that the waits
overlap. Lookups fell from 3.3 to 0.8 core-seconds. A filtered scan fetches labels in the same way.

| One cache, one run each | Before | Keys in step | Also 60 KiB chunks | Also labels in step |
| --- | --- | --- | --- | --- |
| CPU for a node's list, flat out | 620 µs | 370 µs | 350 µs | 400 µs |
| `shard<N` over 400,000 pods, median | 64 ms | 67 ms | 68 ms | 50 ms |

Not built: postings that hold the record. They need no lookup, but every write would have to edit them.

## Decoding on bitmaps

[Object decoding](object-decoding.md) left one idea untried. `json/outline.rs` checks the grammar of
compact JSON with bit operations on 64 bytes, and the scanner then jumps over what it does not need.
`fearless_simd` picks the instructions at run time; these figures are with AVX-512, best of 40 passes.

| µs an object | Pod, 5.0 KB | With managedFields, 7.3 KB | Spaced, 5.4 KB | Lease, 307 B |
| --- | --- | --- | --- | --- |
| Scanner alone | 2.95 | 5.57 | 3.56 | 0.26 |
| Bitmaps first | 2.37 | 4.02 | 3.80 | 0.36 |

The hope was half; the gain is a fifth, and small or spaced objects lose a little. The scanner still
decides whatever the bitmaps do not vouch for. A test compares the two on every text of up to six tokens,
and the `object` fuzz target ran 25 million inputs with no fault.

It was removed in 40147da, once clusters could store [protobuf](protobuf.md). Measured again, a pod took 2.68 to 2.78 µs with it
and 2.87 to 2.96 without, which does not pay for a second validator and a second SIMD library.

## Memory, before values were packed

The peak was 3.2 GB for 2.1 GB of live data, against a goal of about 2.9.

- With no reader, a cache holds 1.22 times its live data plus 110 MiB. Most of that ratio is mimalloc's
  size classes, which are up to 25% apart.
- Readers add about 500 MiB. At a quarter of the size, mimalloc had 678 MiB allocated at its peak and
  897 MiB committed. Each of 32 threads keeps partly used pages of every size, and huge pages make all
  of them resident.

| Tried at a quarter of the size: 500 MiB live, 2,000 agents, 7 controllers | Resident, MiB |
| --- | --- |
| As it was | 1,034 |
| Collecting ten times as often; keeping no full pages | 1,023; 1,033 |
| Purging parts of huge pages; no huge pages | 975; 917 |
| Eight worker threads instead of 32 | 862 |
| **Chunks of 60 KiB instead of 256** | 1,011 |

hyper also doubled each connection's read buffer to 16 KiB, because its first read held only the bytes
that had been sniffed for HTTP/2. The first read now takes the whole request.

Memory levels off. At 6,000 writes a second with a window of 5 s (150 MiB), it went from 1,173 to 1,181 MiB
over the last 50 s. It does not fall after a storm: the window grows into what was freed.

None of that was enough. [Packing the values](packed-values.md) was, and it also made clearing pages ahead of a refill needless.

## Catching up

After freezes of 2 s and 20 s, a cache caught up at 10.4 and 8.9 times the write rate (goal: 10).
Decoding is 3% of its CPU then, so moving that to another task would gain nothing. The largest part,
28%, is the kernel clearing pages for the window, which in these runs is still in its first minute
and growing. A full window should reuse its memory; that was not measured.

## Not settled

- Holding the controllers back for 0.4 s so that the agents go first. The agents' p99 then followed
  the last refill by 0.15 to 0.18 s, against 0.17 to 0.47 s. But in all the short cases one cache had
  finished well after the others, so this shows nothing yet. It is worth a run on an idle machine.
- Replaying the feed while the index is built is kept, but not proven: the step from "copied" to
  "filled" takes 30 to 45 ms on a calm machine, and there is no calm figure from before.
