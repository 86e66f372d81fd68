# A full cache's 429, and a 431, leave no audit event

Status: open.

**Found by** a model tester of the fixes to rights, schemas and collections.

**How it showed.** A reader with a valid certificate got 429 on its 193rd connection, and 431 for too many headers. Neither was logged, in 3 of 3 runs. [The manual](../../docs/clients.md#audit-log) promises an event for each request that the cache refuses, and lists other exceptions only.

**Cause.** Both are answered before a request reaches the cache's routes (`crates/net/src/refusal.rs:36`, and the HTTP library), as [the earlier fix](cache_leaves_own_paths_unaudited.md) says.

**Test.** `bugs/scripts/full_cache_refuses_unaudited.py`, which is expected to fail.
