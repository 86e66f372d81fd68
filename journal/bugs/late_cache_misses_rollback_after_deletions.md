# A witness that ends in deletions misses a rollback

Status: fixed.

**Found by** a model tester of [the witness](../witness.md), before its release.

**How it showed.** A cache saw five pods made and three deleted. It came back 31,000 revisions after a rollback, and a compare with a lost revision replaced a confirmed write.

**Cause.** That is too far for a replay, so only the last three events counted. They were deletions, of keys that the other history never had.

**Fix.** A witness keeps its last three puts and its last two deletions.

**Test.** `deletions_push_no_put_out_and_no_overwritten_event_is_kept`, and `bugs/scripts/late_cache_misses_rollback_after_deletions.py`.
