# A resume that came early crossed a change of definition

Status: fixed.

The fix and the tests below have since been replaced by [one record in the feed](../definitions-in-the-feed.md), and the script follows that.

**Found by** a model tester of this release's fixes.

**How it showed** A declaration was removed, and the restarted cache needed over a second to reach a quiet store. Clients that had been waiting
resumed with no 410.

**Cause** A cache with only built-in kinds serves without the record if it cannot read that for a second. The second counted from the first request,
and the cache took its own first revision for one that it had served.

**Fix** The second counts from when the cache could serve, and a resume from its first revision always waits for the record. [Now every read does](brief_outage_hides_old_definition.md).

**Test** `a_cache_that_has_not_read_the_record_neither_lists_nor_resumes` in `crates/tidemark/tests/cluster/http_api/definitions.rs`.

**Cost** Such a resume gets a 429 while the record has never been read and the store cannot be reached.

**Tried and failed** Nothing.
