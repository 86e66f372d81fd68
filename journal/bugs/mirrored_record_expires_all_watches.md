# A record of definitions that was copied to another etcd expired every watch

Status: fixed.

**Found by** a model tester of this release's fixes.

**How it showed.** A cache with `--prefix /blue/` and no `--tenant` had served from etcd. The keys were copied with `etcdctl make-mirror`, and the cache was restarted on the copy. It was ready, and every watch from a fresh list got 410.

**Cause.** The record holds the revision of the last change of definition, here 2005, and the new etcd was at 8. That revision was believed although it is another history's.

**Fix.** A cache takes that revision to be at most the key's own `mod_revision`. In the store that wrote the record it always is, so only a copy is affected.

**Test.** `a_record_copied_from_a_store_at_a_later_revision_expires_only_what_came_before_the_copy` in `crates/tidemark/tests/cluster/http_api/definitions.rs`, which failed without the fix.

**Cost.** The old revision also happened to refuse the old etcd's clients from before that change. It never refused those from after it, which is all that were still watching. A copy numbers its revisions anew, so its clients have to list again in any case, as after [a restore that does not raise the revision](later_cache_resumes_across_etcd_restore.md).

**Tried and failed.** Nothing.
