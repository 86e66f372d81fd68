# A witness on each cache's disk

A cache in front of etcd keeps about a kilobyte of evidence in a file, so it notices a rollback of etcd after its own restart as it does while it runs. That closed
[three](bugs/lost_bound_passes_compare.md) [open](bugs/prompt_cache_resumes_across_rollback.md) [bugs](bugs/rollback_to_before_upgrade_is_missed.md) that the journal had called impossible.
It adds to [the note and the floor](restores-of-etcd.md), and replaces neither. The decision stands.
This entry describes 0.8.0. [A later one](acceptances.md) changed what settles a witness and which etcd it speaks of, and it now keeps [more puts](bugs/rollback_in_witness_blind_spot.md) and [writes outside the prefix](bugs/lost_write_outside_prefix_passes_compare.md).

## The problem

After a rollback of all its disks, etcd gives the same answers as after a power cut. The proofs that no cache can tell the two apart all assumed a cache that remembers nothing.
With a pause in place of each kill, 0.7.0 passed all three scripts.

## What it holds

| Part | What it catches | Cost of the check |
| --- | --- | --- |
| The judge's memory: its mark, highest revision, acceptances, and whether writes are known to be lost | A restore, and an etcd below what the cache saw | None |
| The note's latest version. Each write of the note now has a random id | Any loss up to that write, also of other keys, and of writes from before the cache started | One read |
| The last three puts and two deletions | Nearly every later loss, since real objects carry times. It often outlasts a compaction | Five reads, beside that one |
| A running sum of the digests of all events since that note, with up to 16 checkpoints | Every later loss under the cache's prefix, even of an object that came and went | A replay, if etcd is at most 30,000 revisions past a checkpoint that it has not compacted |

A cache writes the note when it starts or copies again, unless the note is etcd's last write, and every 10,000 revisions. If the note is still there and etcd is still in the term in which it was written,
the reads settle it. That is nearly every plain restart of a cache. At first a surviving process was enough, [which was wrong](bugs/stranded_member_hides_rollback.md). A finding counts as lost writes do for a running cache: the note says so, and all caches refuse revisions until the operator acts.
An acceptance, or a proper restore that another cache has judged, settles an old witness. A cache behind another keeps none, since the first has seen all that it has.

## Which etcd it speaks of

etcd takes its cluster id from its addresses. So a test that starts a new etcd on the same port looks just like a rollback to an empty disk, and a witness in a default directory would
condemn it. The note therefore has a *root*, which each write copies. A note of 0.7.0 has none, and its digest then serves as one, so a disk from before the upgrade is recognized.
0.7.0 drops the root when it writes the note, so the cache also looks at the note's earlier versions.

| etcd has | With `--state-dir` | In the default directory |
| --- | --- | --- |
| The witness's root | Compared | Compared |
| Another root or none, and the same cluster id | Compared, so an emptied etcd counts as lost | The witness is dropped |
| Another root and another cluster id | Dropped, or a cache with a wrong `--upstream` would stop another cluster's watches | Dropped |

The default is `/var/tmp/tidemark-UID`. A home directory was the first choice, but service accounts often have none, and the cache has to start with no further flag. The file is named after `--listen`, and locked.

## The disk never holds the cache up

The first change after a pause of 20 ms waits at most 5 ms for its write. Others wait for nothing, and a sync follows each second. A rollback goes back to a copy of the disk, so its first lost
write nearly always follows such a pause, or is followed by later ones. The file has three slots with checksums, of which two take turns at being synced, so a power cut leaves an older witness and never needs an operator.
A starting cache waits one second for the file, and judges a later one when it comes.

## What it does not catch

- Lost writes that never reached a cache, or [whose caches never return](bugs/paused_cache_resumes_across_two_rollbacks.md).
- Lost writes after the note and outside the prefix, once etcd has passed them. That goes for writes that the cache has passed on too, and for a running cache.
- A loss whose evidence etcd has compacted.
- A loss before last events that both histories share, once etcd is too far ahead for a replay.
- A rollback of the cache's own disk together with etcd's.

The floor and the unwitnessed revisions still guard most reads in those cases.

## Options that lost

None of these was built, and nothing here was timed.

| Option | Why not |
| --- | --- |
| Only the highest revision | Writers that start before the cache pass it |
| A digest of the whole state | It misses an object that came and went, and etcd would have to send everything at each start |
| The id under a key of its own, which 0.7.0 would leave alone | A second write, a second permission in etcd, and a second key for every tool to skip |
| Renewing the note each minute, to stay ahead of compaction | Checkpoints do that with no write |
| Writing the file before every view is published | Each batch of the feed would wait for another thread, which is slowest just when the cache is overloaded |
| A lease on revisions, renewed through the disk | A stalled disk would stop the cache, and a power cut would put revisions in doubt that a quiet etcd never passes |
