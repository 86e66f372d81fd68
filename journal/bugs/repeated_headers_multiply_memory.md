# Repeated headers multiplied a cache's memory

Status: fixed.

**Found by** a model tester of servers under rude clients.

**How it showed.** 16 MiB of requests on one connection made a cache grow by 1.6 GB: a waiting read with 3,300 one-byte header fields takes 330 KB. A connection may have 10,000. It takes bad input from a client that may read.

**Cause,** with the lines of e512f444. crates/net/src/http2/headers.rs, `Fields::add`, limits the names (6,000) and the bytes of one head, but not the values or the sum over a connection. crates/cache/src/server.rs (`HttpRoutes::respond`) keeps the whole `Parts` for as long as the read waits. HTTP/1.1 allows 100 headers.

**The same mistake elsewhere.** Writes, which keep their head for up to 34 s; in front of kube-apiserver the limit is 1 MiB, and the head is cloned (by reading).

**Fix.** A head of over 4 KiB counts against its connection's 64 MiB until it is answered (`crates/net/src/tally.rs`). Beyond that, such a stream is refused, which clients retry.

**Test.** `long_heads_that_wait_are_bounded_and_a_short_one_still_gets_in` in `crates/net/tests/http2.rs`, and the script.

**Cost.** None measured. It counts as HPACK does, and the script's heads take nearly three times that.
