# Sending a value as it is held, with its outline

Values are [no longer packed against bases](no-shared-bases.md), which let callers read each other's bytes.

[One record](one-record.md) has since moved packing and outlining to the write path, and into the files. The code stands.

**Result.** A member keeps an outline with each value that it packs, and a cache takes the value in without unpacking or decoding it.
Values are packed in a code of our own. All three goals for a copy's cost are missed.

| For each of 400,000 pods in protobuf | c3b6403 | a83c0ce | Ratio | Goal |
| --- | --- | --- | --- | --- |
| The member sends it, µs | 7.8 to 8.3 | 6.0 to 6.1 | 0.74 | 0.33 |
| A cache takes it in, µs | 9.7 to 10.3 | 4.8 | 0.48 | 0.25 |
| A cache's memory, bytes | 2,990 to 3,010 | 2,570 to 2,580 | 0.85 | 0.65 |
| On the wire, bytes | 630 to 632 | 533 to 535 | 0.85 | 1 |

These are three alternating runs of `scripts/refill-cost` on an idle 32-core EPYC. In the same runs of `tidemark bench restarts`, agents relisted in 0.58 to
0.71 s against 0.78 to 0.92, and controllers in 3.7 to 4.4 s against 4.2 to 4.9. But a83c0ce also has other changes, a new HTTP/2 server among them, and its
p99 from write to event was worse: 9.6 to 10.4 ms against 6.9 to 8.0. We did not find out which change did that. 10 GB was not measured.

This replaces the choice of LZ4 in [packed-values](packed-values.md). The rest of that entry stands: values are still packed in
the background, against one base for each directory.

## The problem

A profile of c3b6403 copying 200,000 pods in protobuf, as shares of each process:

| The member | | The cache, without page faults | |
| --- | --- | --- | --- |
| zstd over the LZ4 codes | 50% | Checking and decoding the object | about a third |
| Copying codes, and finding the parts of the base that they use | 18% | Unpacking LZ4, only to decode it | about a fifth |

The kernel's clearing of fresh pages took from a seventh to two thirds of the cache's time, depending on whether the host had taken them back.

## What each change gains

These figures are for each of 200,000 pods, and are medians of three starts that alternated, on a
32-core EPYC (family 26) with a load average near 200. The kernel's share in the cache varied tenfold, so it is left out.

| | Commit | Member, µs | On the wire | Cache in user mode, µs | Cache, bytes |
| --- | --- | --- | --- | --- | --- |
| Before | c3b6403 | 9.2 | 625 | 7.5 | 3,483 |
| Our own code, outlines, and no copy of a code before zstd | 34e1300 | 6.6 | 536 | 3.9 | 3,316 |
| Also 12 streams in place of 24, and 8 index builders in place of 32 | 8241c27 | 7.0 | 536 | 3.9 | 2,930 |

The first change landed as one. Its code alone, in one thread on 20,000 pods:

| | Bytes held | In zstd runs | zstd, µs | Pack | Unpack |
| --- | --- | --- | --- | --- | --- |
| LZ4, protobuf | 1,375 | 616 | 2.6 | 11.3 | 0.8 |
| **Our code** | 1,089 | 476 | 1.8 | 8.3 | 0.8 |
| LZ4, JSON | 1,409 | 688 | 3.3 | 9.2 | 1.3 |
| **Our code** | 1,013 | 461 | 2.0 | 11.2 | 1.1 |

So outlines and bases cost 60 bytes on the wire, and the outlines give most of the cache's gain. The base is now a longer value than the median,
which accounts for 76 of the 286 bytes saved in protobuf.

One node's slice went from 1,075 to 954 bytes a pod. With pods of random letters, which have no hexadecimal runs, a copy went from 67.7 to 67.5 MB
and a slice from 1,917 to 1,903 bytes a pod. Every pairing of old and new members with old and new caches and edges gave the same lists.

## Options that lost

| Option | Why not |
| --- | --- |
| zstd at level -2, with no Huffman stage | Halves zstd's time for 45 more bytes. But random text would grow by up to a third, and it has no bytes to spare |
| zstd at level -4, with Huffman | About a fifth of zstd's time, within the noise, for 45 more bytes and an experimental interface |
| A zstd dictionary for each value, sent with no further compression | Measured earlier at 790 bytes before keys and outlines, and 4 µs to read. The wire would grow by half |
| A base for each family of replicas | Not built. A node's pods belong to different families, so each pod of a slice would bring a whole base |
| Keeping compressed runs ready | Not built. At 3,000 writes a second a tenth of the pods changes in 13 s, so it would cost about a quarter of a core for good, to save three core-seconds in a restart |
| An arena for each block | Not built. One live value would keep its whole block, so a cache under writes would hold two copies |
| Packing and outlining on the write path | Not built. It would remove the background packer, and add about 13 µs to each write of a pod |

We had guessed that shorter copies and more candidates would shrink the code much. Copies of 6 to 8 bytes and 4 to 24 candidates all gave 1,082 to 1,099 bytes.
Of those, 470 are steps.

## What stops it

- **The member** spends 55% in zstd, which is the price of not sending more bytes. Caches that restart together share that work.
- **A cache** spends about 1 µs in zstd and 0.3 checking codes. The rest is four allocations, the index, and touching fresh memory.
- **Memory.** By our count a pod takes about 1,970 bytes: 1,290 of code, 224 of record, 80 of key, 160 of labels and fields, 155 of postings and 60 of bases.
  Each further pod adds about 2,200, probably because the postings are gathered before they are sorted, and a cache starts from about 150 MB.

## Outlines

A member outlines the collections that need no configuration, under `/registry/`. An outline names the release and the definition that made it. A cache
with another passes over it and decodes, so it is slower during an upgrade, for declared kinds, and for values under 1 KiB, which are not packed.
Outlines are in no file: a member makes them again as it loads. Caches keep none, since they hold the same facts decoded.

## Small values

`--history-bytes` and `--window-bytes` counted events and not the tree nodes that checkpoints keep. For 200,000 scattered writes of 16 bytes, 54 MB were
counted and 125 MB allocated. Each event then counted 384 bytes more (1de1474), and [now 512](bugs/small_values_pass_sizing.md). Spacing checkpoints further apart would have removed that cost, but a read of
the past would then undo up to 150,000 events.
