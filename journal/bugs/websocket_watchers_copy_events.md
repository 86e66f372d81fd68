# Each WebSocket watcher kept its own copy of a large event

Status: fixed.

**Found by** a model tester of the wire formats.

**How it showed.** One write of 1 MB made a cache with 600 such watchers grow by 695 MiB, for good.

**Cause.** Each event was joined in a buffer, and then copied into the library's write buffer, which never shrinks.

**Fix.** An event of over 32 KiB goes in several frames of one message, each cut from the shared chunk when the socket has room.

**Test.** `http_api::websockets::websocket_watchers_keep_no_copy_of_a_large_event` failed without the fix: 200 watchers took 314 MiB. The script is `bugs/scripts/websocket_watchers_copy_events.py`.

**Cost.** A client must join a message's frames, as RFC 6455 demands. Go's `x/net/websocket` does that only when it is read as a stream.

**Tried and failed.** Nothing.
