# An HTTP connection that breaks inside a revision

## The problem

A transaction or a lease expiry puts several events in one revision R. Each goes out with
`resourceVersion` R. A stock client remembers the last one that it saw and resumes after it, so if
the stream stops between two of them it never gets the rest. Kubernetes has the same hole
(kubernetes#110210).

The first release stated this as a limit and offered a safe resume point, which no stock client uses.
That was the wrong call. A real informer kept 132,000 of 200,000 deleted pods for good after a plain
SIGTERM, and did the same after pausing for 40 s. Once the simulation's clients resumed as informers
do, 5 of its first 300 seeds showed the gap.

## The options

Client A lists an idle store and gets R. Client B got the first event of R from a cache that then
crashed. Both now ask `watch?resourceVersion=R`, in the same bytes, so any rule gives them the same answer.

| Way out | What it costs |
| --- | --- |
| Replay R on a resume from R | A gets duplicates, which breaks a promise |
| Stamp all but the last event of R with R−1 | `resourceVersion` is no longer the key's revision, so a compare-and-swap from it fails |
| Spell the revisions of lists differently, as `0123` | Clients compare and validate revisions as decimal integers |
| Remember which streams broke | A crashed cache remembers nothing, and a live one cannot know what the client's kernel delivered |
| Framing that makes the client take all of R or none | JSON streams have none. HTTP/2 frames and TLS records are too short |
| **Refuse a watch from R, and never give R out in a list or a bookmark** | Reads can cause a write. A writer that watches from its own transaction is "too old". A break right after R costs a relist |

Only the last was built. The others give wrong answers or cannot work, and a relist is allowed where a gap is not.

## Details that mattered

- **A later revision is not enough.** During a bulk load every revision holds several events, so waiting for R+1 never ends. The
  cache's write makes a revision with no event at all, and a list is then answered at that revision even if the head has moved on.
- **One write for all caches.** It is a transaction that puts the key only if the key was last written at or before R.
- **A lagging cache cannot judge R yet.** So a resume's cursor starts at R−1 and counts R's events as they pass. That one mechanism
  covers the past, the future, and a revision that has left the window.
- **A watch of one name can be split too.** We first exempted it, but etcd can change one key twice in a nested transaction.
- **A list on an idle, restarted cache.** Our first version fetched older events to learn about R. That fetch had a least length of 1,024
  revisions, so a test of the store's load saw the whole data sent twice. The mirror's fetches have since been rewritten, and lists use them again.
- **A run of transactions asks for no write.** A watcher asks only after standing at the same revision for 20 ms.

## Evidence

The reproduction with a real client-go informer ends with the store's contents in all its cases: a cut after 6 KB of a transaction, a
range deletion and a lease expiry, SIGKILL, SIGTERM during the deletion of 200,000 pods, and a pause of 40 s. Of 300 seeds, 9 catch a
cache that resumes from such a revision, and 31 catch one that bookmarks it.

## Holding such a revision back

**Result: a watch with bookmarks is now sent such a revision only together with a resume point** (807f7a8, a68ff6b). In 24 restarts, the relists of clients that
had all of a revision fell from 259 to 18. It adds 9 to 17 ms to the median delay of an event when every write is a transaction.

A watcher used to rest at a split revision until the next one came, and a cache that was killed then cost its client a relist. All controllers see the same
stream, so they relisted together.

| Option | Outcome |
| --- | --- |
| Wait up to 20 ms for a resume point | An earlier trial. It took 170 relists to none on idle cores, but 94 only to 19 on busy ones |
| Render the events, and hold the bytes | Not built. A chunk fills up within those 20 ms, and must then be sent |
| Give each such transaction a second, empty revision | Not built. etcd's clients count on one revision for each transaction |
| **Read only up to the newest resume point, and wait up to a second for one** | Chosen. It needs no memory. While the cache's own write fails, nothing is held back |

The simulator's checker now says where each client stood when it was told "too old". Each row is eight kills of all caches, with 20 controllers and 160 agents,
and 400 transactions a second. Both builds ran at the same time on 32 cores at a load of about 200.

| Fleet, seed | c3b6403: cut inside; right after; at a resume point | da4c72c: the same | Median delay before and after, ms |
| --- | --- | --- | --- |
| Three edges, 1 | 0; 115; 0 | 1; 0; 0 | 17, 25 |
| Three edges, 2 | 1; 74; 0 | 12; 15; 0 | 55, 72 |
| Full caches, 3 | 0; 70; 0 | 0; 3; 0 | 14, 23 |

In the second run the machine stalled: the p99 of an event's delay was 0.9 s. We think that clients were then in the middle of a backlog when their cache died.
Such a stream is cut at an arbitrary byte, and no server can help it. With the usual 2% of transactions, that would hit about one busy controller in 25.
We did not run the 10 GB workload again.

Our first version never read beyond the window's head. But a slice's past can reach further, and its reader then spun until the feed had caught up.
The simulation showed it by never ending.
