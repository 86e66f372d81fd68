# The promise checker

## The problem

A Tidewater restart moves 42 GB to clients in a few seconds, and every byte has to be checked without
the checker becoming what is measured. The same checker must work on 1,000 machines whose clocks
disagree, and on kube-apiserver, which decodes and re-encodes everything.

## Where the truth comes from

| Option | Why not, or why |
| --- | --- |
| A reference watch on the store | Trusts the code under test: a write that the store loses is also missing from the reference. Adds a watcher to the load being measured |
| Each reader keeps a copy and compares | 2 GB for each controller, and every worker needs the whole history |
| **The writers' acknowledgements** | Each gives a revision and what was written. Sorted, they are the history. Chosen |

Writes are blind puts and deletes, so racing writes to a hot key need no coordination: the revisions
say who won.

A write that times out leaves a hole. The readers' events could fill it, but a relist can skip the
event, and the servers would be vouching for themselves. Instead, only revisions that no acknowledgement
explains are read from the store's history, and one counts only if it is exactly an unanswered write.
A run without faults never opens that watch. kube-apiserver's own writes are holes too, which is why
the watch covers every key: otherwise it could not tell "nothing of ours" from "not yet".

## What a reader sends

An object becomes one xxh3 of its bytes with the `resourceVersion` member cut out. A list becomes a
count and a sum of hashes of (digest, revision). The checker keeps the same sum after every event of
each selector, so checking a 2 GB list is one binary search. Nothing is parsed as JSON except
bookmarks and errors.

For the peer I expected to need a canonical form, which means a JSON parse for every object. Writing
pods as a fixed point of Go's encoder (its field order, every default spelt out) made that unnecessary,
and the first run against kube-apiserver 1.34.3 matched byte for byte.

Checking happens after the last write, not during the run. That keeps its CPU out of the measurements,
and the model never has to deal with a write whose fate is still open. The price is that the
coordinator holds all reports, and that a broken promise is only announced at the end.

## Freshness without clocks

A reader asks the coordinator for the newest acknowledged revision, then sends its request. Readers on
one worker share a question, but never one already in flight: the same rule as the cache's barrier, for
the same reason. The question is asked after the connection is made, so an outage's retries send the
coordinator nothing.

At first every reader waited for a new question once it had connected. With 100,000 agents on a heavily
loaded machine that wait had a median of 668 ms: each wait sends a reader to the back of its thread's
queue. A reader now uses any question asked since its attempt was due, and waits only if there was none.

## Wrong guesses

- **"Relist" after any interruption.** kube-apiserver closes a controller's stream right after a long
  initial state. Three controllers relisted 131 times in 100 s on 8,000 pods, where a stock client would
  have resumed. An orderly close is now always resumed.
- **Adaptive read buffers.** With hyper's defaults, the worker with 8,000 agents peaked at 2.9 GB. I first
  blamed its stalls on the kernel growing the descriptor table, which the binary already prevents.
- **Leaving out reads that never returned.** A path too slow for its phase showed no latency at all.
  Such reads now count as infinite.
- **Compressibility.** The first pods compressed 5.9 times with zlib-rs at level 1 in 64 KB blocks. With
  more per-pod secrets they are within 4.5 to 5.5 there (a test holds that), and 5.9 with GNU `gzip -1`.
  Sizes over 8,000 pods: least 2,678, median 4,223, mean 5,000, p99 15,641 bytes.

## Protobuf

At first an outside Go program turned each JSON object into protobuf for the peer. That cost a pipe round trip for each
write, needed Go, and left the store's final contents unchecked, since the checker could not read them.

| Option | Why not, or why |
| --- | --- |
| Convert with the servers' own tables | The checker would share the code that it judges |
| Decode what arrives, and compare values | A full decode of 200 GB in each restart of Large, on one-core machines |
| **Write each object by hand in both encodings, as a fixed point of Go's codec** | A reader still only hashes bytes. Chosen |

A version of an object has one digest for each encoding in use, so a conversion is checked byte for byte too. Against
kube-apiserver 1.34.3 all three new pairs of stored and served encoding matched on the first run, and so did our own servers.

## A resume that was only accepted

A resume used to count as fresh when the server accepted the watch. That was near enough while a cache accepted nothing
before it had caught up, but it would reward a cache that accepts at once and delivers later. The checker knows when each
write was acknowledged, so a resume now counts only when the reader has every event acknowledged before its request.

## Writers on several machines

One process writes 15,000 pods a second on 2.1 cores, beside the coordinator's other work. Million needs 50,000 writes, and
900 workers asking for floors.

| Option | Why not, or why |
| --- | --- |
| The coordinator plans, and others only send | Two more hops in every write's latency |
| Each writer owns a share of the keys | The hottest keys would be as many as the writers, so the load would change with their number |
| **Every writer draws the same plan from the seed, and sends every nth write** | The same load for any number. Planning is cheap. Chosen |

A floor must cover every write acknowledged to any writer. Having writers push their newest revision would leave the floor a
millisecond or two behind, which is about the lag of a cache with no barrier at all. So the coordinator asks all writers after
a worker's question has arrived, sharing rounds by the same rule and the same code as a worker's readers.

Checking stays on the coordinator, one thread for each core, as it happens after the last write and disturbs no figure. Million
at a tenth was checked in 10 s, the read-back of the store included.
