# A cache of 0.7.0 that followed a wrong copy let its clients keep it

Status: fixed.

**Found by** a model tester of [the alarm for a wrong copy](dead_giver_list_is_resumed.md).

**How it showed.** A relay falsified a cache's copy, and a cache of 0.7.0 followed that one. A third cache found the fault. The old cache copied again, and then resumed a watch from its wrong list.

**Cause.** 0.7.0 does not know the alarm, and takes the end of its feed for a compaction. It then asked the inner cache for the events since the client's revision. That refuses such a revision to its own clients, but leaves a cache to go by its own doubts, and so fetched them from etcd.

**Fix.** After a wrong copy, a cache never extends its window back into that time. So the outer cache hears that those events are gone, whichever call it uses, and answers 410. We had thought that only the verdict of a rollback could reach 0.7.0.

**What is left,** by reading. A running cache of 0.7.0 that does not follow such a cache still hears nothing, and resumes a client that moves to it. So may one whose inner cache restarts just then.

**Test.** `a_cache_behind_another_gets_no_past_from_the_time_of_a_wrong_copy`, and `bugs/scripts/old_chained_cache_resumes_wrong_copy.py`.
