# An HTTP connection that breaks inside a revision

## The problem

A transaction or a lease expiry puts several events in one revision R. Each goes out with
`resourceVersion` R. A stock client remembers the last one that it saw and resumes after it, so if
the connection breaks between two of them it never gets the rest. Kubernetes has the same hole
(kubernetes#110210). We looked for a rule that answers such a resume with "too old".

## Why there is no such rule

Take a store whose last write is R, with two events that match a selector, and which then stays idle.

- Client A lists, gets revision R, and asks `watch?resourceVersion=R`.
- Client B got the first event of R from a cache that then crashed, and asks `watch?resourceVersion=R`.

The two requests are the same bytes, and may reach a cache that saw neither the list nor the crash.
Any rule gives them the same answer. If that is "too old", A lists again, gets R again, and loops for
as long as the store is idle. Otherwise B goes on without the second event. So a rule needs one of
the things below, and each breaks something that we are bound to.

| Way out | What it breaks |
| --- | --- |
| Replay R on a resume from R | A gets duplicates of what its list held. "A watch from R never replays R" |
| Stamp all but the last event of R with R−1 | `resourceVersion` is no longer the key's revision, so a compare-and-swap from it fails |
| Spell the revisions of lists differently, as `0123` | Clients compare and validate revisions as decimal integers |
| Never give R out in a list: have the cache write a key to move the store to R+1 | Reads need write access and cause writes; a writer that watches from its own transaction's revision gets "too old"; controllers would relist 2 GB whenever a break follows a transaction |
| Remember which streams broke | A crashed cache remembers nothing, and a live one cannot know what the client's kernel delivered |
| Framing that makes the client take all of R or none | JSON streams have none. HTTP/2 frames and TLS records are too short |

None of these was built: each fails on paper.

## What we do

1. The events of one revision are rendered into one write where they fit 256 KB, and no bookmark or
   voluntary close falls among them. Only a real break can split one.
2. A revision that gave a watcher several events is followed at once by a later change or a bookmark.
3. The safe resume point after a broken connection is the higher of the last bookmark and the last
   event's revision minus one, skipping events already seen. `tidemark bench` resumes this way.
4. The etcd side delivers each revision in one message, so it has no such case.

A stock informer is exposed only if its writers use multi-key transactions or shared leases, and the
connection breaks inside one. That is stated as a limit in the README.
