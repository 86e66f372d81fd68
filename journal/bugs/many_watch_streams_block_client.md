# A client with one stream for each watch hangs at 10,000 watches

Status: fixed.

**Found by** a model tester of 0.7.0.

**How it showed.** Watch 10,001 of 12,000 had no stream, and neither had any read or lease renewal on that connection. A client library waits for one, and gets no error. etcd serves them all.

**Cause.** Our HTTP/2 server allows [10,000 streams on a connection](../../docs/limits.md). etcd's default is no limit.

**Fix.** A store's port and a cache's etcd port take 100,000 streams on a connection, which costs no more than ten connections did. They announce one more, so that a client at the limit is refused and does not wait. A cache's HTTP port keeps 10,000, since Go's HTTP client opens another connection.

**Test.** `bugs/scripts/many_watch_streams_block_client.py`, and `a_client_may_open_a_stream_for_each_of_12_000_watches` in `crates/tidemark`.
