# Late forwarded watch holds stream

Status: open.

**Found by** a model tester of the store's core.

**How it showed.** A forwarded watch stays at the member behind the thin link, although the cache's own feed has moved. One progress request then stops all watches of that stream, also those from memory. A pod that the cache listed at once had not come 30 s later, with no error. It takes an ordinary fault (a thin link to one member), and an etcd stream that watches keys both inside and outside `--prefix`.

**Cause,** with the lines of e512f444. crates/etcd/src/watch/notify.rs:55 and 88. `catch_up` holds the stream's only task until the relay has reached the head. The limit of 5 s in relay.rs (`await_advance`) starts again with every message. crates/etcd/src/watch/create.rs:125 chooses the relay's member once, and nothing judges its lag.

**Fix.** None has been tried.

**Test.** `bugs/scripts/late_forwarded_watch_holds_stream.py`, which is expected to fail.
