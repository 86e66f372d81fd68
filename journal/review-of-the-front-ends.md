# Reading the front ends

**Problem.** The [earlier](reviews.md) [readings](review-of-the-mirror.md) each found bugs that the fault tests had missed, and nobody had
read the newest code. So a model that had written none of it read it at `b0c5df7`. A bug counted once a test had failed on it.

| Part | Where |
| --- | --- |
| A resume from a watcher's own past | `own_past.rs`, `subset.rs` and `throttle.rs` in the mirror, the store's `owners.rs`, `Select`, and a watch's two cursors |
| The etcd front end | Shared watches, progress, relays, passing on and resending, RangeStream, Lock and Election |
| The history | The mass delete, splices, the narrower tree and the search of the window |
| Rendering | Shared blocks, busy gzipped streams, conversion ahead of an answer, and shard selectors |

## Findings

The tests are in `crates/tidemark/tests/cluster/`.

| Bug | Fix | Test |
| --- | --- | --- |
| **A lock that nobody held.** A caller gave up while its key was being written, as happens during an election. If the line was empty, the call went on to take the lock, and all others waited for as long as that lease was renewed | Giving up ends the wait at any point | `etcd_api::locks::a_caller_that_gives_up_…` |
| **A lock taken from its holder.** Two calls can share a lease, as when the write of one that timed out is committed after that of its retry. The abandoned one deleted their key even if it had become first meanwhile. The test shows the other call failing. With the delete a moment later, it would have been told that it held the lock | A key that another call created is deleted only in a transaction which finds another key still ahead | `etcd_api::locks::a_call_that_gives_up_…` |
| **Memory and load on the store.** A range's own past was bounded by 8 events and 8 MiB, and fetched for each revision that a client resumed from. So a change to a large object that every agent watches was copied once for each agent | A past above 256 KiB is left to the backfill. The number is a judgement: it should let a node's own object through | `starting_costs::a_change_to_a_large_object_…` |

A second round read those fixes, the mirror's intake, leases, rights and the store's refusals, and found nothing. Neither round found
a wrong list or watch.

Nor did we find a way for a resent write to be applied twice. The store says "no leader" or "not serving" only of a proposal that was never sent,
or that an entry of a later term has shown to be dropped. One whose fate is unknown gets a timeout, which is not resent.

## Left as it is

None of these has a test.

| What | Why it stays |
| --- | --- |
| A Lock that is cancelled while its answer travels may leave its key. The other ways to that have [since been closed](known-store-faults.md#a-locks-key) | The member cannot tell whether the caller has heard that it holds the lock. Deleting could give two holders |
| Up to 4,096 paused RangeStreams each keep a snapshot | They end after five minutes, so together they keep about what was written in that time |
| On a cache, a progress request that waits for a watch from the future can then be outrun by a busy relay on the same stream | The client's next request holds the relay back again |

## Not read

The packed format of blocks, the conversion between encodings, the gateway, and etcd's administrative calls. The behaviour of hyper and h2 at
a GOAWAY, and when etcd itself says "no leader", were only reasoned about. So were races between threads.
