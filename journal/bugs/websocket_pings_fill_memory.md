# Websocket pings fill memory

Status: open.

**Found by** a model tester of servers under rude clients.

**How it showed.** A WebSocket watcher that sends pings and does not read makes the cache keep every pong: 900 MiB in 5 s on one connection, still growing. It takes plain use of the port by one misbehaving client, with any certificate that may watch one object.

**Cause,** with the lines of e512f444. crates/cache/src/http/websocket/mod.rs:93 leaves `max_write_buffer_size` at tungstenite's default, which is no limit, and line 101 goes on reading while the socket takes nothing. Only the kernel's 50 s without a byte ends it.

**The same mistake elsewhere.** None seen.

**Fix.** None has been tried.

**Test.** `bugs/scripts/websocket_pings_fill_memory.py`, which is expected to fail.
