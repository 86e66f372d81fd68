# An edge's window for a passed-on answer

**Result.** The edge tells the full cache how much of each answer it may send, and sizes that by the path. A controller behind an edge 100 ms away loads 200 MB in 9.0 s, against 8.0 s directly.
At 3f3ded34 it had half after 70 s. It stands.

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
