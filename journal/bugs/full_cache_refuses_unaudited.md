# A full cache's 429, and a 431, leave no audit event

Status: open.

**Found by** a model tester of the fixes to rights, schemas and collections.

**How it showed.** A reader with a valid certificate got 429 on its 193rd connection, and 431 for too many headers. Neither was logged, in 3 of 3 runs. [The manual](../../docs/clients.md#audit-log) promises an event for each request that the cache refuses, and lists other exceptions only.

**Cause.** Both are answered before a request reaches the cache's routes (`crates/net/src/refusal.rs:36`, and the HTTP library), as [the earlier fix](cache_leaves_own_paths_unaudited.md) says.

**Tried, and left out.** A build gave the port a callback into the audit log, in about 20 lines. It called that for the 429, and for the 431 with a method and path that it cut from the bytes which hyper had refused.
The script passed, in one run. By reading, that was no fix:

- It logged callers with no valid certificate too. Strangers could then fill the log's queue, which drops other events when it is full.
- In front of kube-apiserver a caller's name comes from a review of its token. A refusal for lack of descriptors cannot wait for one, and a refused head has no parsed token. So the event would name nobody.
- HTTP/2's 431 (`crates/net/src/http2/session.rs`), its 429 for unread answers, and a stopping cache's 429 still had no event. gRPC's refusal would have been logged as 200.

Raising hyper's limits only moves the 431. A whole fix has to send each of the port's refusals through the caller's authentication, which is new work on the path that protects a full cache.

**Test.** `bugs/scripts/full_cache_refuses_unaudited.py`, which is expected to fail.
