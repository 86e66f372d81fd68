# Reading etcd once

**Result.** In front of etcd, a starting cache takes its copy and its recent events from a running one, and caches that start together each read a share.
Six caches cost etcd 1.01 copies where 0.7.0 cost 6.11, and one that joins costs none until it is ready, and then one for its check. The decision stands. It covers stored bytes: [kinds](kinds-from-peers.md) have a call of their own.
Caches on Tidemark's store, and on an etcd with users, go without.

## The problem

Every cache copied all of etcd. [With 20,000 nodes](where-the-time-goes.md) that was six copies of 1.3 GB on links of 200 MB/s, which ended 9 to 14 s after the start.
Rights to secrets wait for the copy, and the reads for the pods' past queued behind it.

## What it gains

Caches on their own, 100,000 pods of 3.3 KB and no writes, one etcd 3.7 whose link `tc` held to 100 MB/s. One copy takes 3.3 s there. Each row is one run of an optimized build without LTO, on eight cores of a machine with a load of over 100.
The link sets these times, but not that of a join. *Copies* are etcd's own count of the bytes that it sent until all were ready.

| | 0.7.0: copies | Ready, s | Now: copies | Ready, s |
| --- | --- | --- | --- | --- |
| Six start together | 6.11 | 20.3 | 1.01 | 3.6 |
| The same for the first time, with no offers in etcd | 6.11 | 20.3 | 1.13 | 4.1 |
| One of the six freezes after a second | | | 1.03 | 3.7 |
| One is killed after a second | | | 1.03 | 3.7 |
| One joins the others | 1.02 | 3.7 | 0.00 | 0.6 |

