# Pings on a WebSocket that was not read filled a cache's memory

Status: fixed.

**Found by** a model tester of servers under rude clients.

**How it showed.** A WebSocket watcher that sends pings and does not read makes the cache keep every pong: 900 MiB in 5 s on one connection, still growing. It takes plain use of the port by one misbehaving client, with any certificate that may watch one object.

**Cause,** with the lines of e512f444. crates/cache/src/http/websocket/mod.rs:93 leaves `max_write_buffer_size` at tungstenite's default, which is no limit, and line 101 goes on reading while the socket takes nothing. Only the kernel's 50 s without a byte ends it.

**The same mistake elsewhere.** None seen.

**Fix.** A WebSocket holds at most 128 KiB that it has not sent. Beyond that only the latest ping is answered, as the protocol allows, and an event ends the watch.

**Test.** `pings_on_a_websocket_that_is_not_read_take_no_memory`.

**Cost.** None.

**What failed.** Nothing.
