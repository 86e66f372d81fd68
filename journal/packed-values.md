# Holding values packed

Values are [no longer packed against bases](no-shared-bases.md), which let callers read each other's bytes.

[Records](records.md) has since replaced LZ4 with a code of our own. [One record](one-record.md) supersedes who packs and when, and how a base is replaced. The rest stands.

## The problem

A cache took 3.2 GB for 2.1 GB of objects, against a goal of about 2.9, and tuning the allocator had
[gained little](hot-paths.md). Then we started three caches again and again against one idle store. The same
refill took 0.5 s or 3.5 s, with the same 7 core-seconds of our own code and from 1 to 33 in the kernel. The
virtual machine's host takes back memory that has been free for two seconds, and supplies it again slowly. So the
one dependable way to restart faster was to touch less.

## Which code

60,000 of the simulator's pods, 5 KB on average; µs a pod on one busy Zen 5 core.

| | Ratio | Pack | Unpack in key order | At random |
| --- | --- | --- | --- | --- |
| A plain copy | 1 | 2.9 | 0.3 | 0.8 |
| **LZ4 against one other pod** (`lz4_flex`) | 3.5 | 6 to 7.5 | 1.0 | 2.1 to 2.7 |
| The same in C, with the base indexed once and at its fastest | 3.5 | 5.5 | 0.8 | 2.2 to 2.6 |
| LZ4 against a trained dictionary of 60 KB | 3.5 | 20 | 1.2 | 2.3 |
| zstd 1 against one other pod | 5.8 | 11 | 3.6 | 6.7 |
| zstd 1 against the trained dictionary | 5.9 | 8 | 3.1 | 3.9 |
| zstd 1 in blocks of 75, with no access to one pod | 10.8 | 4.9 | 1.0 | 80 |

A value is packed once and unpacked for every answer, so LZ4 won. We had expected neighbouring pods to make much
better bases than distant ones. They do not: what pods share is mostly their field names. So a whole directory has one base.

## Who packs, and when

Tidewater on 32 idle cores, three runs each.

| Design | Commit | Agents' p99, s | Last controller, s | Cache, GB | Member, GB |
| --- | --- | --- | --- | --- | --- |
| Not packed | `3c79189` | 1.45 to 1.48 | 3.76 to 3.87 | 3.2 | 2.9 |
| A member packs each block of a refill, and a cache each event; 12 streams | `ca794e5` | 1.62 to 1.69 | 4.29 to 4.43 | 1.6 | 2.9 |
| The same on 24 streams | | 1.40 to 1.49 | 4.11 to 4.24 | 1.6 | 2.9 |
| **Both servers pack in the background** | `be54d38`, run at `589f385` | 1.12 to 1.24 | 3.34 to 3.72 | 1.6 to 1.7 | 1.6 to 1.7 |

The first three rows alternated; the members' figures in them are from other runs. The last row also has
[agents going first](admission.md), which alone gave 1.31 and 3.39 s, so packing's own share is about 0.15 s for
agents and nothing for controllers.

Our first design saved the memory and no time, since packing cost the members 6 core-seconds in the middle of the
storm. Packing on the applier instead would have added a quarter to each large write. So a value now changes its
form in place, 250 to 500 ms after it arrived. By then its watchers have had it, and a refill sends what the member holds.

Where memory is slow to come, the gain is larger. On the shared machine, three caches at once filled in 1.6, 3.2 and
4.0 s unpacked, and in 0.6 to 1.4 s with the first design (nine runs, not alternating, and one later run of 3.7 s).

## What went wrong

- The packer held a view while it slept, and so kept trimmed events alive. A test of stalled watchers caught it. It
  now holds records weakly.
- Answers to writes had shared their values, and now each held a copy: 5 GB in one test. They are
  [written from the records](large-reads.md) instead. Values over 256 KiB stay unpacked, for their readers to share.
- A directory's base was whichever value came at the right moment. In 3 of 18 runs a cache took 1.85 GB and not 1.6,
  and in one of them the stores sent half as much again. We think that the base was a long pod, cut short.
  It is now the median of fifteen.

## What it costs

- Reading a cold value takes 1 to 2 µs more. The caches' storm took 55 to 57 core-seconds against 53 to 55.
- Data that does not compress gains nothing, so every limit still counts unpacked bytes.
- A base outlives its key and is sent to caches. It therefore comes from the value's own directory, and never from a secret.
- A cache in front of etcd, and a member that loads its snapshot, first hold everything unpacked.

## Huge pages

With a third of the memory we hoped to do without them, and without the code that works around their races. With
them off, a restart took as long (1.16 to 1.36 s), a steady cache 1.15 to 1.33 cores against 0.87 to 0.97, and write p99 6 to 10 ms
against 4.5 to 5.4. They stay. Clearing them ahead of a refill made no difference any more (1.11 to 1.14 s with, 1.12 to 1.24 without)
and left in `74fce8a`.

## Not disclosing a base

A base outlives its key, and `Scan` used to send it whole, so any reader could see the start of a deleted value.

| Option | Drawback |
| --- | --- |
| Send packed values only to caches | Without TLS everyone counts as one, and the remnant still leaves the server |
| Repack a directory when the base's key changes | Every value of the directory is rewritten, again and again |
| Zero the bytes of the base that the block's values do not refer to | The sender walks each LZ4 block, and a cache keeps one base for each block |

We took the last. What is sent is then contained in live values, and the format is unchanged, so older caches read it.
