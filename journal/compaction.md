# Compaction, and what a full store refuses

**Problem.** Memory must level off with default settings, freeing history must not show in write
latency, and a watcher that is a moment behind must not be cancelled by a race with a compaction.

## Who frees history

| Option | Why not, or why |
|---|---|
| Free it inside Compact | kube-apiserver compacts five minutes at once. Freeing 400,000 events with their state took 0.6 s here, all of it a stall |
| Each member frees a little at each publish, up to a mark set by its own timer | An idle member never publishes, so never frees. A member replaying its log has no timer yet, and would hold the whole log's history. Members' snapshots differ |
| A thread that locks the machine and trims | The same replay problem, and a lock on the write path |
| A `Trim` command from the leader, 1,024 events at a time, 3 s after the compaction | Chosen. It costs a log entry a step. State stays a pure function of the log, which the model test checks byte for byte |

One step takes 0.34 to 0.36 ms at the median and 6 to 8 ms at worst (`examples/timings.rs`, 5 KB
values, idle machine, three runs). Steps are proposed one after another, so writes interleave.

The default age is ten minutes and not five, so that kube-apiserver's own compaction, which trails by
five to ten, does not keep finding its revision gone. At Tidewater's peak the 2 GiB bound comes first.

## The quota

etcd raises an alarm that refuses every put until an operator clears it, so a full store also stops
node heartbeats. Ours refuses only growth, and checks before proposing: a limit inside the state
machine would have to be replicated, or members with different flags would diverge.

My first version compared against applied state alone. A hundred concurrent puts of 1 MiB under a
10 MiB quota then stored 85. It now counts the growth of writes in flight.

## Backpressure

A bound of 256 MiB of waiting writes looked generous and harmless. On a starved machine that could
commit 13,600 writes a second, offering 30,000 gave 2,000 a second acknowledged in time, and nothing
was refused. A small fixed bound would refuse writes during every election instead. So the bound
drops to 32 MiB while the latest successful write took over 500 ms.
That is tested under simulated time; the overloaded run was not repeated.

## Where write latency stood

Commit 1555e75, before the log was compressed. `tidemark bench writes-small` and `writes-large`: three
members on one disk, 32 idle cores, ranges of three runs.

| | 300 B | 5 KB, 2 GB live |
|---|---|---|
| p99 at 3,000 a second | 3.1 to 3.4 ms | 12 to 21 ms |
| p99 at 15,000 | 4.7 to 12.6 ms | 18 to 42 ms |
| p99 at 30,000 | 7.5 to 20 ms | 35 to 124 ms |
| 256 writers, flat out | 34,000 to 44,000 a second | 23,000 to 28,000 a second |

The 5 KB tail is high even at 3,000 a second, just after loading, so the write rate alone does not
explain it. Three suspects are not yet told apart: snapshots syncing to the same disk, deleted
segments on a file system mounted with `discard`, and first touches of memory, which were a quarter of
all samples while history grew. [write-path.md](write-path.md) takes it from there.

## Fast overwrites of large values

**Problem.** Overwriting 143 MiB of 1.5 MB values at 150 to 530 MB/s took a member to 4.6 to 8.8 GB against a documented 3.3, and its
disk to 19 GB. Reading the code gave four causes, which I did not measure apart.

| Cause | Change (7ee7878) |
|---|---|
| History waited 3 s to be trimmed, however much that was | No delay beyond 192 MiB over the limit, unless a delete put it there |
| A snapshot held its whole view until it was done | It holds only the records that it has yet to write |
| Nothing tied the writers to the snapshot's progress | Commands may get ahead of it by half of `--snapshot-log-bytes`, counted before compression |
| Old files were freed at about 300 MB/s | No rests while the log grows quickly |

I considered holding writes at admission while history is too large. A single large delete would then stop all writes, and the
compaction that ends the wait needs a later write.

One member, 45 s each: at 150 MB/s, 2,819 MiB of memory and 5,961 of disk. Offered 600 MB/s, it took 448, with 2,998 and 7,886 MiB.
No write failed.

My first version trimmed all of the excess in one command. On 100,000 small events that stopped the applier for 60 to 210 ms. A step is
now 1,024 events, or twice what was written during the step before (756ae45).
