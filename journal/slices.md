# Holding part of the data

[The source's side](slice-source.md) and [wide reads](wide-reads.md) have pages of their own.

## The problem

Every cache copied and applied everything, so adding caches added load. And a starting cache had three ways to serve before its copy
was there (subsets, each watch's own past, and the backfill), which broke where one fell back on another. Slow readers each held
their own subset: 2,000 of them took 3.8 GB on lists and 6.2 GB on resumes, where a filled cache took 0.8 and 1.4. "Declined" had four
meanings and was final.

## Where a slice's events live

An edge holds hundreds of thousands of slices, most of them one key that never changes.

| Design | For | Against |
| --- | --- | --- |
| One sparse history, and a table of what it covers | Each event once, and one cursor for each watcher | Every join inserts its past into the middle of the window. That moves the serial numbers which [the window's search](starting-without-state.md#resumes) rests on, so a storm of joins would rebuild its bitmaps again and again. Its state has one writer, at about 1.5 µs an object and posting |
| A history for each slice, which the feed pushes into | Readers need nothing else | Progress has to reach every slice. A watcher has to change histories when the refill ends. Each history has an `ArcSwap`, whose every swap visits all threads: own pasts spent 0.85 of 29 core-seconds on that in a resume of whole nodes |
| **One window for live events, and a small history for each slice that catches up when it is read** | A write costs nothing for slices that nobody reads. Progress is one number. Watchers are in the shared window from the start, so the end of the refill does not concern them | Overlapping slices each hold their own copy of a state or a past. A slice that nobody reads for as long as the window lasts must be joined again |

We built only the third, and reasoned about the others. An empty slice takes 1.06 KB: an edge's resident memory grew by 63.5 MB over 60,000 gets of absent keys.
After 20 to 40 s without a reader its history is dropped, and while it is still watched only its entry in the table stays.

An edge with 19,000 agents of Million's size (nine pods of 2,750 bytes each) peaked at 0.94 to 1.04 GB in three runs, and one with 14,000 over TLS at 0.95 GB.

## What a starting cache follows

The sketch had a starting cache follow only its slices, as an edge does. But its refill needs a feed of all keys anyway, and so does the first controller
that resumes, which every cache has within milliseconds. That would have been three feeds, and a moment at which watchers change from one to another.
So a full cache keeps its one feed, and leaves each slice as soon as it has arrived. A slice is exact at a revision, and the window goes on from there, whichever member sent either.
It can then use nine streams side by side, its lanes.

The backfill stayed, as the past of the widest slice. etcd can serve nothing else, and a controller's past is hundreds of megabytes, which would hold up every
agent on an ordered stream. Every refusal on a full cache leads to it or to the refill, and to nothing else.

`mirror` had six ways to get data: the feed, the refill, the backfill, subsets, own pasts and old states. It has five, and no longer decodes anything twice.
It is not shorter: the table, the stream and the rejoin are more code than subsets and own pasts were.

## Speed

Tidewater on 32 quiet cores, with `restarts` cut down to its two restarts. Each figure is one run, and each run has a new seed.

| | Resume: agents' p99; last controller, s | Relist: the same | Write p99 in the relist, ms | Its refill, s |
| --- | --- | --- | --- | --- |
| `3a519f1`, twice | 0.25, 0.25; 0.32, 0.36 | 0.73, 0.80; 4.45, 4.32 | 38, 49 | 1.6 to 1.9 |
| Slices, twice | 0.26, 0.25; 0.43, 0.42 | 0.73, 0.73; 4.17, 4.21 | 46, 44 | 1.6 to 1.8 |
| The refill's threads at nice 10 | 0.26; 0.45 | 0.79; 4.09 | 50 | 1.6 to 1.7 |
| The refill not paced | 0.36; 1.16 | 1.61; 4.28 | 179 | 1.6 |
| Both | 0.39; 0.86 | 1.30; 4.49 | 114 | 1.7 |
| Paced with a tolerance of 50 ms, and faster steps | 0.29; 0.62 | 0.84; 4.65 | 76 | 1.8 |
| Faster steps, nice 10 and 18 lanes | 0.26; 3.58 (not traced) | 0.86; 4.72 | 85 | 1.7 to 1.9 |
| 256 asks out on each lane, not 64 | 0.26; 0.56 | 0.87; 4.67 | 41 | 1.9 to 2.0 |

**The goals of 0.5 s and 3 s for a relist are missed,** and none of these variants was kept. We had guessed that the pacing holds controllers up. But the refill takes as long
without it, so the machine is out of processor time: three caches decode 6 GB for their copies and 2 GB more for their agents. A profile of a relisting cache has 28% in
first touches of memory, 20% in scanning JSON and 13% in unpacking. And on caches that are filled already, the last controller takes 2.7 to 3.5 s. The 10 GB workload was not run.

Resuming controllers were 0.1 s later than before. A controller's slice queued behind thousands of agents', was refused as too large, and only then did the backfill
connect to ask about compaction. Wide slices now go first, and that question uses the probes' connection. The table is from before this change.

An edge first took its agents' states over its feed, as the sketch has it, and one core decoded them. They now come over lanes, once the feed follows their slices. With 3,200 agents
and 0.8 GB on one edge, on a busy machine, two alternating runs each gave a relist of 1.93 and 2.43 s before, and 1.12 and 0.83 s after. It costs a second round trip.

A full cache takes 1.1 cores for 15,000 writes a second with 2,667 agents: 0.63 to follow the feed, 0.14 to pack values, and 0.33 to serve. The largest single part, a tenth of the whole,
was finding keys in the state. The ingest now looks up 32 at a time, as the store does. That helps only where batches are long, and we did not measure it again.

## The faults

| Fault | Now | Test, in `starting_faults` unless named |
| --- | --- | --- |
| A copy for each slow reader | Readers share a slice, which is not dropped while one of them is being sent it | `readers_that_do_not_read_…` |
| "Declined" is final | Four refusals, and a member that declines is left for another | `members_that_decline_…` |
| A resume from before the compaction fetches all history | The backfill asks first how far upstream has compacted | `a_resume_from_before_the_compaction_…` |
| The backfill passes `--window-bytes` | It counted only replaced versions, and creations have none | `a_past_of_creations_…` |
| A mass delete during a start | Over 64 MiB of replaced values in one revision, the cache starts again after it. That needed no new mechanism | `a_mass_delete_…` |
| Requests outlive their clients | A reader that goes takes its entry along | `clients_that_have_gone_…` |
| Cut off, it kept its clients for 15 s | 3 s, as when it is filled | `a_starting_cache_that_is_cut_off_…` |
| Nothing behind a starting cache | Probes and `Changes` need only the window | `a_cache_behind_a_starting_one_…` |
| Back-to-back transactions | A slice can be rewound to a resume point | `a_node_whose_pods_change_only_together_…` |
| Informers relist after short silent watches | A watch with nothing to send gets a bookmark at once | The first story in `lifecycle/tests.rs`. With 1,000 stock informers (`compat/bench informers -scenarios flapping-prompt -pods 10000`, two runs each), 36% and 20% listed again on 0.2.0, and none now |
| A false "history was replaced" | See [continuity](continuity.md#when-the-events-are-compacted) | `a_chained_cache_…`, `a_restore_of_etcd_…` |

At full size, 2,000 readers that do not read now take a starting cache to 1.2 GB on lists and 1.6 GB on resumes, where a filled one takes 0.9 and 1.5.
After a delete of 2 GB it answers in 1.2 s, and peaks at 0.3 GB.

## Wrong guesses

- We took the order of events within a revision to be free after a rejoin, where overlapping slices each bring their own. The simulation and the audit both check it.
- Once the backfill refused revisions from before the compaction, a cache no longer extended its window for a chained cache's segment that began before it. Seed 1035 found the needless relist.
- A list asks for the events of the latest revision too, to know whether it can be resumed from. Right after a mass delete that made an empty slice "too large".

## Not built

- An edge asks for every event with the version that it replaced, even where it holds the state. That doubles the bytes of its feed.
- A slice that grows after its join stays on the feed for as long as it has watchers. Its state [is judged again](bugs/growing_slice_fills_edge.md).
- An edge cannot compare a member's latest events with its own, since it sees only some. It relies on the store's identity and revision.

## Resumes on other shapes of fleet

**Agents among large objects resume in 0.40 to 0.67 of c3b6403's time. Beside add-ons that relist, we measured no clear gain: 0.65 to 1.33.** The goal for both was 0.35, and is missed.

A starting cache had one queue for all slices, with the wide ones first, and its backfill ran beside them. And each event of a past came with the version that it
replaced. A profile of the first seconds had a quarter of the cache's time in first touches of memory, and most of the rest in unpacking and packing values.

- Owners and single keys have lanes of their own, on which resumes go first. Wide slices and the backfill give way while nodes queue there.
- A watch that selects by owner alone is sent a replaced version only when an object comes or goes.
- An owner's slice may be eight times as large as before, so a busy node does not fall back on the past of all nodes.

Both builds ran at the same time, at a fifth of the size (a quarter from seed 8 on), on 32 cores at a load of 200 to 290. So only the ratios mean anything. The first fleet had an outage of 10 s and twice
the writes. The newer build (d22f8e3, and c301415 from seed 8 on) had no link-time optimization, and also holds other work on the wire format and the server.

| Workload, seed | Agents' p99 on c3b6403, s | Now | The slowest other readers on c3b6403, s | Now |
| --- | --- | --- | --- | --- |
| `resume-large-objects`, 4 | 4.4 | 1.8 | 5.8 | 8.4 |
| The same, 6 † | 11.4 | 5.2 | 16.4 | 16.0 |
| The same, 9 | 3.3 | 2.2 | 4.9 | 4.5 |
| `resume-beside-add-ons`, 5 | 1.3 | 1.2 | 12.0 | 12.4 |
| The same, 7 † | 12.4 | 16.5 | 25.1 | 21.0 |
| The same, 8 | 1.3 | 1.7 | 7.9 | 7.6 |
| The same, 10 | 0.89 | 0.58 | 6.2 | 7.4 |

† The write p99 was above a second in both builds, so these runs do not count.

The lanes and the larger limit alone changed nothing in the one pair that we ran (8.7 s both times, at a load of 310), so the gain is probably from the halved past. Add-ons that list
a namespace took 1.2 to 1.8 times as long with only three wide lanes. With nine once no node waits, they still took 1.4 times as long.
The caches used 24 to 35 core-seconds in those runs, against 18. They used 26 before the lanes were changed, so the cause may be the build or other work. It is not traced.

## The rules in 0.6.0

| | A starting full cache | An edge |
| --- | --- | --- |
| Its feed is | One etcd watch on all keys | The slice stream |
| Slices come over | Slice streams beside the feed, called *lanes*: nine for owners and single keys, and nine for wider slices, which give way to those | The feed. Only the states of owners and shards come over lanes, of which it has fewer on a small machine |
| When it unsubscribes from a slice | As soon as the slice has arrived, because its feed brings the changes | 20 to 40 s after its last reader |
| If the source dies | Other lanes take over the unanswered joins | It joins all its slices on another member, from the revision that it has. The watchers of one that is refused there have to resume |

A cache that cannot have a slice may *widen* it to all keys. A list then waits for the refill, and a resume for the backfill.

| The slice | A starting full cache | An edge |
| --- | --- | --- |
| Is too large, or upstream serves no slices, as with etcd | Widens it | Passes the read on |
| Is one that this member cannot serve yet | Asks another member. If none can, a list asks again and a resume is widened | Asks again |
| Needs events that the source no longer has | Widens it. If the store has compacted them, it answers 410 and fetches nothing | Answers a resume with 410, and passes a read of a past state on |
| Does not fit, because slices that are being read fill `--slice-bytes` | Widens it | Answers 429 |

Reads on a cache's etcd port are always widened. An edge has no such port.

| A join is refused as | When |
|---|---|
| `too_large` | The slice holds more than the cache allows, or the stream has 256 other shards or ranges in that directory, or is still sending about eight million objects of shards |
| `too_old` | The slice has changed since the revision that was asked for, and those events are compacted |
| `not_yet` | The index is being built, or the memory for slices is full |
| `not_here` | The server lacks those keys, or cannot make that index |
| `forbidden` | The caller may not read those keys |

A member indexes pods by node and uid from its start. Any other collection with an `owner` in its values is indexed at the first
join that names it, if the caller may write, and so is every collection on a cache. There are at most 16 indexes, and no write
waits for them.
A stream ends with `ResourceExhausted` once 32 MiB of its unsent events have left the server's history, and with `Aborted` if a slice's
pieces take five minutes. The cache joins its slices again from where it was.

| Limit | Value | Beyond it |
|---|---|---|
| Slices that are still arriving on one stream, counted unpacked | Three times `--slice-bytes` | The largest is given up. A starting cache waits as above, and an edge answers 429 |
| What one revision may bring an edge, with the versions that it replaced | 64 MiB, or a quarter of `--window-bytes` if that is less | The watches that it concerns end, and their clients resume. All others go on |
| Values that one revision replaces or deletes, while a cache is starting | 64 MiB, or 4 MiB if they take over 0.75 s to arrive | The cache sends its watchers elsewhere, and starts again after that revision |
| Fetches from the store for a list's [later pages](../docs/http-api.md#pages), once its revision has left the window | One at a time, each followed by a pause four times as long as it took. A page waits for up to 10 s | 429 |
| How long a full window keeps events that an idle watcher has not looked at | 5 s, and up to twice `--window-bytes` plus 256 MiB | The same |
| Wait for a full cache that can be reached | 5 s | 429 |
| Wait for a full cache that is silent or not ready, while there is another | 1 s | The next one is asked, and that one last for 10 s |
| Connections to each full cache | 8 for watches, and 8 for lists | Reads share them |
| Bytes of a passed-on answer that its client has not read | 192 KiB and one chunk. That doubles, up to 16 MiB, while it holds back a quick client, and halves in each second in which it does not | The full cache waits |
| What all those answers hold beyond their first 192 KiB | 256 MiB | They grow more slowly. One that has grown, and then was not read for 3 s, is ended |
