# A deflate encoder of our own

**Result.** `crates/deflate` compresses the simulator's pods in 0.27 to 0.28 of the time of zlib-rs at level 2, into 7 to 13% fewer bytes. It is safe Rust,
so every build has it. In a whole cache, a gzipped pod costs 0.35 to 0.5 of what it did at c3b6403, and up to 0.64 for agents in JSON. The goal was 0.33:
[what is left](#what-is-left) is mostly outside the encoder. This replaces the levels of gzip in [whole-nodes](whole-nodes.md).

All figures are processor time on a 32-core EPYC (family 26) with a load average of 100 to 270. Times moved by half from one minute to the next, so compare
only within a table.

## The problem

zlib-rs took over half of a gzipped relist. A controller's first list cost 21 µs for each pod of 580 compressed bytes, which is under 30 MB/s for each core, and at most
eight blocks were under way for a reader. That fits the 30 to 60 MB/s that a controller got from a busy cache with an idle link.

## The options

Bytes and µs for each object, in blocks of 128 KiB. An agent's pods belong to different apps, and are in blocks of 60 KiB. "Schemas" are
Kubernetes' own OpenAPI schemas and test objects, as text that the simulator did not write.

| | Pods, protobuf | Pods, JSON | An agent's pods, protobuf | Endpoint slices, protobuf | Secrets | Schemas |
| --- | --- | --- | --- | --- | --- | --- |
| zlib-rs 2, as before | 571; 14.5 | 706; 15.9 | 876; 20.3 | 925; 25.1 | 1,802; 36.8 | 415; 11.3 |
| libdeflate 1 | 557; 12.2 | 702; 14.9 | 865; 15.4 | 902; 18.5 | 1,796; 15.6 | 389; 6.7 |
| sirocco 1 | 595; 6.9 | 735; 8.4 | 883; 10.2 | 917; 12.7 | 1,808; 7.1 | 422; 7.9 |
| **Ours, quick** | 531; 3.9 | 611; 4.4 | 845; 7.1 | 888; 7.0 | 1,799; 5.9 | 392; 4.5 |
| The smaller of zlib-rs 6 and 9, as before for fleets | 510; 58 | 585; 81 | 786; 93 | 874; 105 | 1,799; 101 | 333; 67 |
| sirocco 9 | 502; 19 | 538; 27 | 774; 31 | 840; 36 | 1,795; 25 | 335; 25 |
| **Ours, thorough** | 492; 61 | 543; 73 | 761; 104 | 819; 128 | 1,795; 55 | 333; 64 |

zlib-rs 1 made pods a third larger than level 2, or more. ISA-L had halved a controller's cost at the same size, but needs nasm, so only releases could have had it.
libdeflate has no sync flush, and sirocco takes no dictionary, which events need. For fleets, sirocco 9 is three times as quick as our thorough search. We kept ours
because their links are the limit, and a block is compressed that way only after 128 readers.

A single event, with the one before it as its history:

| | Pods of one app | Unrelated pods | The same in JSON | Endpoint slices |
| --- | --- | --- | --- | --- |
| zlib-rs 2, as before | 635; 27 | 899; 37 | 889; 37 | 935; 34 |
| **Quick** | 626; 14 | 895; 17 | 846; 18 | 921; 15 |
| zlib-rs 6, as before for crowds | 603; 32 | 857; 40 | 766; 43 | 896; 37 |
| **Thorough** | 595; 61 | 846; 88 | 765; 108 | 871; 85 |

So a crowd's event costs over twice as much to compress, once, and is up to 3% smaller for each of its watchers.

## Why it is quicker

An object is long copies of an earlier one, with identifiers between them that match nothing. The quick search indexes few positions inside a
match, and takes no match under six bytes, since four hexadecimal digits are cheaper as literals. Literals, lengths and distances are one kind of token, so
counting and writing them has no branch to mispredict. Each row below was measured by taking it out, or changing it, on pods in protobuf and JSON.

| Choice | Gain |
| --- | --- |
| More bits of the hash in each entry, so that a miss does not read the earlier text, and no skipping | A fifth of the time, and 2% of the bytes in protobuf |
| Trying the last long match's distance again | 2% and 9% of the bytes |
| Indexing every 64th position inside a match | 1% and 3% |
| Extending a match backwards | 1% |
| A second guess, for lone events only | 2% and 4% on unrelated pods |

| Tried and dropped | Why |
| --- | --- |
| Skipping ahead faster in long runs of literals | The search then indexes too little to find its way back. With a step more for every 8 bytes, pods were twice as large |
| Trying only every second position | A tenth less time for up to 6% more bytes |
| AVX2 and BMI2 | No gain |
| Putting compressed blocks side by side in slabs, and fixed sizes for all buffers | We guessed that the allocator's size classes caused the page faults of a first list. Neither time nor resident memory changed |

## In a cache

80,000 pods without writes. One client lists each node's pods, and then all pods. These are medians of three alternating runs of c3b6403 and a build with 5c74c6b, which also has
other changes of the same hour.

| µs and bytes for each pod | Protobuf, before | After | JSON, before | After |
| --- | --- | --- | --- | --- |
| Agents, gzip | 27.4; 950 | 11.2; 875 | 26.3; 1,014 | 16.7; 899 |
| Agents, plain | 4.7 | 4.1 | 6.7 | 7.4 |
| The first controller, gzip | 17.7; 578 | 6.7; 538 | 19.6; 715 | 8.2; 619 |
| Its list took, s | 1.59 | 0.52 | 1.88 | 1.04 |

An earlier single run gave 0.44 and 0.45 for agents, and 0.49 and 0.35 for the controller.

- An agent's answer is now compressed in pieces of 240 KiB, not 60 (7e716d5). That alone took it from 917 bytes to 875, and from 976 to 899.
- A reader has 512 KiB under way for each core, up to 8 MiB, in place of eight blocks (7e716d5). That was not measured by itself.
- Each thread remembers where an event's block is, so most watchers find it without the cache's lock or an allocation (3dbd110). That was not measured.

`tidemark bench restarts --scale 0.2` with shortened phases, every answer checked. On so busy a machine the seconds say little, and they include the other changes.

| The relist, two seeds each | With gzip: c3b6403 | After | Without: c3b6403 | After |
| --- | --- | --- | --- | --- |
| The last of 20 controllers, s | 7.97, 4.48 | 5.65, 3.22 | 5.57, 8.90 | 3.28, 2.73 |
| The caches' core-seconds | 20.4, 11.5 | 10.6, 8.1 | 11.9, 9.7 | 8.2, 4.6 |

Nothing here changed plain lists, whose time is mostly the kernel's and unpacking. In one run of `nodes --scale 0.05`, the relist of services and endpoint slices took 5% fewer bytes.
Its two controllers got 5% more. We did not trace that; their count includes live events, which a stream that keeps up gets uncompressed.

## What is left

| Share of the cache's time, protobuf | Agents | The first controller |
| --- | --- | --- |
| The encoder | 38% | 30% |
| Unpacking values | 10% | 8% |
| Looking keys up, which a list in protobuf does twice | 13% | |
| The kernel clearing fresh pages for the kept blocks | | 46% in this run, and 12% in another |

Finding, rendering and sending an agent's pod without gzip costs 0.15 to 0.28 of the old total, so 0.33 would leave the encoder 1 to 5 µs.

## How it is checked

`crates/deflate/tests/inflaters.rs` joins pieces of generated texts, cut anywhere and with any history, and has three independent inflaters read them. Each of seven
planted bugs failed it: a window one byte too long, a remainder too short for a match, two limits on code lengths, an overflow of the bit buffer, a repeat with
nothing before it, and a match extended over the one before.
