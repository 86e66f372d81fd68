# A new forwarded watch goes to a paused member that the cache has left, and stops every watch of its stream

Status: fixed.

**Found by** a model tester of the store's locks, leases and watches.

**How it showed.** A stream at a cache watched keys under `--prefix`. It had once watched a key outside, and cancelled that. The follower that served it was paused, and the cache moved to another member.
When the stream watched that key again, none of its watches got an event for over 8 s, not even those from memory, and then the stream ended. It showed in 3 of 3 runs, and not without the earlier watch.
In one more run, 30 s after the pause, the stream stood still for 5 s and ended.

[The manual](../../docs/guarantees.md#the-five-promises) says that a cache which finds its member silent follows another. It [ends a stream](../../docs/etcd-api.md#watches) for the loss of a member that
serves a forwarded watch, and this one served none.

**Cause.** `crates/etcd/src/watch/create.rs:125` chooses `relay_channel` at a stream's first forwarded watch, and keeps it after the last has ended. `open_relay` then waits for that member in the
stream's only task. `late_forwarded_watch_holds_stream` concerns a watch that is still open there.

**Fix.** A stream reuses its connection only while that leads to the member which the cache uses.

**Test.** `etcd_api::forwarded::a_new_forwarded_watch_goes_to_the_member_that_the_cache_uses_now`. The script is `bugs/scripts/forwarded_watch_goes_to_old_member.py`.

**Cost.** One more connection for such a stream after a move.

**What failed.** Nothing.
