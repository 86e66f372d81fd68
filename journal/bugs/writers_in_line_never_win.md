# Writers in line never win

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** All updates of one object at a cache spin for 34 s and get 429, although each names the current `resourceVersion` and nobody else writes. Seen with 12, 24 and 32 clients on 60 KB, and 64 clients on 9 KB. It takes plain use (one busy object behind two caches; no fault).

**Cause,** with the lines of e512f444. crates/cache/src/http/write/swap.rs:182-185 replaces a proven version by the line's, even an older one, and the line learns only from successes (:226). After a write at another cache, each writer gets a conflict from the line's stale version, reads (:165, giving up its turn), finds that it was right, and joins the line again, which the others keep alive.

**The same mistake elsewhere.** This may be why one very busy object slowed all its writers.

**Fix.** The version that the line handed on is gone, as in [contended write too large for etcd](contended_write_too_large_for_etcd.md). A write keeps its turn until it has its answer.

**Test.** `writers_in_line_send_etcd_a_large_object_only_once` in `crates/tidemark/tests/cluster/own_platform/writes/races.rs` shows that no version is handed on, and `bugs/scripts/writers_in_line_never_win.py`.

**Cost.** One more read for each write that waits in a line. It was not measured.
