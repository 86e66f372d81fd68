# Whole nodes: work done once, and small watchers on time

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
packet and a queue of 2,000 packets. That is about what the test machines' tunnels do. 4,000 nodes had not finished their first sync after 120 s, and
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
Leaving out the connections whose last packet carried data brought that down to one round in ten or fewer. So one late round must cost little.

## The design

1. **Count readers.** An answer is shared when several recent reads began at the same key, whatever their selectors, pages or revisions. Blocks
   are named by their records as before. One that many have read is compressed again, as well as we can.
2. **Own answers first.** Shared answers get a lane of their own, and wait while a crowd of own reads is under way.
3. **Crowds write on a beat.** Each connection has its own moment in a period that grows with the audience. An event only queues its watchers, and
   wakes none. Events for a crowd are always compressed, each one once, and a watcher joins those that it has into one frame.
4. **One pacer for the link.** Large writes and crowds' turns draw on one budget, which follows the acknowledgements. Small writes never wait.
5. **One task and one write for a connection.** Its GET streams run in its own task, and their bookmarks fall due together.

Considered, and not built:

| Option | Why not |
| --- | --- |
| One follower for each group of equal watches, whose batches the members only send | It saves the cursor's read, about a tenth of a delivery. But joining, leaving and falling behind would be a second way to get events exactly right, and it shares nothing between different selectors |
| Compress each batch as a whole | Watchers would have to cut their batches alike, which delays events. One earlier event is as good a dictionary |
| A configured link speed | Nobody knows it, and it depends on the size of the packets |
| Leave the link to TCP | It gives each connection ten packets to begin with. With thousands of connections that alone is many times the queue |
| Rarer bookmarks | A resume costs the events since the last one. Sharing a write saves more |
