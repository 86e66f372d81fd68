# A cache of 0.7.0 that follows a wrong copy lets its clients keep it

Status: open.

**Found by** a model tester of [the alarm for a wrong copy](dead_giver_list_is_resumed.md).

**How it shows.** A relay falsifies a cache's copy, and a cache of 0.7.0 follows that one. A third cache finds the fault. The old cache copies again, and then resumes a watch from its wrong list.
It takes corrupted data and a chain of two releases at once, and ends when the outer cache is upgraded.

**Cause,** by inference. 0.7.0 knows neither the alarm nor the note's marks of a wrong copy. It takes the end of its feed for a compaction.

**Why it stays.** The fault is in a released program. By reading, only the note's verdict of a rollback would make it end open watches and refuse all earlier revisions. That stops every cache until an operator comes, which we [rejected before](restart_forgets_wrong_peer_copy.md). It was not built.

**Test.** `bugs/scripts/old_chained_cache_resumes_wrong_copy.py`, which is expected to fail.
