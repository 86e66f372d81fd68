# A full store hid a change of definition

Status: fixed.

The fix and the tests below have since been replaced by [one record in the feed](../definitions-in-the-feed.md), and the script follows that.

**Found by** a model tester of this release's fixes.

**How it showed** The store was at its quota while a cache restarted with another path for a field. A watch resumed across that with no 410.

**Cause** A meaning that could not be recorded held from the cache's first revision, which on a store without writes is also the client's. The other
meaning in the record was ignored.

**Fix** If the record has another meaning, that is a dispute even when ours cannot be added. If it says nothing, a client goes on from the first
revision, or an earlier one, only after a list on its own connection.

**Test** `a_cache_that_cannot_record_its_definition_resumes_nobody_from_before_its_start` in `crates/tidemark/tests/cluster/http_api/definitions.rs`.

**Cost** Until the record can be written, those watchers list again instead of resuming. Caches with the recorded meaning do not hear of such a
dispute, and would let a client resume from this cache's list. So it refuses the lists concerned meanwhile
(`a_cache_that_cannot_tell_the_others_of_its_definition_lists_nothing_by_it`). It has [since](unrecorded_definition_resumes.md) come to do the same where the record says nothing of a name.

**Tried and failed** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `a_kind_is_listed_only_once_its_definition_is_recorded`.
