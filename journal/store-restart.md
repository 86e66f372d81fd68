# Restoring a snapshot that includes history

**Superseded** by [large-store](large-store.md): a member now packs values while it loads them, which the last section here rejects, and it uses no huge pages.
So none of these figures is current. Rebuilding the history, and not replaying it, still stands.

**Problem.** A snapshot holds the state at the window's floor and every event since, so that watchers
resume across a restart. The first version bulk-loaded the state and replayed the events. Unpacking
was already parallel, and I expected replay to cost 3 µs an event. It cost 11: each event searches
the tree through cold memory, and after each checkpoint it copies a leaf, which touches 28 reference
counts.

| Option | Cost | Drawback |
|---|---|---|
| Replay (0241c14) | One search and one copied path an event, on one core | Too slow: below |
| Keep no history in snapshots | None | A restarted member could serve no resuming watcher or cache backfill |
| Link events to their previous versions, and keep no past states | One hash lookup an event | A read of an old revision would undo the whole window |
| The same, and bulk-load up to 32 past states in parallel | As above, plus 32 trees at most | A read of the past undoes more events than usual, until those events are trimmed |

**Choice: the last** (`mvcc/src/snapshot/rebuild.rs`, 61e85ee). The format did not change.

`cargo run --release -p tidemark-mvcc --example state_timings -- 400000 BYTES EVENTS`, chunks in memory:

| 400,000 keys | Replay | Rebuild | Machine |
|---|---|---|---|
| 5 KB, no events | 0.50 s | | 32 cores, load 27 |
| 5 KB, 400,000 events (4 GB) | 5.0 s, 7.1 s | 4.1 s | load 27, 65 and 82 |
| the same | | 0.70 to 0.92 s | idle, three runs |
| 300 B, 4 million events | 46.6 s, 38.4 s | 5.6 s | load 27, 65 and 82 |

On the idle machine, reading the oldest revision after a restore took 116 to 154 ms, and writing the
4 GB snapshot 3.5 s of one core.

A whole member with 2.1 GB live and 1.6 GB of history went from SIGKILL to `/readyz` in 2.9 and
3.0 s at load 53. Two thirds of the samples were on the loading thread, which replays the log, and
the largest single cost there was the kernel clearing fresh pages.

**Also found.** Dropping a replaced history took 0.6 s (5 KB) and 9 s (300 B) on the thread that
applies writes. It is now dropped on another.

## A member killed during a storm came back slower

**Problem.** In `leader-killed` the member was ready after 3.0 to 4.3 s, where d9b89de had taken 1.4 to 1.7.

**Cause.** The storm had nothing to do with it. The killed member held a snapshot of half the pods, and a gigabyte of
commands in its log, which it replayed on one thread with 71% of the samples in the kernel clearing pages. In d9b89de
a snapshot was due after 256 MiB of commands, or the last snapshot's size. Since the log is compressed (118c676), a
command counts for a quarter of its length, so a bulk load may leave four times as much to replay.

I first blamed the snapshot's pace, which judged the log's growth by compressed bytes and so rested through any burst.
That was a fault too, but with it corrected the member still had the same gigabyte to replay.

**Fix** (e641e65, 6820066). Counting whole lengths again would bring snapshots nearly three times as often, and they
[show in p99](write-path.md#the-tail-of-a-consistent-read), so replay was made cheaper instead.

- Trigger and pace share one measure of growth, counted from the last snapshot that was finished.
- A backlog, on disk or from the leader, is unpacked and its values copied on all cores, 128 MiB at a time, into
  memory cleared as for a [refill](hot-paths.md#each-huge-page-was-cleared-four-times). Only the tree is edited in
  order. Restoring a snapshot clears memory in the same way.

Loading that same directory, alternately, at a load of about 50: 5.2 and 3.2 s before, 1.1 and 1.2 s after. About
half of what remains is searching the tree. Looking up 32 keys in step, as a list does, is the next thing to try.

**The regression is only partly gone.** On the idle machine, with values packed as well, `leader-killed` gave 3.6 (the
machine's first run), 2.2 and 2.1 s, and 3.4, 2.6 and 2.4 s with 32 worker threads. d9b89de was not run again.
Shared, one directory loaded in 2.8 s and then in 1.4, the difference being the kernel's time to supply memory, and
catching up took 0.6 s more.

## Packing values while a snapshot loads

A member loads its snapshot unpacked and packs it afterwards. A prototype chose bases in order on the loading thread, so
that a seed still replays, and packed each block on all cores as it arrived. The `timings` example with 200,000 values
of 5 KB, alternately, on a machine at a load of about 40:

| | Packed afterwards | Packed while loading |
|---|---|---|
| Growth of resident memory | 949 to 963 MiB | 338 to 347 MiB |
| Seconds on 8 cores | 0.84, 0.70, 1.16, 1.11, 0.56, 0.98 | 0.93, 0.83, 0.85, 0.88, 0.98, 0.90 |
| on 4 | 0.90, 0.27, 0.28 | 0.65, 0.77, 0.49 |
| on 2 | 0.30, 0.67, 1.64 | 0.79, 1.11, 1.39 |

**Not kept.** It takes a third of the memory, but is no faster: it lost 7 of 12 pairs, and its best time is nearly twice
the best without it. The wide spread without it is probably the kernel's time to supply memory. A whole member, which
also replays its log unpacked, was not measured, nor were real pods or more cores. The prototype was not committed.
