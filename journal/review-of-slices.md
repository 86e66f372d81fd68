# A reading of slices, sharing and the write path

**Problem.** Slices, edges, shared answers, the pacer and the store's write path were rewritten together. Every earlier reading had found
faults that the tests missed, so all of it was read afresh.

It found no lost write, no wrong or stale answer, and no way around rights. It found seven ways to hang a client, fill memory or stop a process.

## What was found

Each was shown to fail before it was fixed.

| Fault | Seen | Fix |
|---|---|---|
| A member that is cut off from its peers still sends heartbeats. They counted as answers, so joins waited there until it came back | With one of three members cut off, an agent on an edge waited 15 s and got 429 | A holder leaves a source after two heartbeats that show it standing short of the revision asked for |
| A writer can name a collection's owner by any path, and a path's tree is freed by recursion | A path of 100,000 names overflowed the stack, which ends a member | A path has at most 128 names |
| A shard counted as nothing towards a stream's turn, although it searches a whole collection | 256 shards were cut in one turn, their pasts under the lock that all streams share | What is searched counts. A stream's unsent slices may keep about 64 MiB beside the history |
| A holder counted a slice only once it was complete, and shards can overlap | With `--slice-bytes 2MiB`, 32 copies of a 3 MB shard all arrived, and the edge peaked at 155 MiB. Now one arrives, and it peaks at 63 | Beyond three times `--slice-bytes` on a stream, the largest is given up |
| Making room dropped contents, and never the entries around them | Gets of many names filled an edge, which then answered 429 for up to 40 s with nobody reading | Entries that nobody reads go too |
| If an edge's feed could not follow a shard, only readers without a state were told | The others' join was sent again without pause | All are told, and the read is passed on |
| A crowd's writes waited last in, first out | A watcher with a backlog kept an earlier write waiting for as long as the link was full | First in, first out |

Three of the seven come from one assumption: that slices do not overlap much. Keys, owners and namespaces do not, but a client chooses a shard's bounds.
The run with 32 shards pauses a member to line the joins up, which would depend on timing, so only the rule for giving up has a test.

## Options for the member that is cut off

| Option | Verdict |
|---|---|
| The source ends the stream when it has no leader | It misses a member that has a leader and applies nothing |
| The holder gives each join a deadline | It blames the member for the holder's own backlog, and for a cache that is fetching older events |
| **The holder counts heartbeats that show no progress** | Chosen. It needs no clock, and covers an edge's rejoin too |

## Wrong guesses

- That an edge's rejoin hangs on such a member as well. Its first wait is as long as a heartbeat's, and in a test it moved on. Only a wait that has already doubled could hang.
- That hyper reports a cancelled stream as a clean end, which an edge would pass on. The version in use reports an error.
- That a log of format version 1 keeps its torn tail once a newer segment follows it. The tail is cut and synced first.

## Left as it is

These come from reading alone. Each costs time, and none gives a wrong answer.

- An edge whose member freezes while the store takes no write at all notices only when its ping fails, after about 10 s. New slices wait until then.
- An edge that is told to stop does not end the watches that it has passed on. They are reset after the 5 s drain, and resume.
- Passed-on reads share eight connections to each full cache. If more than eight are open, one that stalls can get the others on its connection reset.
- While a crowd's writes fill the link, its other watchers get no turn, and are written to only when their bookmarks fall due.
- An edge passes on every read of a kind that might lie under the default prefix of 0.1, since only a whole copy can rule that out. Declaring its `prefix` avoids this.
