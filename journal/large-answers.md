# Lists and streams for controllers

Controllers take 95% of the bytes. All figures are from a 32-core machine that other work loaded to between 30 and 90, so
compare only within a row. Lists are of 200,000 pods, 628 MB as protobuf and 1,011 MB as JSON, read over loopback four times each.

## A lone reader

Two thirds of its time went into unpacking and splicing, on the core that also sent. Now, while at most two plain lists are
under way, other cores render up to 3 MiB ahead in jobs of 1 MiB. A block stays a lazy future, so a reader whose job has not
begun renders it itself, and a busy machine costs it no wait.

| Seconds | Before | After |
| --- | --- | --- |
| Protobuf, HTTP/1.1, curl | 0.45 to 0.66 | 0.17 to 0.28 |
| JSON, HTTP/1.1, curl | 0.67 to 0.79 | 0.31 to 0.36 |
| Protobuf, TLS, HTTP/1.1, curl | 0.55 to 0.64 | 0.43 to 0.51 |
| Protobuf, TLS, HTTP/2, Go's client discarding the body | 0.70 to 0.88 | 0.62 to 0.73 |
| Eight readers, HTTP/1.1 (they get no help) | 0.37 to 0.39 | 0.37 to 0.58 |

Beside the released build, for 2 GB of JSON and with the machine loaded to 140, eight reads each: 1.59 to 2.39 s became 0.89 to
1.52 s, and over HTTP/2 2.66 to 2.94 s became 1.91 to 2.37 s. Over HTTP/1.1 the cache spends about a fifth more CPU on it.

With TLS and HTTP/2 the gain is small. What is left is about 1 GB/s with a flat profile: copies 9%, encryption 4 to 7%, and the
kernel's sending and waking. That is several times what an informer decodes, so we stopped there.

## Which threads

Compression first ran on rayon, whose idle threads spin and yield. With jobs of under a millisecond that was a third of the profile.

| Core-seconds | rayon | The tokio pool for heavy work |
| --- | --- | --- |
| First gzipped list | 4.6, 4.7 | 3.2, 3.4 |
| First list that is converted to JSON | 9.1, 9.9 | 6.0, 6.1 |
| Plain list | 0.60 to 0.90 | 0.47 to 0.58 |

A later gzipped list costs 0.06 core-seconds, since it shares every block.

## A busy stream

Live events went out uncompressed, a backlog was compressed once for each watcher, and a resumed watch was never gzipped. But a
resume after an outage is all backlog, and twenty controllers at 15,000 writes a second are 1.5 GB/s.

A backlog is now cut into runs where the events say, as lists are, so watchers that resume from different places share them.
Watchers that keep up take events at different moments, which leaves three ways:

| Option | Bytes an event: protobuf; JSON | |
| --- | --- | --- |
| Not compressed | 3,261; 5,011 | |
| Hold events until a run is complete (not built) | about a fifth of JSON, from a trial with zlib | Adds the run's duration to each delivery, and needs a timer |
| Each event a block of its own (c95f213) | 1,684; 1,979 | |
| **Each event with the one before it as its dictionary** | 942; 1,010 | A watcher whose stream has a bookmark there needs another block |

We had guessed that single events must compress badly. One earlier event is as good a dictionary as a whole run.

`tidemark bench tidewater --scale 0.02 --set collections.pods.writes_per_second=150000 --set clients.gzip=true
--set clients.after_break=resume --cache-arg=--gzip=always`, one run each, every answer checked. It is not free: with protobuf the
controllers' delivery went from 1.1 to 1.3 ms at the median and from 2 to 7 ms at p99, and the three caches from 2.4 to 2.9
cores. With JSON the figures were 1.5 to 2.4 ms (writes themselves 1.5 to 2.0), 6 to 15 ms, and 1.9 cores both times. So a stream
under 1 MB/s with no backlog is still sent as it is, and loopback clients get no gzip by default.

## Shards

Each record keeps the hash of its uid, so a shard's scan reads neither values nor labels. A twentieth of the list takes 0.02 to
0.04 s, of which 7 ms is the scan that adds up its length, and a second scan finds the objects again. That is about half as much
again as its share. An index by hash would cost a posting for each object and a lookup for each match, which is eight times a scan's
step, so at twenty shards it would save little. It was not built.

## The rules in 0.6.0

With `Accept-Encoding: gzip`, these answers are sent as one gzip member, which is flushed after every write:

- a list or an initial state whose stored objects come to about 64 KiB or more, or a smaller one of over 32 objects or 32 KiB that many clients read;
- a watch that is not limited to one name or to one value of an indexed field. Its events are compressed while it has a backlog,
  carries more than 1 MB a second or is one of a [crowd](../docs/limits.md#overload), and then once for all watchers. At other times they go into the gzip member as they are.
