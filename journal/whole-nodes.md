# Whole nodes: work done once, and small watchers on time

The lane, the pacer and the connection's task are superseded by [the scheduler](scheduler.md) and [our own HTTP/2](own-http2.md), and the levels of gzip by
[our own encoder](gzip.md). The rest stands.

A real node holds about 16 watches, and three of them are on collections that every node copies. With such nodes, a relist at
Tidewater's size took 25 s instead of 1, and between machines the fleet never settled.

## What the released build did

`3a519f1`, 8,000 nodes with TLS and gzip, on a 32-core machine that other work loaded to about 25. One run under `perf`.
Core-seconds are those of the three caches together.

| Phase | Core-seconds | Where they went |
| --- | --- | --- |
| Relist, 29 s | 394 | Deflate 181 and unpacking values 18: each copy of the services was made for itself. The kernel 71 |
| Steady, 10 s | 55 | 240,000 deliveries a second, at about 20 µs each. The kernel 21, h2 and hyper 6, tokio 6. The slices alone were 635 MB/s |
| Resume, 4 s | 29 | The kernel 8, TLS 4, h2 and hyper 3. No function had over 5% |
| 104,000 idle watches, 12 s | 11 | Bookmarks, at 35 µs each, half of it in the kernel |

A delivery and a bookmark cost about the same, so it is the write that costs and not its bytes. Each one woke the watch's task, which woke the
connection's task, which made a system call, which woke the reader. h2 also flushes after every frame of 256 bytes or more, and rustls
writes whatever it is given at once, so two streams of a connection shared no write even when both were ready.

To see a full link on one machine, each cache ran in a network namespace behind `tbf` at 300 MB/s, with 6,000 bytes charged for each
packet and a queue of 2,000 packets. That is meant to resemble the test machines' tunnels, and `scripts/machines` sets it up. 4,000 nodes had not finished their first sync after 120 s, and
the three queues dropped 4.3 million packets.

### Levels of gzip

zlib-rs on the simulator's objects in protobuf, in blocks of 128 KiB. An event is compressed with the one before it as its dictionary.

| Level | Slices: ratio; MB/s | Pods: ratio; MB/s | An event of 2,920 bytes | An event of 1,108 bytes |
| --- | --- | --- | --- | --- |
| 2 | 3.81; 196 | 5.22; 240 | 775 bytes, 23 µs | 321 bytes, 12 µs |
| 6 | 4.26; 56 | 5.84; 151 | 721 bytes, 32 µs | 308 bytes, 15 µs |
| 9 | 4.40; 35 | 5.35; 104 | 727 bytes, 47 µs | 313 bytes, 22 µs |

Level 9 is not always the best: it looks for matches in another way, and loses on pods. Four earlier events are hardly a better dictionary than one.

### Acknowledgements as a sign of a full link

A cache can ask the kernel whether the bytes that it sent 10 ms ago have been acknowledged. We tried that on an idle link, with 100 of Go's HTTP/2 clients.
Writes of 30,000 bytes were never late. But after a client has sent a window update, its kernel holds the next acknowledgement back for 40 ms. All
clients get the same bytes, so they do it together: with writes of 900 bytes, *all* were late in a third of the rounds, and with 3,000 bytes in every other one.
Leaving out the connections whose last packet carried data brought that down to two rounds in thirty at worst. So one late round must cost little.

## The design

1. **Count readers.** An answer is shared when several recent reads began at the same key, whatever their selectors, pages or revisions. Blocks
   are named by their records as before. One that many have read is compressed again, as well as we can.
2. **Own answers first.** Shared answers get a lane of their own, and wait while a crowd of own reads is under way.
3. **Crowds write on a beat.** Each connection has its own moment in a period that grows with the audience. An event only queues its watchers, and
   wakes none. Events for a crowd are always compressed, each one once, and a watcher joins those that it has into one frame.
4. **One pacer for the link.** Large writes and crowds' turns draw on one budget, which follows the acknowledgements. Small writes never wait.
5. **One task and one write for a connection.** Its GET streams run in its own task, and their bookmarks fall due together.

