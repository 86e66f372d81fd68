# A backlog's chunks ended where no watch could resume

Status: open.

If an edge dies while it passes a backlog on, its controllers can be left at a revision of several events, and have to list again.

**Found by** a model tester of scale and overload.

**How it showed.** With a transaction in every ten writes, 22 to 38% of a burst's chunks ended in a revision of several events. A cache that died there made all its controllers list again.

**Cause.** A chunk ended wherever it was full.

**Fix.** A full chunk goes on to the end of its revision and to the next resume point, up to twice its size. Only a run of such revisions that is larger than a chunk can still be cut.

**Test.** `crates/tidemark/tests/cluster/needless_relists.rs`: `every_chunk_of_a_backlog_ends_where_a_watch_can_resume`.

**Cost.** A watcher that stalls inside such a revision holds up to 120 KiB instead of 60.

**Tried and failed.** The fix holds for a cache's own clients, but not through an edge. There the script failed in all three runs of a release build, with 5 or 6 of about 80 chunks ending badly, after it had passed on a development build. The edge probably passes on the HTTP/2 frames as they arrive, which are not cut where the full cache's chunks are. That was not confirmed.
