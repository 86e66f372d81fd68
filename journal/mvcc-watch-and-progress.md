# What watches and progress notifications guarantee

The cache's freshness proof is built from etcd's watch, so this had to be settled before anything else. The sources
are etcd's own, as of 3.7: `server/storage/mvcc/watchable_store.go`, `server/etcdserver/api/v3rpc/watch.go` and
`client/v3/watch.go`, and the bug reports named below.

## A watch

Every transaction that changes something gets the next revision, and all its keys share it. A watch from revision S
then gives, for its key range:

- every change from S on, S included, once and in revision order;
- whole revisions in each response, unless it opted into fragments;
- or a cancellation that carries the compaction revision, after an unbroken run of those changes.

It does **not** give:

| One might assume | In fact |
|---|---|
| It is current. | It shows what one member has applied. A member cut off from the others goes on serving a silent watch. |
| Silence means that nothing changed. | A quiet range, a lagging member and a dead connection look the same. |
| Revisions are consecutive. | Writes outside the range leave holes, so a lost event cannot be detected by counting. |
| A header says how far delivery has come. | The header of `created`, and of a catch-up batch, is the member's revision, which may be far ahead. |
| `prev_kv` is there when asked for. | etcd looks it up when sending, and omits it if that revision has been compacted. |
| Watches on one stream keep step. | Each catches up at its own pace. |
| A revision means the same forever. | A restored store issues the same numbers again. |

## A progress notification

It is a response with no events and no flags. Its revision R promises one thing: all matching events up to R are
earlier on this stream. That fills the holes, and it is the only way to learn that a quiet range is complete.

It proves no freshness either, since R is one member's revision. The proof needs two halves:

1. A linearizable read, **sent after the client's request arrived**, returns a revision P. Every write acknowledged
   before the request is at or below P.
2. The watch reaches P, by an event or by progress. The copy now holds all of those writes.

Sharing step 1 between requests is sound only for those that arrived before it was sent. Progress is needed only when
the last write was outside the watched range.

etcd's answer to a progress request is best effort. `progressIfSync` returns without a word if any watch on the
stream is catching up or starts after the current revision, and a full channel drops the answer too. Nothing is
remembered. A watch opened at R + 1 after a list at R therefore gets no progress until someone writes. A client must
count itself complete through R, ask again on a timer, and keep lagging watches off the stream that it asks on.

Old releases broke the promise itself: progress overtook queued events (etcd-io/etcd#15220), never came on quiet keys
(#17557), or came below a watch's start (#20221). A barrier on those is false, so the cache checks the version.

## The half of the promise that is not written down

The Go client takes **any** notification as its resume point: it sets its next revision to R + 1, even if it has
already seen later events. So a server must also never send R after an event above R, or below a watch's start minus
one, or a reconnect repeats events. etcd gets this from one lock and one channel for each stream.

Our watches are independent cursors in a shared window, and under steady writes each reads a different head. The
lowest position is true of all but may be behind events already sent; the highest is false for the rest. The options:

| Option | Outcome |
|---|---|
| Answer with the lowest position | Repeats events after a reconnect. |
| Wait until all positions happen to be equal | Starves under steady writes on more than one watch. |
| Fix R at the head, bring each cursor to exactly R, then answer | Always ends. The stream's other events wait while its slowest watch catches up. |

We took the last, which is why a cursor can read up to a limit. As the request is a state of the stream and not a
message in a channel, it cannot be dropped either.

The same rule covers a cache's stream that mixes cached keys with keys watched upstream. The upstream is ahead of the
cache, so those watches pause while the cache passes its barrier. After that its head is at or above all that they
have sent. Each is then read up to R, and is complete there once a later event or upstream progress arrives.

`progress_divides_every_watch_of_a_stream_at_one_revision_while_writes_run` checks both halves on the store, a cache,
and a cache behind a cache.