| Change | What it gains by itself |
| --- | --- |
| Each of points 1 to 4 | **Unmeasured.** They ran only together, as `76916fb` [below](#what-it-reached) |
| Point 5 | From `76916fb` to `8ffeef3`, the caches' cores with no fault went from 10.6 in one run to 9.7 and 8.8 in two |

Considered, and not built:

| Option | Why not |
| --- | --- |
| One follower for each group of equal watches, whose batches the members only send | It saves the cursor's read, about a tenth of a delivery. But joining, leaving and falling behind would be a second way to get events exactly right, and it shares nothing between different selectors |
| Compress each batch as a whole | Watchers would have to cut their batches alike, which delays events. One earlier event is as good a dictionary |
| A configured link speed | Nobody knows it, and it depends on the size of the packets |
| Leave the link to TCP | It gives each connection ten packets to begin with. With thousands of connections that alone is many times the queue |
| Rarer bookmarks | A resume costs the events since the last one. Sharing a write saves more |

## What it reached

The workload is the built-in `nodes`, which came after the profile above and is heavier: 18 watches on two connections a node. Its phases were shortened.
The machine was an otherwise idle 32-core EPYC. Each figure is one run on a new seed, and every run was valid. The released build was not run
beside these. On the lighter stand-in it took 2.1 s to resume, 24 to 31 s to relist, and 10.5 cores.

| p99 unless stated | Goal | Points 1 to 4 (`76916fb`) | All five (`8ffeef3`) | Goal between machines | Behind links of 650 MB/s, no TLS |
| --- | --- | --- | --- | --- | --- |
| Resume: a node's pods, s | 0.7 | 2.1 | 1.9, 2.0 | 1.5 | 3.1 |
| Resume: slices, s | 1 | 2.0 | 1.8, 1.9 | 2 | 3.9 |
| Relist: a node's pods, s | 1.5 | 3.2 | 3.2, 3.5 | 2.5 | 3.5 |
| Relist: secrets by name, s | 1.5 | 3.0 | 3.2, 3.5 | 2.5 | 2.8 |
| Relist: slices, s | 8 | 8.5 | 8.0, 8.1 | 18 | 33.5 |
| Relist: last controller, s | 10 | 15.2 | 13.4, 14.0 | 20 | 14.0 |
| No fault: write to event, pods, ms | 15 | 26 | 21, 18 | 25 | 19 |
| No fault: write to event, slices, ms | 75 | 71 | 75, 74 | 250 | 73 |
| The caches' cores with no fault | 4 | 10.6 | 9.7, 8.8 | | 9.1 |

A relist is several times sooner, and a fleet behind slow links now settles. **Most goals are still missed**, and nothing here ran between real machines.

Behind the links, pods' events took 56 to 65 ms at p99 while the copies filled them. The three queues dropped 10,000 packets in the whole run. In an earlier
run that we followed over time, nearly all drops were the resets of refused connections, while the caches were dead. The first sync took the copies 22 s.
We think that the relist took 33 s because one cache got more than its share of the nodes: its link carried 41 GB against 33. We did not count them.

104,000 idle watches cost the caches 0.96 cores in the released build and 0.42 now, in one run each on a busy machine. Bookmarks are as frequent as before.

## Why the goals are missed

**A write costs the same however few bytes it has.** A crowd that must hear of 27 changes a second within 75 ms needs about 13 writes a second for each
watcher, against 27 before. With the services that is 140,000 writes a second, and four cores would allow under 30 µs for each with nothing left for the rest. One cache with
2,667 nodes spent a third of its time in `writev`, which on loopback includes the reader's side of TCP. h2 and hyper had about 15%, rustls 7%, and our
watch a quarter. The profile is flat, and looks like cache misses: a connection's state is in some twenty allocations, all cold after 64 ms. The
ways on are a longer period, which trades the goal for delay against this one, or a writer of our own below h2 and rustls for crowds.

**A resume and a node's own relist are short of processor time.** 16,000 handshakes and 144,000 requests arrive at once, and the simulator takes as much again on
the same cores. The caches spent 18 core-seconds on one resume. Handshakes were over a fifth, most of it the two signatures that a client's certificate
makes us check. We made neither cheaper. Remembering verified certificates would help only the simulator, whose nodes share one. Copies give way for 2 s, and half of the own
answers took longer than that, so a longer courtesy is worth trying.

**The copies are near what the bytes allow.** A node takes 2.9 MB of services and slices, and their changes go on meanwhile. The links were about 90% busy
in a relist, and three quarters of that was payload. Taking a copy's snapshot when its turn comes, and not when it arrives, would save about 8% of
the bytes. But fewer readers would share each block, so we did not build it.

## What went wrong on the way

- **Halving and doubling did not settle.** In a model of a link, deep cuts and quick growth kept 110 ms in the queue. But from the first late acknowledgement to the
  first timely one the link was busy throughout, so what was sent meanwhile is its speed. Going back to 95% of that gives 23 ms at most, with 90% of the link used.
- **Bursts raised the pace to five times the link's.** Each was over before an acknowledgement was due. Now only sustained use raises it.
- **Writing to a crowd evenly, a few in each millisecond,** woke a thread for nearly every write. It now goes in eight bunches. We did not measure that change by itself,
  nor the pacing of a watch's opening.
- **Gathering writes on every HTTP/2 connection** seems to have cost the store: 26,200 to 27,600 small writes a second from a few writers, against 28,100 to 29,900 in three
  alternating runs. The two builds differed in other ways too. Connections without a GET now write as before, which was not measured again.
- **A phase taken from the connection's number broke the simulation's replay,** since that number counts across the whole process.
