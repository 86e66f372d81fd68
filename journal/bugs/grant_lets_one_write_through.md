# A put that overlaps a grant of etcd's permission passes a collection's `writers`

Status: open.

**Found by** a model tester of the fixes to rights, schemas and collections.

**How it showed.** The prefix was revoked from the role of a cache's etcd user, and granted again while a relay delayed a put on its way to etcd. A writer that is not among the `writers` replaced a config map, in 5 of 5 runs of up to ten tries.
[The manual](../../docs/own-platform.md#who-may-write) says that only the listed `writers` write a collection.

**Cause.** A write under a prefix whose record etcd hides is sent with no condition on that record, in the belief that etcd will refuse it too (`crates/etcd/src/rights/known.rs:166`, `rules.rs:231`). [The earlier fix](regranted_cache_forgets_writers.md) names this as a cost.

**Test.** `bugs/scripts/grant_lets_one_write_through.py`, which is expected to fail.
