# A chained cache took a failed fetch upstream for a compaction

Status: fixed.

**Found by** the model that followed a lead: that a cache behind a cache may ask for older events without end.

**How it showed.** The upper cache's attempts to fetch older events from etcd failed once. From then on the lower cache answered 410 to every resume that needed them, although the upper one served those again.

**Cause.** The answer to `Refill.Changes` gave the window's floor, whatever the reason for it. The caller takes that for the store's compaction, and never asks again.

**Fix.** A cache whose attempts have failed answers `Aborted`. The caller gives up for the readers who are waiting, and tries again for the next.

**Test.** `needless_relists::a_chained_cache_does_not_take_failed_attempts_upstream_for_a_compaction`.

**Cost.** None known.

**The lead itself is no bug.** The lower cache repeats a call that gets no answer, but the upper one goes on fetching between the calls, and answers once it has the events or has given up. So the calls go on only while the upper cache cannot reach its store. A reader waits for at most 15 s of that, and gets 429. A block that cannot be parsed would also be asked for again and again. [Its one known source](stale_previous_after_skipped_revision.md) is fixed.
