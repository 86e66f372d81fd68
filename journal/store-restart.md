# Restoring a snapshot that includes history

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

`cargo run --release -p tidemark-mvcc --example timings -- 400000 BYTES EVENTS`, chunks in memory:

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
