# Late forwarded watch holds stream

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** A forwarded watch stays at the member behind the thin link, although the cache's own feed has moved. One progress request then stops all watches of that stream, also those from memory. A pod that the cache listed at once had not come 30 s later, with no error. It takes an ordinary fault (a thin link to one member), and an etcd stream that watches keys both inside and outside `--prefix`.

**Cause,** with the lines of e512f444. crates/etcd/src/watch/notify.rs:55 and 88. `catch_up` holds the stream's only task until the relay has reached the head. The limit of 5 s in relay.rs (`await_advance`) starts again with every message. crates/etcd/src/watch/create.rs:125 chooses the relay's member once, and nothing judges its lag.

**Fix.** The 5 s now bound all of a watch's waits for upstream during one progress request, and no message starts them again. The stream then ends with `Unavailable`, and its client resumes by the member that the cache uses now.

**What is left.** Without a progress request, a forwarded watch stays at its member and is as late as that link. It holds up no other watch.

**Test.** `etcd_api::forwarded::a_forwarded_watch_that_trickles_does_not_hold_its_stream_for_ever`. The script is `bugs/scripts/late_forwarded_watch_holds_stream.py`.

**Cost.** A progress request also ends a stream whose forwarded watch needs over 5 s to fetch a long past.

**What failed.** Nothing was built and dropped. Moving open watches whenever the cache moves would cancel quiet ones whose last revision has been compacted.
