# A client with one stream for each watch hangs at 10,000 watches

Status: open.

**Found by** a model tester of 0.7.0.

**How it showed.** Watch 10,001 of 12,000 had no stream, and neither had any read or lease renewal on that connection. A client library waits for one, and gets no error. etcd serves them all.

**Cause.** Our HTTP/2 server allows [10,000 streams on a connection](../../docs/limits.md). etcd's default is no limit.

**Test.** `bugs/scripts/many_watch_streams_block_client.py`, which is expected to fail.
