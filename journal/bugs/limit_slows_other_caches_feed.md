# An operator's limit slowed another cache's feed

Status: fixed.

**Found by** a model tester of servers under rude clients.

**How it showed.** The file of limits slows and refuses the feed of a cache that follows this one, so that cache answers 429 to all consistent reads and fails /readyz. With `requests-per-second = 0`, neither a cache nor an edge behind it ever gets ready (seen by hand). It takes an operator's documented step (a limit for `users = ["*"]`, or any that matches a cache's certificate).

**Cause,** with the lines of e512f444. crates/clients/src/clients.rs:240 spares only `/tidemark.*`, health checks and LeaseKeepAlive. A full cache's feed is `/etcdserverpb.Watch/Watch`, and its checks at the start are plain etcd calls. They carry no `tidemark-flow`, so `is_passed_on` is false.

**The same mistake elsewhere.** A following cache's own writes (`tidemark_advance_key`), by reading.

**Fix.** A cache's certificate is never limited. Without TLS, a cache is known by the user agent of the connections on which it copies and follows.

**Test.** `clients::a_limit_on_everybody_spares_a_cache_that_follows_this_one_and_no_client_that_copies_like_one`, and the script.

**Cost.** None measured.

**Tried and failed.** Going by the header `tidemark-from-cache`. The feed has it, but the checks at a cache's start do not, so that cache never got ready.
