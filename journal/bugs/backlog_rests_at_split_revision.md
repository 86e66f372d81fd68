# A crowd that was catching up had to list again when its cache died

Status: fixed.

**Found by** [a run between machines](../ultra.md).

**How it showed.** Edges were killed while their links were full. 9% of 12,500 kube-proxies then got 410 for their endpoint slices, with the cause `split_revision`.

**Cause.** A chunk of a backlog avoided ending at a revision of several events. But a compressed chunk goes out as several blocks, each of which waits for the link, and those ended anywhere.
All watchers of a crowd end them at the same events, so one bad place caught hundreds.

**Fix.** No block ends at such a revision, unless that is larger than a block. A connection can still break in the middle of a write.

**Test.** `needless_relists::every_compressed_block_of_a_backlog_ends_where_a_watch_can_resume`. With 300 nodes behind a link of 14 MB/s, a fifth of the writes as transactions, and five kills,
92 watches got 410 before the fix and none after it.

**Tried and failed.** Moving only the ends of whole runs. Most of a short backlog is single events, which were joined up to 60 KiB and cut there.
