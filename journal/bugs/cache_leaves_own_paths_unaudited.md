# A standalone cache left its own paths unaudited

Status: fixed.

**Found by** a model tester of servers under rude clients.

**How it showed.** A standalone cache writes no audit event for /tidemark/top (which names every user), whether it answers or refuses with 403, nor for /metrics or /tidemark/status. It takes plain use.

**Cause,** with the lines of e512f444. crates/cache/src/server.rs:245 sends `OWN_PATHS` straight to the router. `own_paths_are_not_audited` was mended only in the gateway.

**The same mistake elsewhere.** The 429 of a full server (crates/net/src/over_limit.rs, `screen`) and the 431 of `Session::open`, by reading.

**Fix.** Each of those paths gets an event, but for the health checks.

**Test.** `the_audit_log_has_the_caches_own_paths_and_the_object_of_every_spelling`, and `bugs/scripts/cache_leaves_own_paths_unaudited.py`.

**Not covered.** The 429 of a full server and the 431 come before a request reaches the cache, and still get none.
