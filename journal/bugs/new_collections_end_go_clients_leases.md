# New collections end go clients leases

Status: fixed.

**Found by** a model tester of the etcd API.

**How it showed.** While a cache copies again it has no proof, so after 10 s it refuses the Go client's KeepAlive stream, and leases that are renewed through it end although the store is healthy. All caches copy at the same time, so another cache is no way out. It takes an operator's documented step (`tidemark collections apply`, where a cache needs over 10 s to copy the store again); no fault, and Tidemark's own store.

**Cause,** with the lines of e512f444. As for `long_comparison_ends_go_clients_leases`. `Phase::Refilling` holds nothing (crates/mirror/src/phase.rs, `holding`), so no probe counts as proof, although every probe is answered.

**The same mistake elsewhere.** The second copy after a compaction has overtaken the cache, or after `is_too_far_behind` (by reading).

**Fix.** Renewals have [a path of their own](../renewals.md), which needs no proof of freshness. A cache without proof says "no leader" only after its attempts at the renewal have failed.

**Test.** `etcd_api::renewals::a_cache_without_proof_renews_for_a_client_that_needs_a_leader`. The script is `bugs/scripts/new_collections_end_go_clients_leases.py`.

**Cost.** An idle KeepAlive stream stays at a cache that is cut off, until its next renewal.
