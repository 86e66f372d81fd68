# Behind a new cache, one old resume made all later ones too old

Status: fixed.

**Found by** a model tester who checked a record of clients' requests against the promises.

**How it showed.** A client resumed on a chained cache from a compacted revision. From then on even a resume from two revisions back got 410 there, while the cache above served it.

**Cause.** A cache cancelled an old etcd watch with the present floor of its window, although it could fetch much further back. The cache behind it took that for the store's compaction.

**Fix.** `compact_revision` names the first revision that the cache can still fetch.

**Test.** `crates/tidemark/tests/cluster/needless_relists.rs`: `a_chained_cache_resumes_a_client_after_another_was_too_old`.

**Cost.** None known.

**Tried and failed.** Nothing.
