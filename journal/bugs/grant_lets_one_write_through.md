# A put that overlaps a grant of etcd's permission passes a collection's `writers`

Status: fixed.

**Found by** a model tester of the fixes to rights, schemas and collections.

**How it showed.** The prefix was revoked from the role of a cache's etcd user, and granted again while a relay delayed a put on its way to etcd. A writer that is not among the `writers` replaced a config map, in 5 of 5 runs of up to ten tries.
[The manual](../../docs/own-platform.md#who-may-write) says that only the listed `writers` write a collection.

**Cause.** A write under a prefix whose record etcd hides is sent with no condition on that record, in the belief that etcd will refuse it too (`crates/etcd/src/rights/known.rs:166`, `rules.rs:231`). [The earlier fix](regranted_cache_forgets_writers.md) names this as a cost.

**The same mistake elsewhere.** The revocation of a lease with such a key. And while etcd hid the listings, the cache knew no other prefix, and judged no write there.

**Fix.** The cache no longer counts on etcd's refusal. It refuses a writer itself while it cannot read who may write the key (`Rules::require_readable`). The extra reading of the earlier fix is gone, since every refusal is checked by fresh rules.

**Test.** `nothing_is_written_or_revoked_under_a_record_that_etcd_hides`, and `bugs/scripts/grant_lets_one_write_through.py`.

**Cost.** A cache's etcd user that may write only a part of a recorded prefix must also be allowed to read its record. If it may not read `tidemark_prefix:`, against the manual, a `--writer` can write only under the cache's prefix and `/registry/`.

**Not covered.** A hidden record closes no key of a narrower prefix whose own record can be read, or a tenant under `/registry/blue/` could not be confined to that. It matters only if the outer record has a collection whose keys are that tenant's.

**What failed.** Nothing.
