# One slice's trouble stays with that slice

**Result: an edge can drop a single slice and go on** (da4c72c and the two commits before it). That one mechanism mended two faults, and four
smaller changes mended the rest. The figures are from 32 cores at a load of 100 to 200.

| Fault | Cause | Change | Now |
| --- | --- | --- | --- |
| A range deletion took an edge 700 MiB past its limits | It put each revision together whole | A revision above 64 MiB is discarded, and the slices that it concerns are dropped | No growth for a deletion of 600 MiB |
| One refused slice stopped an edge for 19 s | After a move, the feed opened only if every slice could be joined again | A refused slice is dropped | Under a second |
| The first list of a custom kind moved the feed | "Not yet" for one slice counted against the member | The reader asks again, and the feed stays | No move |
| Two kinds evicted each other's unfinished index | The newest unused index made room | One that is being built keeps its place, and the other kind is passed on | 0.5 and 4.8 s, for 400,000 objects each |
| A frozen full cache held each wide read for 11 s | It had the least load, so it was asked first | An edge that waits asks `/livez`, and then asks a silent cache last for 10 s | 1 s for the first read, and nothing after |
| 100,000 pods with 100 labels each stalled a cache for 44 s | Ten million postings, at 4 µs each | An object with more than 32 labels has one posting | Fresh within the check's limit of 9 s |

A dropped slice's watches end cleanly, and their clients resume. Each then fetches only its own part of the large revision, or is passed on to a full cache.
Starting the whole edge over, as a starting cache does, would have been less code. But every client would notice one client's deletion.

A timeout on the full cache's answer would not do, because a large list can rightly wait long for its turn.

For the labels we also considered indexing a label only once a selector names it. That would save memory for every pod, but the feed would
stand still while each index is built. A burst of objects with just under 32 labels still costs a third of what the fault did.

We first thought that keeping the unfinished index was enough. But an edge fetches a state over a lane, whose member then built the same index
a second time. Such a state now comes over the feed.

An edge that was starved of processor time once reached 5.5 GB on 40 MB of data. We have not traced that.
