# Definitions live in the feed

**Result: the store holds one record of collections under each prefix, and a cache hands out revision R only under the record as of R.** No lease and no clock is involved.
A second prefix is refused until the operator calls it a tenant or a move. This supersedes the record that each cache polled, which [resume_across_new_definition](bugs/resume_across_new_definition.md) began
and thirteen later bugs patched.

## The problem

A revision does not say under which definitions it was served. Each cache had its own file, so the caches announced their meanings in one key, read it once a second,
and served on a lease of 4 s. That rests on clocks, and [a paused machine](bugs/paused_machine_crosses_definition.md) broke it. Every write of a watcher checked the lease,
a new definition waited 5 s, and in a rolling change a watch could follow a list only on the same connection.

## The rule, and why it holds

1. A mirror reads the record after the probe that its feed starts from, and serves nothing before that. The read is linearizable, so the feed brings every later change. An edge's feed always follows that key.
2. The ingest looks at each batch before it applies it. If the record now declares anything else but [a new kind](#a-new-kind), or is retired, the batch is dropped and the mirror starts over. So no view holds the revision of a change under the catalog from before it.
3. A request is parsed under one `Definitions`, and checks after each view and cursor that those are still current. They are replaced before the next window is published. If not, it is parsed again.
4. The record says since when each name has had its meaning. A resume from before that gets 410. Dates are never dropped, so a change that was undone, or hidden by compaction, still counts.

A paused cache is only a cache that lags: it answers a stale read at an old revision under the old record, and the other caches refuse to go on from there.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who creates the record of a default cache | Nobody: no record means the defaults | Always writing one would add a revision to every new store, whose clients may count as at etcd |
| Finding all records | An empty key for each prefix, outside all prefixes. It also shows that a record was deleted | One key with all records would be simplest, but etcd orders a watch only with its own range |
| The key's name | `tidemark%collections`, which no Kubernetes object can have | With `_`, a cluster role of that name would need an administrator |
| The date of a change | `i64::MAX`, read as the key's own revision | The writer cannot know its revision. The same clamp mends a record that was copied from another store |
| Following a change | Start over, as after compaction | Swapping the catalog in place would need every decoded value, index and slice to be made again beside the old. A full cache now holds reads for one refill at each change, all caches at once |
| A deleted record | It holds on, and is put back with a new date | Going back to the defaults would end every watch that a deletion of the whole prefix should reach |
| Fields of later releases | A collection is stored with only the keys that were written. One with an unknown key gets 429, and the others are served | Ignoring the key could misread it, and refusing the record would stop the fleet |
| A file that differs | The record is served with the rights that both give | Exiting would stop every cache that restarts between a change and the rollout of its file |

**Round trips at a start.** The record is read over the probes' connection while the feed, the lanes and the prefix check dial, each of which takes longer. They assume the cache's own file, and dial again if the record
differs. An edge sends its join of the record with the call that opens the stream. The table has the time from listening to the first event of a resume, in round trips of 200 ms that a relay added on loopback, in three runs each. The machine was busy, and the newer build was a debug one.

| Cache | 0.5.0 | With the record |
| --- | --- | --- |
| Full, default collections | 15.6 to 16.3 | 15.3 to 15.5 |
| Full, with the store's file | 15.2 to 15.4 | 14.3 to 15.5 |
| Full, with no file while the store declares a kind | 16.2 | 16.2 |
| Edge, with the store's file or the defaults | 10.1 to 10.3 | 10.1 to 10.3 |

**The upgrade.** A full cache and an edge of 0.5.0 were replaced in turn, under the default prefix, another one, and a tenant's. Every resume was served, also between the two releases, and one from before an earlier change still got 410.
That run showed that a cache under another prefix went on by the old record alone, and never wrote the new one.

**Under faults.** For 75 s a field's path was flipped 69 times, under writes, while two full caches and two edges were paused or killed at random. Half of them had a file. Sixteen clients listed and then resumed anywhere:
1,206 lists, 2,244 resumes and 98,021 revisions. None held an object or a revision from another definition than its list's.

## A new kind

At first every change made every cache end its watches and copy everything again, which was [a storm of our own making](bugs/new_kind_ends_every_watch.md). Now a mirror
swaps its catalog in place if the record only adds collections, and it holds no version of any of their keys. Then nothing has to be decoded again. An edge never holds one.

| What was under way with the old catalog | What happens to it |
| --- | --- |
| Batches that the feed has read ahead | The ingest decodes the new kind's records in them. If one is damaged, it starts over |
| A slice stream | It takes the current catalog for each message |
| A slice that was fetched for a kind just dropped | It [is undecoded](bugs/redeclared_kind_is_empty_at_edge.md), so it is fetched again |
| A fetch of older events | It is made again. If it had finished, and has a key of the new kind, the window is extended no further |
| What is known of trimmed events | It begins at the window's floor for the new kind. A built-in kind may be resumed from before its declaration, and would have looked quiet |

A full cache still starts over if the kind has objects already, or had some in its window, during a refill, and while it has found no object at all under its prefix. Decoding
held records anew would mean to replace them in the state, the window and its index of topics, with no event. We did not build that.

## The first prefix

With no record for the defaults, a cache under another prefix cannot see whether `/registry/` has caches. It goes by whether that has objects. If not, it writes its own record and retires `/registry/` in the same
transaction, because a cache there may be serving empty lists. It does so only at its first read over HTTP, so that a cache for etcd's clients writes nothing.

In a store with no object at all, it waits for its first one too, and holds the feed for that write. At first it did not, and [a mistyped prefix stopped the right caches](bugs/mistyped_prefix_stops_right_caches.md).
We had thought that waiting needs a record that a cache may change later. It needs none, since empty lists are the same under every prefix.

## Wrong guesses

- The check of the prefix took the record for a key of the users. A cache with an etcd port then moved on without waiting for its search, and listed nothing past a misplaced object. Three existing tests caught it.
- Starting over would have sent watchers elsewhere for 3 s, and made the cache unready, as a lost window does. Every cache loses its window to a change at once, so there is nowhere to send them.
- Unlock and Proclaim take any key, so the guard on puts and deletes was not enough.

## What remains

No server can notice a client that is pointed at another declared tenant: [the two runs are the same](bugs/gateway_resumes_across_new_prefix.md) to it. Caches of 0.5.0 do not follow the record, so a cache refuses to create one that contradicts theirs.

## The rules in 0.6.0

- The default collections under `/registry/` need no record, so a cache with default settings writes none. Any other cache creates it if it is missing: at its start, or
  at its first read over HTTP if `--prefix` differs from `--tenant`. With no file, it then also waits for its first object.
- If it is deleted, running caches put it back, and otherwise the next cache to start writes its own. No watch resumes from before that.
- A cache answers 429 for a collection that is declared with a key of a later release. It does so for all collections if the record is damaged or has a later format, until `tidemark collections apply FILE` replaces it.

A cache that refuses its prefix is not ready, unless it has an etcd port, which is served under any prefix.
