# After a move, a cache that started with a new kind listed nothing

Status: fixed.

**Found by** a model tester who attacked the fix that had brought it. No release has it.

**How it showed.** On an exported store, such a cache never became ready, and answered lists of pods with 429.

**Cause.** It took the [read-only source's](move_misses_later_write.md) refusal to record its definitions for a passing failure, and tried for ever.

**Fix.** That refusal, and etcd's under its alarm, count as a full store's does.

**Test.** Two more cases of `a_cache_that_cannot_record_its_definition_resumes_nobody_from_before_its_start`, and `bugs/scripts/read_only_store_stops_caches_lists.py`.

**Cost.** None.

**Since 0.6.0,** which works otherwise here, the test is `a_kind_is_listed_only_once_its_definition_is_recorded`.
