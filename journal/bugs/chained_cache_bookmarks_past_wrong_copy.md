# A chained cache carried a wrong copy's watcher past the refused revisions

Status: fixed.

**Found by** a model tester of [the refusal of a wrong copy](late_giver_list_is_resumed.md), before any release had that.

**How it showed.** A frozen giver served one more wrong list as it woke. Its client watched at a cache behind another, got a bookmark above `wrong_until` in place of 410, and kept the wrong object.

**Cause.** The upstream cache heard first, and ended the chained cache's feed. That one took it for a compaction, and sent its watchers elsewhere with a bookmark.

**Fix.** Once the note names a wrong copy, a chained cache that loses its feed answers 410. That lasts until an `accept-restore`.

**Test.** `bugs/scripts/chained_cache_bookmarks_past_wrong_copy.py`.
