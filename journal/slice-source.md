# Serving slices to hundreds of edges

**Problem.** A million agents need about a hundred caches. If each follows every write, a member sends 50,000 events a second to each of
them. An edge should cost the store only its own clients' events, and a restart of all edges brings a million joins within a second or two.
What a cache does with its slices is in [slices](slices.md). This is the other end.

## The protocol

**One position for each stream.** A join is cut where the stream stands, so a holder never stitches a state from one source to events from
another. Everything else follows from that:

| Question | Choice | Why not otherwise |
| --- | --- | --- |
| A large state | In pieces, all as of the cut, while its events already flow | Pieces that are each exact at the moving position need no snapshot, but give no state at any one revision until the end. One message holds up every other slice |
| The replaced version | Sent unless every slice that the event concerns holds it | "Unless some slice holds it" breaks when the holder has just left that slice |
| Which slices an event is for | The holder works that out | It decodes the value anyway, and tags would make each stream's bytes differ |
| Progress | A request names a revision, and is never dropped | etcd's has to be repeated until it is answered |
| A past that is partly gone | Refused, with the revision from which it could be served | A partial past would be fetched for a client that is about to be told 410 |
| Unreadable values | In every filtered slice of their collection | A slice of their own would make each read depend on two |
| Which owner | The join carries the whole definition, and the source builds an index from it | With the built-in pods alone, edges would pass on every agent of a platform with its own kinds |

## The source

**One task routes for all streams.** It looks each event up once by its directories, its key and its owner, and leaves it in the mailboxes
of the streams that follow it. A cursor for each stream, with its own test of every event, would be 10 million look-ups a second for
200 streams, and was not built. Streams that are due exactly the same events share one compressed frame.

**The index keeps each pod's uid hash beside it,** in key order. Cutting a shard is then a walk over 24 bytes a pod. Without it, each shard would
decode the whole collection.

One member with 450,000 pods of 2.5 KB and 50,000 leases took 50,000 writes a second, in transactions of three pods and seven leases.
A test program spread the 50,000 nodes over the streams, and followed each one's pods and lease. The machine had 32 cores and a load average of
95, so only bytes and processor time mean much:

| Streams | Sent, MB/s | Messages a second | Threads for heavy work, cores | Serving threads, cores |
| --- | --- | --- | --- | --- |
| 0 | 0 | 0 | 0.28 | 0.41 |
| 128 | 17.3 | 10,700 | 1.11 | 0.69 |
| 256 | 19.3 | 20,800 | 1.48 | 1.06 |

That member sent every event, which one of three does not. Streams write at most every 10 ms when there are many, so it is the messages that grow, not the
bytes. **The sockets are still written by the threads that serve writes,** at about 30 µs a message. Moving a connection to other threads once it turns out to
carry slices was not tried.

## A storm of joins

The same 50,000 nodes joined at once over 128 streams, each with a past of two seconds. That is 150,000 joins and 1.1 GB of state.

| Build | Seconds | Core-seconds on the threads for heavy work |
| --- | --- | --- |
| First | 22 | 18 |
| A stream yields after it releases the source's lock | 3.3 and 3.5 | 19 and 14 |
| A key's past is found by its versions | 1.6 and 0.8 | 3.4 and 3.1 |

- We took the 22 s for the machine's load. But tokio hands a lock to the next waiter and runs that task on the same thread, after the present one. So every stream
  waited while one compressed.
- The profile then showed half the time in the search of the window for each lease's events. A version says when it was written, so only the times at which a key did
  not exist have to be searched.

**Agents behind edges still relist more slowly than on full caches,** most of all beside shards: 2.3 s against 0.9 s ([wide-reads](wide-reads.md)). A profile of the members over a
whole run of `restarts` with 8 edges, at half size, put half their time in the serving threads and a fifth in those for heavy work, where compressing came first. The index's largest function took 1.6%. So we
guessed that joins wait behind large transfers, and had those pause for 50 ms after each block while joins come in crowds. These are alternating pairs of runs at half size, with a load
average of 80 to 200 on 32 cores, in seconds:

| What pauses | Fleet | Figure | Without the pause | With it |
| --- | --- | --- | --- | --- |
| Copies and all large slices (`435b96d`) | 4 edges, shards | Agents' relist, p99 | 3.3, 1.8, 4.7 | 1.8, 1.3, 3.1 |
| The same | No edges | Last controller's resume | 0.35, 0.41, 0.24 | 0.93, 1.02, 0.34 |
| The same | No edges | Agents' relist, p99 | 0.75, 0.42, 0.32 | 0.52, 1.02, 0.89 |
| Only large states on the same stream (`92ade74`) | 4 edges, shards | Agents' relist, p99 | 2.5, 2.8, 1.2 | 3.0, 2.1, 1.2 |

Neither was kept: the first harms a cluster without edges, and the second gains nothing. The noise is as large as the effects. What is left to try, on a quiet machine, is to pause copies only for the joins
of edges, and to have an edge fetch and decode a large state on a stream of its own.

## What the checks found

- **The order within a revision.** After a stream broke, an edge merged its slices' pasts with the longest first. That is wrong where two slices overlap only
  partly, as an owner and a shard do. One seed of the simulation's first 60 showed it. The merge now keeps the order of every slice.
- **A cache as a source.** It refused any past from before its own start, though it fetches such events for its own clients. The audit found that. Such a join now waits
  for the fetch while the stream goes on.

Each planted bug was tried on seeds 0 to 99 of `the_promises_hold_on_edges`:

| Planted bug | Seeds that caught it |
| --- | --- |
| `join-cut-at-wrong-revision` | 96 |
| `owner-index-loses-a-move` | 88 |
| `rejoin-skips-the-gap` | 71 |
| `object-lost-between-slices` | 33 |
| `past-misses-a-departure` | 32 |
| `progress-ahead-of-slice` | 14 |
| `quiet-slice-forgets-a-change` | 14 |
| `source-dies-during-a-join` | 4 |

Two more were caught by no seed, and were not kept. One announced a slice at an older position than its cut; we take it that the holder's check of the past's order
refuses such a slice. The other ended a passed-on answer cleanly when its full cache died. A simulated answer is nearly always whole by then, so a test on real processes covers that.
The simulation's objects are also too few for a slice to come in pieces. The model test of the stream covers those at the source.