These runs came before [the signed calls](#finding-and-admitting-each-other). With those, four caches and 60,000 pods read 1.00 times the keys. The later check of the keys adds 0.01 copies for each cache. With four caches and 60,000 pods at 60 MB/s, one cache that ran for a quarter of the time delayed the others by 0.1 s, and read 5% of the keys.

| Part | What it gains by itself |
| --- | --- |
| A copy from a running cache | The last row. It sends 60 MB for 332 |
| Shares | The first row |
| The note of cuts, also for caches on their own | Most of the step from the second row to the first: each survey of the keys is 0.01 copies, and they run before any share is read |
| A running cache's events | A resume across 15,000 revisions at a new cache cost etcd 1 MB and took 1.2 s. From etcd it took over 700 MB and 7 s |
| One cache fetches a long past for all | Four caches that resumed so together cost etcd 1,150 MB where 0.7.0 cost 3,000. On loopback that is no quicker: the others had it 2 to 3 s after the first, in a build with little optimization |

In front of kube-apiserver, `compat/bench nodes` with three caches, 500 nodes, 100,000 pods, 1,000 writes a second, 30 s away and the same cap: the caches read 1.03 times the keys between them, and had their copies after 5.4 to 5.8 s.
etcd sent 1.38 copies beyond the usual, which also counts the versions that the pods' past had replaced, and those that a starting feed asks for. A joining cache cost 0.00.

**What it costs.** A taker spends about 8 core-µs on a key, in unpacking, decoding and fresh pages, and a giver as much, nearly all in zstd. Each value is packed once for all caches, by the one that read it.
A start writes one key, once more for caches that start later, and asks etcd whether it has users. It waits up to 0.4 s for a cache that is on offer and silent.

## Finding and admitting each other

Each cache keeps an *offer* in etcd: its address, the hash of its certificate, a public key and a random *receipt*. The last two are new for each copy. Calls go to the clients' port, trust only that certificate, and are signed for that one cache.

- **The caller must have written its offer lately.** An etcd without users lets whoever can write a key read all, so that shows just the right that is needed. The giver notes etcd's revision whenever it reads the offers, and takes only one from after a
  note of the last 10 s, with no loss of etcd since. Otherwise the caller writes again. So no two clocks are compared. A whole copy is given [as of that write](bugs/former_client_takes_later_secrets.md).
- **The giver must return the receipt,** which it can only have from etcd. With the first rule, that shows that both use the same etcd now, which a cluster id does not.

The first version had one token for each process, and took an offer of any age. A tester then [read secrets after losing etcd](bugs/offer_outlives_etcd_access.md), and [had a cache copy a clone's](bugs/peer_of_cloned_etcd_gives_copy.md).
Now [the giver must also have written its offer](bugs/former_cache_poses_as_peer.md) since the taker's copy began.

| Option | Why not |
| --- | --- |
| A certificate from the cluster's CA, or the user `tidemark` | Neither may read etcd |
| The certificate for etcd, on a second port | That is a new hole in the firewall, and with a plain etcd there is no certificate |
| A token that callers only have to read | Any backup of etcd would hold it |
| Sharing on an etcd with users | A user who may write an offer may read less than another cache. etcd does not say so to anybody but `root`. Equal names with a signature would do, and were not built |
| Offers with leases | A renewal every few seconds for ever, and a write at each end. An old offer costs a dial, and tells the caches where to begin |
| Offers in every store | Under 32 MiB there is nothing to gain, and each start would take a revision |
| Tidemark's store | Its members already make each block once for all caches and send it packed, and slices serve meanwhile. [Two caches were no quicker than the members](refill.md#a-checkpoint-a-running-cache-or-the-members). It was not measured again |

## Shares with no agreement

Nobody assigns anything. Each starting cache streams to every other what it *promises*, which is what it reads or has yet to send, and each page as it arrives from etcd. A cache reads only what nobody has promised,
and begins at its own place in the key range. Of two that collide, the one of lower rank goes on. A range can change hands at any key, so the caches need not even cut the keys alike, and a mistake costs one page.

A promise counts while its peer delivers half of what one stream from etcd does, with 0.75 s of slack. That one rule covers dead, frozen, starved and badly connected peers, and a whole copy is a promise of everything.
Time in which the taker did not run counts against nobody. Only pages from etcd are passed on before a copy is whole, so no ring can form.

At full size the copies ended 6 to 8 s after the start, where they had taken 9 to 14. But etcd was idle from 5.5 s on, while busy caches still sent what they had read. So a page is now compressed by the stream that reads it,
and a cache promises no more than it can send. [More followed](keeping-etcd-busy.md).

Fixed shares by rank were not built. They need agreement on who is there, which an old offer spoils, and the slowest cache would set everybody's time.

Pages join as [the parts of any copy do](refill.md#a-copy-that-pins-no-revision): the taker's own feed is replayed over them. A page from before that feed began is brought forward by the giver, from its window.

## No lost history

`Transfer` has the rule, for stored bytes and for kinds.

1. The taker has a verdict of its own that trusts revisions, and notes its era and how often it has lost all trusted servers.
2. The giver has a probe answered that began after the request, with the same verdict and no comparison pending. It checks before each message that it has not lost etcd since.
3. After the last byte the taker has another probe answered, and the same era and count. So one history was etcd's all along, and the giver's probe fell within that time.

If either has lost etcd, the whole copy is discarded, and read again from etcd. The taker keeps the giver's floor and doubts, up to where its own feed began, until the era ends or the operator accepts a restore. They are not written to the note.
A giver hands on no events from before it last lost etcd, since a comparison covers only the state and the last of them. Only etcd's word on a past becomes a 410.

A restart has to cure a wrong cache, so a copy from peers is compared with etcd's keys and revisions, soon after the storm. [So are the values](bugs/wrong_peer_value_stays.md) that come out of a whole copy.
If one differs, [every cache](bugs/restart_forgets_wrong_peer_copy.md) ends its watches, refuses the revisions that it has served, and takes nothing from peers any more. The wrong copy is served until then.

The seeded simulation has three caches that copy each other across restores, freezes and partitions. It found two needless relists:

- A running cache fetched a few old events from one that had restarted after an election, and took over its floor. So doubts are now inherited only for revisions from before the taker's own feed. It judges the later ones itself.
- With no peer involved, a cache [doubted revisions although a member had kept answering](bugs/new_connection_hides_survivor.md).

Other seeds that failed are [traced](simulation.md#seeds-beyond-the-default-ones-in-front-of-etcd).

## Types

`Provider` is a trait with one method, which the store and a peer both implement, and one loop fills a copy from either. `Provenance` and `NotProvided` serve kinds too.
`Scope` would have been a key range under another name, and the two pasts had no code to share through a `Segment`, so neither was made. The backfill has a peer as one more branch. Merging the pasts is left to `Replica`.

## Wrong guesses, and what is left

- We took large pages for the cause of delay on a full link, and wrote pages that shrink there. A small request waited 22 ms behind 12 streams and 147 ms behind 72, so the number of streams sets it. That code was dropped unmeasured, and the caches now divide 12 streams among them.
- [The floor after a wrong copy was one too low](bugs/wrong_peer_copy_is_resumed.md).
- **Large objects share less well.** Four caches read 1.7 copies of 300 objects of 660 KB. A page is then 5 to 8 MB, and takes longer than the slack before any pace is known.
- Without a cap and without offers, four caches read 2.1 copies, since one was nearly done before the others had found it.
- **Rights to secrets still wait for the copy.** It now ends long before the pods' past, so nothing was built for them. A right rests on any one of a node's pods, and a real fleet's lie in all namespaces.
- The check of the keys first read serializably, and in a storm kept meeting members that were behind the cache.
- A starting feed asks etcd for each replaced version, so it costs twice a running one until the copy is whole.
