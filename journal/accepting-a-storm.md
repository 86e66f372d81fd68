# Accepting a storm

When a cache restarts, the whole fleet connects within about 100 ms. A connection that finds the accept queue full is retried
by its kernel a second later, which alone uses up two thirds of the 1.5 s goal.

The figures come from a throwaway program on `tidemark-net` alone: N clients connect over loopback at once and each reads
250 KB. The machine had 32 cores, shared with compilers (load 8 to 38), so compare only within a table.

## One queue is not enough

The kernel caps a queue at `net.core.somaxconn`, 4,096 here. My first design (commit 6c6a5d6, replaced in 2c49880) kept one
socket and gave it a thread of its own, on the guess that a thread that does nothing else always keeps up. It does not: it is
descheduled like any other, and `ListenOverflows` counted 11,543 over the first eleven runs.

The second design opens eight sockets with `SO_REUSEPORT`, and accepts on ordinary tasks. Five alternating runs, p99 in seconds:

| Clients | One queue, own thread | Eight queues, tasks |
|---|---|---|
| 8,000 | 0.58, 0.65, 0.65, 0.68, **1.19** | 0.55, 0.56, 0.63, 0.64, 0.74 |
| 19,000 | 1.01, 1.07, 1.09, 1.15, **1.78** | 0.80, 0.94, 1.30, 1.39, 1.60 |

The middles are alike, within the noise. What decided it is that 32,768 places cannot overflow under these fleets, whatever
the scheduler does, and that the code is simpler with no thread.

`SO_REUSEPORT` normally lets a second server bind the same port and silently take half the clients. So the first socket binds
and listens without it, and only then turns it on for its siblings. A second server fails with "address in use", as it should.

## The descriptor table

Linux doubles a process's descriptor table as it fills, and in a threaded process each doubling waits for an RCU grace period.
Growing it once, before any thread starts, costs one `fcntl`. With 8,000 clients and the first design:

| | p50, ms | p99, ms |
|---|---|---|
| Grown on demand | 348, 358, 398 | 1,240, 1,269, 1,323 |
| Grown at start | 111, 128, 206 | 180, 181, 1,131 |

## Handshakes

I assumed that the libraries' defaults were P-256 and X25519. A profile of 8,000 handshakes showed half of the CPU in P-384, for two separate reasons:

- rcgen generates P-384 keys by default. With P-256, the server's user time fell from 6.4–6.5 s to 3.7–4.1 s.
- rustls ranks key exchanges by itself, whatever order the provider lists them in. With P-384 on offer it passes over the X25519
  share that the client sent, asks again, and uses the slowest curve. Without it, user time fell to 3.0–3.2 s (in a later, busier sitting).

Session tickets are off: the storm follows a restart, which no ticket survives.

## Dead or slow

`TCP_USER_TIMEOUT` looks like the way to notice a dead peer with data in flight, but it also fires on a live reader whose window
stays closed, so it cannot be short. It is set to 50 s, as the bound on stalled readers. Each connection also reads `TCP_INFO`
every 4 s, and gives up once four retransmissions or probes in a row, and 6 s, have passed with no acknowledgement. A watcher in
another network namespace whose address was removed was dropped after 8 s when idle, and after 6 s with bookmarks in flight. One
that paused for 17 s is kept (a test), and so were all of 19,000 idle ones over 25 s.

A frozen process still acknowledges, so only an HTTP/2 ping finds it: after 5 s, with 20 s to answer. We looked at
shortening that. A ping waits behind the answer that is being sent, and live readers of a large list answered this late:

| Reads, KB/s | 1,000 | 250 | 100 | 50 | 25 |
|---|---|---|---|---|---|
| Longest delay, s | 0.3 | 1.2 | 2.9 | 5.7 | 11.0 |

A limit of 5 s would drop readers below 55 KB/s, and 8,000 agents on a link of 1 GB/s average only twice that. They would
then start their state again, on a link that is already full. Pinging more often would cost 50,000 pings a second at
100,000 connections to save 3 s. A frozen client holds up nobody, so it stays a stalled reader, and the 25 s stay too.

## Memory

An idle HTTP/1.1 watcher costs this layer about 26 KB (8,000 took 208 MB; 19,000 took 454 MB). mimalloc asks for transparent huge
pages by itself: with the system at `madvise`, 96% of that was `AnonHugePages`. With TLS the peak during the storm was about
50 KB a connection.

## Memory is what a connection costs in time

A profile of 12,000 plain HTTP/1.1 watches being opened had 62% of its samples in the kernel's clearing of fresh pages. Parsing,
admission and our locks were each under 1%. A count of live allocations then showed why: of 21 KB asked for by an idle watcher, 16 KB were
hyper's two buffers, which it cannot be told to shrink. Our own part is under 4 KB.

A watch's response says `Connection: close`, so after its head nothing is left of HTTP but chunks. The connection is now taken from hyper
at that point, and `net/src/chunked.rs` frames the rest. All figures are from a 32-core machine at a load average of 60 or more from other work.

| | With hyper (`e5577e9` or just before) | Without (`74f7e6f` or just before) |
|---|---|---|
| Resident memory for each of 8,000 idle watchers, one run | 27 KB | 4.6 KB |
| 4,000 agents and 4 controllers sync 300 MB: agents' p99, three alternating runs | 0.29, 0.29, 0.42 s | 0.13, 0.16, 0.26 s |
| The last controller in those runs | 0.77, 0.57, 0.77 s | 0.42, 0.53, 0.77 s |

The two builds also differed by a few unrelated commits. Our first draft wrote whatever was ready and only then asked the body for more. A reader that
stalled during that write would never have been noticed, because the cache measures a stall from the last chunk that it handed over. It now
keeps asking until 128 KiB are queued, as hyper does.

HTTP/2 with TLS, which client-go uses, still costs 55 KB a connection and 4 KB for each further watch on it. About 33 KB of that are
fixed buffers of h2 and rustls. Clearing pages is a quarter of such a connection's set-up, and the handshake's arithmetic most of the rest.
Turning huge pages off brought a plain watcher from 26 to 16 KB before this change, in one run; its cost to the refill was not measured.
