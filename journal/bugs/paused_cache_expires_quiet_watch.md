# A cache that was paused expires watches with nothing to read

Status: fixed.

**Found by** a model tester who checked a record of clients' requests against the promises. 0.4.0 has it too.

**How it showed.** An edge with a window of 2 s was paused for 13 s, and then ended a watch of a shard with 410. The four revisions that the watch had lost held nothing for it. In the script, one pause ended 562 of 900 watches of a selector that matched nothing, on a full cache. An edge did the same.

**Cause.** Only a watcher can tell whether an event of its collection concerns it. The trim by size [waits for idle watchers](quiet_watch_falls_out_of_window.md), but the trim by age did not (`trim` in `crates/mirror/src/ingest.rs`). Events that came just before the pause were old when the cache woke, and the trim could run before the watchers have their turn.

**Fix.** Events age by a clock that counts at most 0.5 s from one trim to the next (`crates/mirror/src/window_clock.rs`). The 5 s that the trim by size waits go by it too. The windows of the kinds in front of kube-apiserver had the same mistake, and use the same clock.

**Test.** `events_do_not_age_while_the_cache_is_paused` in `crates/tidemark/tests/cluster/needless_relists.rs` failed without the fix. The script is `bugs/scripts/paused_cache_expires_quiet_watch.py`. No test pauses a cache in front of kube-apiserver for this.

**Cost.** After a pause, or another time with no trims, events stay longer by that time. The limits on the window's size hold as before. With a `--window-age` of 0.5 s or less, a pause still ages every event.

**Tried and failed.** Nothing.
