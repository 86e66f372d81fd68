# Lock calls that had waited at a cache left their connections open

Status: fixed.

**Found by** a model tester of [the connections for waiting calls](lock_waiters_stop_caches_writes.md), which turned a leak of streams into one of connections. No release has it.

**How it showed.** Each burst of 1,000 Lock calls that waited over a second left about 25 connections at the cache and at the member. A member with 512 files was full after 11 bursts, and took no new client.

**Cause.** Beside a waiting call stands a watch stream that notices a cut-off member. Its requests never ended. Once a server has sent its headers, as ours do at once, dropping the responses does not reset such a stream, and the stream keeps its connection open.

**Fix.** `net/src/held_open.rs` gives requests that end when their caller goes. An edge's comparison of slices and the watch of a migration had the same mistake, and use it too. The `watch` command needs none, since its process ends with its stream.

The load generator's watches (`crates/bench/src/reader/etcd.rs`) have endless requests too. No leak was looked for there, and they are unchanged.

**Test.** `stream_limits::the_connections_of_lock_calls_that_have_waited_close_with_them` in `crates/tidemark/tests/cluster` and `bugs/scripts/lock_waiters_leak_connections.py` failed without the fix.
Behind HAProxy in `mode http`, the cache's connections fell from 101 to 4. The member kept about 690 from the proxy with and without the fix, probably the proxy's idle ones.

**Cost.** None known.

**Tried and failed.** A cluster test that counted the member's connections behind the tests' own proxy. It timed out with and without the fix, for a reason that was not found, and was not kept.
