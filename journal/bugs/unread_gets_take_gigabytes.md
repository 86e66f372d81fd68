# Gets that a client left unread took gigabytes

Status: fixed.

**Found by** a model tester of servers under rude clients.

**How it showed.** Gets of objects up to 60 KiB take no seat and have no stall timeout, so three HTTP/2 connections hold 1.9 GB for as long as they like (640 MB each). With an object of 70 KB the same clients take 415 MiB and are reset. It takes plain use by a client that answers pings and does not read.

**Cause,** with the lines of e512f444. crates/cache/src/http/list.rs:42-52 renders a private copy with no `OpenTransfer` and no permit. crates/net/src/http2/mod.rs polls every new stream whether or not the connection has room, so up to 10,000 bodies lie in `Stream::unsent`. Clients that read at full speed made the cache grow by 1.7 GB too.

**The same mistake elsewhere.** By reading, tiny lists (`at_once`, list.rs:123), discovery documents, /metrics, and the answers of HTTP writes (write/mod.rs:166, which keep their share of the writes' memory with no timeout). The etcd port was mended for this (`unread_answers_never_reset`, `small_responses`); the HTTP side was not.

**Fix.** An HTTP/2 connection counts every chunk that it could not send at once, whatever produced it (`crates/net/src/http2/unsent.rs`). Streamed reads produce nothing more while they hold 64 MiB. When all answers together do, those whose own window has been closed for 2 s are reset, oldest first. A connection that then takes nothing for 10 s is reset whole. Beyond 128 MiB, which only answers that are already rendered can reach, further reads get 429. The port also times every answer that is whole or forwarded, by `--stall-timeout`.

**Test.** `unread_whole_answers_are_refused_then_thinned_out_and_all_reset_in_the_end` in `crates/net/tests/http2.rs`, and the script. `streamed_answers_beyond_the_bound_wait_and_all_arrive_at_a_client_that_reads_slowly` checks that a slow reader loses nothing.

**Cost.** A client with over 128 MiB of gets under way on one connection gets 429 for some, and the audit log has those as served. Beyond 64 MiB, a watch's events wait behind the connection's lists.

**Tried and failed.** Only by reasoning: not polling new requests while the connection is full. Thousands of gets can wait for one proof, so they are all under way before the first answer exists. And a request that is not polled keeps its seats and locks.
