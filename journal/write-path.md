# Where a write's milliseconds go

[write-cost](write-cost.md) supersedes the choice of three threads, and what is said here of grouping.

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

## Small writes against etcd: too many threads

**Problem.** At 300 B the store made 1.5 and 1.7 times etcd's writes (goal 2). With 64 writers a write took 1.4 ms
inside a follower: 0.74 for the leader's commit, 0.31 for the two extra hops, and 0.36 from commit to answer. A sync
took 0.3. Nearly every write had an entry of its own, and switching and waking threads led the profile, at 22%.

I expected the gain to lie in the protocol, and built two changes (c260dd1, removed in d2a3b04):

- **Grouped appends.** The leader holds entries until its sync ends, since they would wait for the followers' syncs
  anyway. That takes far fewer messages.
- **Followers commit.** The leader says how far it has synced. Of three voters, a follower that has synced as far
  knows that a majority has, two hops sooner. A read must then wait for all that the leader has synced, and so for a
  follower's disk.

Thousands of writes a second, idle, three alternating runs of 1.5 s each:

| | 64 writers | 256 writers |
|---|---|---|
| etcd | 11.9, 12.8, 13.3 | 26.2, 28.0, 29.1 |
| As it was, on 32 worker threads | 21.0, 22.2, 25.2 | 40.1, 54.6, 59.0 |
| Grouped appends | 21.8, 20.1, 23.0 | 51.7, 48.7, 53.7 |
| Followers commit | 24.7, 24.8, 25.4 | 59.2, 59.0, 58.6 |
| Both | 21.2, 22.4, 22.8 | 52.7, 52.1, 54.1 |
| Six threads | 23.8, 26.6, 26.7 | 57.1, 72.4, 75.1 |
| Three threads, and both | 27.5, 27.4, 27.6 | 63.9, 69.2, 68.7 |
| **Three threads** (f764511) | 30.2, 31.1, 32.6 | 76.6, 79.7, 80.0 |

With few threads, a task that is woken usually finds one awake. The earlier "no change" for four was one run on the
shared machine. Large answers are made on other threads, and the storm did not suffer: agents' p99 in `leader-killed`
was 1.27, 1.16 and 1.17 s with three, and 1.29, 1.17 and 1.14 with 32. A store that serves many readers itself may
want more (`--threads`); that was not measured.

Followers that commit gained a tenth at best, and would cost reads their independence of disks. Between distant
machines they would save a whole round trip, so measure there before trying it again.

A second sitting, with values packed, and p99 in ms:

| | Tidemark | p99 | etcd | p99 | Ratio of medians |
|---|---|---|---|---|---|
| 300 B, 64 writers | 28.2, 30.6, 29.2 | 4 to 5 | 11.9, 12.2, 12.2 | 10 | 2.4 |
| 300 B, 256 writers | 58.5, 72.3, 69.0 | 7 to 13 | 26.3, 27.0, 25.9 | 20 to 21 | 2.6 |
| 5 KB, 64 writers | 19.8, 21.1, 20.4 | 6 | 5.2, 8.0, 8.4 | 20 to 58 | 2.5 |
| 5 KB, 256 writers | 42.3, 45.1, 51.3 | 10 to 17 | 10.6, 15.4, 13.9 | 48 to 86 | 3.2 |

## The tail of a consistent read

`tidemark_raft_barrier_seconds` times the probe inside the store. At Tidewater's size it and the other histograms were
read every 3 s, beside 200 lists of one node a second.

**Page faults, where the host has to supply the memory.** Shared, the three appliers stalled for over 4 ms about
twelve times a second, and the caches' barriers more often than the probes. So I went back to mapping ahead
(af0cdee): three huge pages and not 64, only while the history is at its largest, and in caches too.

| Shared, one run each | Applies over 4 ms, in 3 s | List p50, ms | List p99, ms |
|---|---|---|---|
| As it was | 23 to 43 | 1.3 to 1.7 | 8.9 to 13.8 |
| No huge pages | 0 to 14 | 2.0 to 2.3 | 4.6 to 6.2 |
| **Mapping ahead** | 0 or 1 | 1.4 to 1.7 | 2.9 to 6.9 |

In the last row one further phase, hit by other work, had 8 and a p99 of 23 ms. The idle machine keeps its memory, has
no such stalls, and gained nothing: p99 was 4.4 to 6.9 ms with it and 4.2 to 5.4 without in the same phases, three runs,
always in that order. So it may cost a little there. Once values were [packed](packed-values.md), new ones reused the memory
of those just before them. List p99 was then 2.4 to 4.3 ms with it and 3.6 to 3.7 without (shared; a third run without it met
a load of 80), so it left in `c503a6a`.

**Snapshots still show.** Idle, with compaction running, over six runs:

| p99, ms | List of one node | Write | Write to event |
|---|---|---|---|
| Phases that began with no snapshot under way | 4.6 to 5.7 | 4.4 to 5.4 | 4.9 to 6.8 |
| With two or three, all on one disk | 5.0 to 6.9 | 4.8 to 6.4 | 5.6 to 7.8 |

At most 3 of 660 probes took over 4 ms in any phase, so the rest of a list's tail is in the cache and in the simulator's
reading of the answer. Three of those runs synced snapshots every 256 KiB and freed trimmed events on
another thread. Neither changed anything, and neither was kept.

## What is left

- **Snapshots** add about 1 ms to p99. Members still take them at the same moment. On separate disks, taking turns
  would let the quorum hide one; on the one disk measured here it could not.
- **CPU.** At 3,000 a second nearly every write has its own entry, sync and messages. Grouping them saved almost none.
