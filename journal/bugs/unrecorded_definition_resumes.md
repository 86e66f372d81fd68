# A watch resumed across a change of definition that could not be recorded

Status: fixed.

The fix and the tests below have since been replaced by [one record in the feed](../definitions-in-the-feed.md), and the script follows that.

**Found by** the model that fixed [the same on a full store](full_store_hides_new_definition.md), which left this gap.

**How it showed.** On a full store, two caches started with different definitions of a new kind, and a client resumed from one at the other. Where etcd denied the caches the record, a client resumed across a removed declaration, also if only the second cache was denied.

**Cause.** A cache served under a meaning that it could not record, and refused only resumes from before its own start. One that could not read the record took it for empty.

**Fix.** A cache serves no list or watch under a meaning that the record neither holds nor implies. One that may not read the record serves none at all. It also fails `/readyz`, unless it has an etcd port, so that a rolling upgrade stops at the first cache.

**Test.** `a_kind_is_listed_only_once_its_definition_is_recorded` and `a_cache_that_may_not_read_the_record_lists_nothing_and_is_ready_only_for_etcds_clients` in `crates/tidemark/tests/cluster/http_api/definitions.rs`.

**Cost.** If etcd checks rights, the caches need the right to that key before the upgrade. A kind or a field that is first declared while the store is full or read-only gets 429 until the store takes a write. The etcd port goes on. Gets did too, until [a later fix](get_then_watch_crosses_prefix.md).

**Tried and failed.** I set aside serving such lists and refusing only the resumes. A cache that can record its own meaning later knows nothing of those lists, and would resume their clients.

**Since 0.6.0,** which works otherwise here, the test is `a_cache_that_has_not_read_the_record_neither_lists_nor_resumes`.
