# Limit slows other caches feed

Status: open.

**Found by** a model tester of servers under rude clients.

**How it showed.** The file of limits slows and refuses the feed of a cache that follows this one, so that cache answers 429 to all consistent reads and fails /readyz. With `requests-per-second = 0`, neither a cache nor an edge behind it ever gets ready (seen by hand). It takes an operator's documented step (a limit for `users = ["*"]`, or any that matches a cache's certificate).

**Cause,** with the lines of e512f444. crates/clients/src/clients.rs:240 spares only `/tidemark.*`, health checks and LeaseKeepAlive. A full cache's feed is `/etcdserverpb.Watch/Watch`, and its checks at the start are plain etcd calls. They carry no `tidemark-flow`, so `is_passed_on` is false.

**The same mistake elsewhere.** A following cache's own writes (`tidemark_advance_key`), by reading.

**Fix.** None has been tried.

**Test.** `bugs/scripts/limit_slows_other_caches_feed.py`, which is expected to fail.
