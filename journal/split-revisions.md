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
