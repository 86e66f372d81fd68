# When a renewed cache's old certificate expires, its quiet forwarded watches are cancelled as compacted

Status: fixed.

**Found by** a model tester of clients and connectors.

**How it showed.** ["An open watch of quiet keys is not cancelled for its age."](../../docs/etcd-api.md#watches) A client watched one key outside the cache's prefix, for longer than `--history-age`,
while other keys were written. The cache's certificate was renewed in time. When the old one expired, the watch was cancelled as compacted, in 3 runs of 3. Nothing restarted, and the key had not changed.
A standby in Go's `concurrency` package waits with such a watch, and its Lock or Campaign fails on that error. It passes if no certificate expires. 0.6.0 does not have it.

**Cause.** [The last fix](renewed_certificate_drops_lock_waiter.md) reopens the watch after `relay.position()` (`reopen_if_sent_away` in `crates/etcd/src/watch/create.rs`). `Relay::open` turns `progress_notify` off,
so that position moves only with events, or when the client asks for progress. For a quiet key it is still the watch's start, which the store has compacted.
The relay could ask upstream for `progress_notify`, and keep those responses to itself.

**Fix.** A server that sends a cache's watch away first says how far it has come (`send_last_progress` in `crates/etcd/src/watch/notify.rs`). A member that stops does so too. By reading, a watch that two caches in a row pass on is still reopened from its last event.

**Test.** `bugs/scripts/renewed_certificate_cancels_quiet_watch.py`, which CI runs.

**Cost.** One more response for each forwarded watch, as its stream ends.

**What lost.** Asking upstream for progress every 5 s costs a message for each forwarded watch all the time, and fails with a history that is shorter than that.
