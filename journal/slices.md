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
It can then use nine streams, where an edge has one.

The backfill stayed, as the past of the widest slice. etcd can serve nothing else, and a controller's past is hundreds of megabytes, which would hold up every
agent on an ordered stream. Every refusal on a full cache leads to it or to the refill, and to nothing else.

`mirror` had six ways to get data: the feed, the refill, the backfill, subsets, own pasts and old states. It has five, and no longer decodes anything twice.
It is not shorter: the table, the stream and the rejoin are more code than subsets and own pasts were.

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
| Informers relist after short silent watches | A watch with nothing to send gets a bookmark at once | The first story in `lifecycle/tests.rs` |
| A false "history was replaced" | See [continuity](continuity.md#when-the-events-are-compacted) | `a_chained_cache_…`, `a_restore_of_etcd_…` |

## Wrong guesses

- We took the order of events within a revision to be free after a rejoin, where overlapping slices each bring their own. The simulation and the audit both check it.
- Once the backfill refused revisions from before the compaction, a cache no longer extended its window for a chained cache's segment that began before it. Seed 1035 found the needless relist.
- A list asks for the events of the latest revision too, to know whether it can be resumed from. Right after a mass delete that made an empty slice "too large".

## Not built

- An edge asks for every event with the version that it replaced, even where it holds the state. That doubles the bytes of its feed.
- A slice is judged when it is joined. One that grows afterwards stays, for as long as it has readers.
- An edge cannot compare a member's latest events with its own, since it sees only some. It relies on the store's identity and revision.
