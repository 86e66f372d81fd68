# A backlog's chunks ended where no watch could resume

Status: fixed.

**Found by** a model tester of scale and overload.

**How it showed.** With a transaction in every ten writes, 22 to 38% of a burst's chunks ended in a revision of several events. A cache that died there made all its controllers list again.

**Cause.** A chunk ended wherever it was full. And an edge passed on HTTP/2 frames as they came, which end wherever the stream's window does.

**Fix.** A full chunk goes on to the end of its revision and to the next resume point, up to twice its size. Only a run of such revisions that is larger than a chunk can still be cut. A full cache sends an edge each chunk of a watch behind its length, and the edge passes on only whole ones. Both sides say so in a header, so either may be older.

**Test.** `crates/tidemark/tests/cluster/needless_relists.rs`: `every_chunk_of_a_backlog_ends_where_a_watch_can_resume` and `an_edge_passes_the_chunks_of_a_backlog_on_whole`.

**Cost.** A watcher that stalls inside such a revision holds up to 120 KiB instead of 60. A full cache copies each chunk for an edge once more.

**Tried and failed.** Changing only the full cache. Through an edge, 5 or 6 of about 80 chunks then ended badly on a release build, until the edge too passed on only whole ones.
