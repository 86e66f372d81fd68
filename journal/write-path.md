# Where a write's milliseconds go

**Problem.** At 3,000 writes of 5 KB a second, p99 was 12 to 21 ms, and a store spent a core.

**Method.** Profiles by thread, a log line for each sync or apply over 4 ms, and one binary with a
switch for each idea. "Idle" below is 32 idle cores with 150,000 pods, two runs of each variant.
"Shared" is a virtual machine with other work, where only large or repeated differences count. All
three members use one disk (ext4, no journal, `discard`).

## Before and after

Shared, 400,000 pods, 3,000 writes a second with snapshots and compaction running
(`--history-bytes=64MiB`), two alternating runs. The later build (b15f7aa) also holds other changes
of the same hour.

| | Before | After |
|---|---|---|
| p50 | 2.39, 2.57 ms | 1.67, 1.73 ms |
| p99 | 10.8, 13.2 ms | 8.9, 10.3 ms |
| p99 in the 3 s after loading | 30.7, 14.2 ms | 8.1, 8.2 ms |
| A restarted follower is ready | 1.91, 1.85 s | 1.45, 1.49 s |
| Cores, leader | 1.64, 1.76 | 1.64, 1.71 |

Idle, p99 was 2.9 to 3.3 ms at 3,000 a second (no snapshot fell in that phase), and 7.7 to 9.4 ms at
15,000 with snapshots running. The first run on that fresh machine gave 5.3 and 12.6.

## Kept

| Change | Evidence |
|---|---|
| The log overwrites zeroes (d725e33) | One sync: 0.48 ms appending, 0.25 overwriting, 0.23 with `O_DIRECT` (medians, shared). Write p50, idle: 2.2 ms to 1.8 or 2.0 |
| The engine is a task, not the main thread's future (cf5d559) | Context switches led the profile. p50 2.08 ms to 1.51, flat out 24,800 to 30,000 (shared, one run each) |
| A search reads all of a cold node's keys at once (78d3575) | Searching was 38% of the applier. `examples/timings.rs`: 9.3 to 10.2 µs a write, then 6.1 to 6.2 |
| Files are freed 1 MiB at a time (234b003) | Worst sync beside a 256 MiB unlink: 16 and 34 ms; beside truncation in 2 MiB steps: 7 and 12, which was that machine's background |
| The applier publishes after a quarter as much work (418ff57) | Flat out, idle: 32,000 to 36,600 and 37,900. Writers waiting on one long batch had left the pipeline empty |

An earlier test of zeroes had found nothing. It ran each kind in turn on a busy machine; this one
interleaved them. The format did not change, since zeroes read as a torn tail. Padding is at most a
quarter of the file, so a byte flipped at random by the simulation can now land in it harmlessly.

## Tried and dropped

**Mapping memory ahead of writes** (cf5d559, removed in b15f7aa). History grows by all that is
written, and the first touch of a huge page took 0.6 ms at the median and 18 ms at p99 (shared). A
thread called `MADV_POPULATE_WRITE` on the 128 MiB above the newest values. It moved 99.9% of page
clearing off the other threads, and I landed it on that profile. That was a mistake. Idle, it changed
no latency. Shared, in the 3 s after loading 2 GB, p99 was 65 to 71 ms with it and 8 to 10 without.
I did not find out why; the advice holds the address space's lock, which is my suspect.

| Also tried | Result |
|---|---|
| Mapping ahead on eight threads during a replay | Ready in 1.5 to 3.1 s against 1.6 to 3.3: no clear gain |
| No log compression | Flat out 14,900 against 28,100, three times the snapshots, syncs of up to 81 ms (shared, one run). Compression stays |
| No huge pages | p99 of 120 ms at 15,000 a second (shared, one run) |
| A runtime of its own for the engine | p50 1.62 ms against 1.51 as a task |
| Four worker threads | No change. One worker saves 0.3 core a member, but all bulk sending would share it |
| Snapshots that sync every 512 KiB, or rest three times as long | p99 at 15,000 of 7.8, and 8.1 to 8.3 ms: within the others' range |

## What is left

- **The tail at 2 GB.** Page faults still land on the applier. Copying values on another thread while
  the entry is being synced would hide some, and would take decompression (a quarter of the applier)
  with it. Members also snapshot at the same moment; staggering them would let the quorum hide one.
- **CPU.** At 3,000 a second nearly every write has its own entry, sync and messages. Five times the
  writes cost twice the CPU. Waiting to batch would trade latency for it.
- **A slow restart.** The 20 s seen once, at a load of 80 to 250, did not recur. The worst here was
  5.8 s: the member was killed before its second snapshot ended, and replayed on one thread, mostly
  waiting for the kernel to clear fresh pages. Catching up then took 0.4 s.
