# A cache that was paused expires watches with nothing to read

Status: open.

**Found by** a model tester who checked a record of clients' requests against the promises. 0.4.0 has it too.

**How it showed.** An edge with a window of 2 s was paused for 13 s, and then ended a watch of a shard with 410. The four revisions that the watch had lost held nothing for it. In the script, one pause ended 562 of 900 watches of a selector that matched nothing, on a full cache. An edge did the same.

**Cause.** Only a watcher can tell whether an event of its collection concerns it. The trim by size [waits for idle watchers](quiet_watch_falls_out_of_window.md), but the trim by age does not (`trim` in `crates/mirror/src/ingest.rs`). Events that came just before the pause are old when the cache wakes, and the trim can run before the watchers have their turn.

**Test.** `bugs/scripts/paused_cache_expires_quiet_watch.py`.

**Tried and failed.** No change was built. The time of a pause would have to count neither toward an event's age nor toward the 5 s that the trim by size waits.
