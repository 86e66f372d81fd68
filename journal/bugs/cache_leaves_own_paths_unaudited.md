# Cache leaves own paths unaudited

Status: open.

**Found by** a model tester of servers under rude clients.

**How it showed.** A standalone cache writes no audit event for /tidemark/top (which names every user), whether it answers or refuses with 403, nor for /metrics or /tidemark/status. It takes plain use.

**Cause,** with the lines of e512f444. crates/cache/src/server.rs:245 sends `OWN_PATHS` straight to the router. `own_paths_are_not_audited` was mended only in the gateway.

**The same mistake elsewhere.** The 429 of a full server (crates/net/src/over_limit.rs, `screen`) and the 431 of `Session::open`, by reading.

**Fix.** None has been tried.

**Test.** `bugs/scripts/cache_leaves_own_paths_unaudited.py`, which is expected to fail.
