# An edge's window for a passed-on answer

**Result.** The edge tells the full cache how much of each answer it may send, and sizes that by the path. A controller behind an edge 100 ms away loads 200 MB in 9.0 s, against 8.0 s directly.
At 3f3ded34 it had half after 70 s. On one machine, controllers relist through edges in 0.66 of the time, which misses the goal of 0.55. It stands.

## The problem

With HTTP/2 windows of 8 MiB, [stalled readers filled an edge](bugs/stalled_lists_freeze_edge.md). With 192 KiB, [a distant edge starved a controller](bugs/remote_edge_starves_controller.md),
and even on one machine controllers [took 10 s where they had taken 6](cost-of-fixes.md). The `h2` client gives all streams of a connection one window.

## The options

Only the last was built. The others were judged by reasoning.

| Option | Why not |
| --- | --- |
| A connection for each read, sized by TCP | The memory is the kernel's, under no budget. Each read costs a handshake and a file |
| A few wide connections beside the narrow ones | Nobody knows at the start which read will be large, and a watch would keep its place for hours |
| Changing a connection's window with SETTINGS | A stalled stream on that connection gets the window too |
| An HTTP/2 client of our own | Several hundred lines that need fuzzing, for one frame |
| **Limits in the request's body,** which a watch kept open already | It also lets the edge take a limit back, which HTTP/2 cannot |

## The rule

The full cache marks a chunk that had to wait for the limit. If the edge's client was waiting for that chunk too, only the window stood between them, and it doubles. So no round trip is measured,
and neither a slow client nor a slow cache makes it grow. It never exceeds half of what the client has taken, because the buffers of a client that reads nothing take the first few hundred kilobytes.
It halves in each second without such a mark, so a quiet watch gives everything back.

Growth comes from 256 MiB, an eighth of what is free at a time. A client that stalls with a wide window keeps that memory until another is short of it, and is then ended.

Chunks are no longer copied behind their lengths, nor out of their frames.

## What it gains on one machine

`restarts --edges 4`, with shorter phases before the relist. Three alternating runs on 32 cores that ran nothing else. 6258d90c has other changes too, among them the fair queue and a packed feed.

| In the relist | 3f3ded34 | 6258d90c |
| --- | --- | --- |
| Last controller, s | 11.0, 10.6, 10.3 | 6.7, 7.0, 7.2 |
| Edges, core-seconds | 90, 88, 86 | 57, 60, 62 |
| Full caches | 75, 73, 71 | 54, 56, 56 |
| Write p99, ms | 20, 22, 21 | 46, 43, 39 |

By itself, at a quarter of the size on 16 cores, the change took the last controller from 2.23 to 1.64 s, and the edges from 10.1 to 6.8 core-seconds (one run each).
The window and the saved copies were not timed apart. We did not profile the writes' p99. The machine is busier now, with 25 cores in use.

**What is left is not the window.** Twenty controllers take 40 GB uncompressed, and an edge must receive and send them over loopback, at 0.61 core-seconds a GB.
In a profile at 0.4 of the size, that floor was 9.8 of the edges' 10.5 core-seconds, and 69% of their time was the kernel's. The full caches took 13.3, of which unpacking was 21%, the kernel's network 18%,
and page faults and the allocator 15%. At full size the edges take 2.4 times their floor, and we have no profile of that. Wider windows may no longer fit the processor's caches.
