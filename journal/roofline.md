# What serving costs, beside the floor

At `c3b6403` a connection cost a cache little more than it must. A write to a watcher cost two and a half times the floor, opening a watch eight times, and holding
a node nine times. Those gaps, and not the hardware, set the time to fresh of whole nodes. `tidemark bench roofline` prints them for any build on the machine at hand.

## Why ratios

Our machines are virtual EPYCs of two kinds. The fast one needs about 0.6 of the slow one's time, for a cache and for the floor alike, and a busy host stretches both.
So a figure means little by itself, and every goal is a ratio to the floor, or to another build, from the same sitting. All times are processor time, user and kernel together.

## The command

It plays 2,667 nodes, one cache's third of `nodes`, against a new cache and then against the floor. A node has two connections of nine watches, each connection with a
P-256 certificate of its own under an RSA authority. One watch on each is on a collection that all of them share, the *crowd*, and the others are by name.

The floor is 180 lines on rustls and epoll, on one thread. It verifies the client, answers every request with a fixed header and bookmark, and sends each event with one write of the size that the cache sent.
It decodes no request, and has no rights, selectors or gzip. No real server can reach it. It only says how much is left to gain.

| Unit | How it is taken | `c3b6403` | Floor |
| --- | --- | --- | --- |
| A connection, µs | 256 handshakes at a time | 562 | 321 |
| A resumed watch, µs | A connection's nine come together, with nothing to catch up on | 64 | 2.1 |
| An idle watch, µs a second | Four seconds, which is one round of bookmarks | 5.1 | 0.49 |
| A write to a crowd's watcher, µs | Ten events, too far apart to share a write, less the idle cost | 39 | 17 |
| A node's memory, KB | The growth of resident memory. The kernel's sockets are left out | 227 | 20 |

That is one run on a fast machine with a load of 140 on 32 cores. The cache is new, as after a restart, so its connections and watches pay for fresh pages.

## The longer study

Before the command, a larger prototype swapped one layer at a time. It ran on four cores of a slow machine, and took its times from a cache that had already touched its memory,
which is why its ratios for a connection and a watch are lower. It is not in this repository, because it had five HTTP/2 servers.

| Unit | `c3b6403` | Floor | Where the rest went |
| --- | --- | --- | --- |
| A connection, µs | 373 | 293 | Over half of both is public-key arithmetic. The rest is allocation and six `setsockopt`s |
| The same, with kubeadm's RSA serving key | 642 | 547 | One RSA signature |
| A resumed watch among others; alone, µs | 31; 65 | 3.6; 17 | Our crates 38%; axum, hyper and h2 27%; the allocator 11% |
| A write to a crowd's watcher, µs | 37 | 14.6 | tokio and futures 21%, h2 and hyper 15%, ours 15%. The floor is 83% kernel |
| A lone event, µs | 138 | 66 | Both pay 33 to wake threads |
| KB for a connection; for a watch | 50; 5.2 | 8; 0.26 | h2's buffers; a future for each watch |
| A resume of all of `nodes`, core-seconds | 14.8 on filled caches, 38 on restarted ones | 5.8 | Slices, the refill, fresh pages and live traffic |

| Built on | A crowd's write, µs | KB for a node |
| --- | --- | --- |
| `c3b6403`: a future for each watch, axum, hyper, h2, rustls, tokio | 37 | 193 |
| hyper, with a flat table of watches | 23.9 | 120 |
| h2 directly, rustls and tokio, with a flat table | 20.6 | 114 |
| nghttp2, with TLS records sealed outside rustls | 19.6 | 52 |
| hyper for requests, and our own DATA frames and TLS records | 15.9 | 107 |
| All its own, with a thread for each core | 14.6 | 21 |

io_uring gained nothing (15.1), nor did session tickets, which client-go never uses. A thread for each core gained a tenth. Writing to a crowd every 256 ms in place of
every 64 took the floor for all of `nodes` from 2.3 cores to 0.8, so below the cost of a write, only fewer writes help.

The command covers connections and watches. It does not measure the store, the copy, or a relist's bytes: `cost` in [the simulator's figures](../crates/bench/README.md#figures) shows those for a whole restart.
