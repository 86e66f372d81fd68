# Behind another cache, a continue token expired with that cache's window

Status: fixed.

**Found by** a model tester of the caches.

**How it showed.** Page 2 got 410 from a chained cache and 200 from the cache above it, while the store had compacted nothing.

**Cause.** A cache's etcd port answered a read from before its window with the compaction error. Whoever followed it took that for the store's word: for pages, for the version that a damaged value replaced, and for quiet keys.

**Fix.** It passes such a Range, RangeStream or Txn upstream, unless the revision may be of a replaced history.

**Test.** `crates/tidemark/tests/cluster/needless_relists.rs`: `behind_another_cache_a_token_lasts_as_long_as_the_store_has_its_revision`.

**Cost.** Those reads reach the store, within the limits on passed-on reads.

**Tried and failed.** Nothing.
