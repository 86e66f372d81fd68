# A watch is a row: our own HTTP/2 server

**Result.** Servers speak HTTP/2 through `net/src/http2`, and a watcher is plain data that its connection polls. A resumed watch and an idle one cost about
0.6 of what they did at c3b6403, and a crowd's write 0.7 to 0.9. The goals, which are nearer the floor, are missed: see the last section.
This stands, and supersedes point 5 of [whole-nodes](whole-nodes.md).

## The problem

[The roofline](roofline.md) put opening a watch at eight times its floor, writing to one at two and a half times, and holding a node at nine. Three faults
had the same cause, which is that hyper and h2 own the streams:

- Nobody outside can reset one stream, so the only way to free a stalled answer was to end its connection with all its neighbours.
- h2 ends a connection after about 35,000 unread small frames, which is what a burst of lease renewals looks like.
- h2 flushes after nearly every frame, so `net` had an executor, a gathering writer and a waker of its own to undo that.

## Options

From a prototype without rights or gzip, on the slow kind of machine:

| Built on | A crowd's write, µs | KB for a node | Fixes the faults |
| --- | --- | --- | --- |
| hyper, a future for each watch (c3b6403) | 37 | 193 | No |
| hyper, with a flat table of watches | 23.9 | 120 | No |
| h2 directly | 20.6 | 114 | The first |
| **Our own frames, under rustls and tokio** | not prototyped | | All |
| Our own frames and TLS records, a thread for each core | 14.6 | 21 | All |

h2 by itself was already at 1.4 times the floor and over the goal for memory, before any of the cache's work. So we did not build it in the cache, and went one
layer down. The server is about 1,300 lines, and knows nothing of watches: it polls `http_body::Body`, so gRPC and passed-on requests use the same rows.

TLS stays with rustls. Its unbuffered API would save a 4 KiB buffer, but copies each byte twice more and cannot choose a configuration by the hello.
Our own records would save about 4% of a crowd's write, by the profile, which is not worth a second record layer for TLS 1.2 and 1.3.

## How a row is woken

A row has a waker, and two wishes that it states whenever it is polled: a deadline, and a class of turn. The connection keeps one timer for the earliest deadline.
Whatever else concerns a row, such as a change of the connection's state, polls all of them. So a watcher needs no timer, and no future that waits for a closing.
HTTP/1.1 and WebSockets run in the same task, which is simply polled as a whole.

## What each change gains

One cache on four cores with 2,667 nodes, on three idle 8-core machines of the fast kind. Each figure is the median of the three, which differ by up to a fifth.
**Only c3b6403 was built with link-time optimization,** which counts against the other rows. Each row has the rows above it, and whatever else had landed by then.

| | Resumed watch among others, µs | Alone, µs | List and watch of one name, µs | Idle, cores | Crowds, cores | KB that 18 watches add |
| --- | --- | --- | --- | --- | --- | --- |
| c3b6403 | 27.8 | 65 | 49 | 0.29 | 1.56 | 72 to 137 |
| Our own HTTP/2, under the old watchers (the parent of 3c90040) | 30.5 | 56 | 57 | 0.28 | 1.52 | 58 |
| Watchers as plain data, and the scheduler (3c90040) | 26.1 | 52 | 57 | 0.24 | 1.31 | 42 to 44, on another machine |
| No shared locks or counters, a bookmark made once, no router (b0d9765) | 17.8 | 39 | 60 | 0.18 | 1.45 | 33 |
| A waiting read kept small, and a tiny state written at once (b728b74, measured a little later) | 15.9 | 36 | 35 | 0.19 | 1.39 | 32 |
| The floor | 3.8 | 18 | 7.2 | 0.09 | 0.70 | 5 |

So the protocol by itself gained little but memory. It is what made the second row possible, and what fixed the three faults. The five changes in the third row were not measured apart.
In an earlier sitting, b0d9765 took 1.25 and 1.57 cores for the crowds where c3b6403 took 1.94.

## What went wrong

- **We removed the server's pings,** since kube-apiserver sends none and a busy client had been cut off. A fault test then showed what they are for: behind a proxy, TCP cannot
  see that a client has gone. They are back, only after 16 s of silence and with 45 s for the answer. An idle node gets a fifth as many.
- **Resetting only the stream hung a test** whose client had stopped reading a whole connection of 1,000 watches. The resets queued behind what it was not reading. A connection that has
  taken nothing for 10 s is now ended as before.
- **An aborted connection first sent its GOAWAY,** because any change of state did. The client answered the ping, and saw a broken pipe where it needs a reset.
- **One turn for each beat starved a connection's later watchers.** A remote connection got 112 KB at each beat, and always began at its lowest stream. Loopback takes no such turns,
  so no run showed it, and a reading found it: [review-of-outages](review-of-outages.md).
- **We expected the protocol to be most of the cost of a resume.** With it gone the profile was flat, and what stood out was memory that all cores write, and fresh pages.

## Why the goals are missed

A crowd's write is 40% system calls. The rest has no function over 3%: it is some thirty objects that have left the processor's caches in the 64 ms since the last write, each a
miss of about 0.3 µs on these virtual machines. A third of them are rustls's and tokio's. The ways on are to keep a connection's state in one allocation, to share one selector and
one batch of bytes among equal watchers (9% by the profile), and our own TLS records.

A resume is a fifth parsing the URL and the selectors, a sixth HPACK and building an `http::Request`, and a fifth subscribing and checking for unreadable values. The floor looks a path up in a table.
