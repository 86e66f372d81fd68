# A steady WebSocket reader was cut off inside a large event

Status: fixed.

**Found by** a model tester of the wire formats.

**How it showed.** A reader at 20 KB/s was reset after 31 s, inside an event of 1 MB, at every resume.

**Cause.** All chunks of an event were taken before any was written, so the stall timer saw no demand until the whole event had gone.

**Fix.** An event of over 32 KiB goes in several frames of one message, each cut from the shared chunk when the socket has room.

**Test.** `http_api::websockets::a_websocket_that_is_read_steadily_is_not_dropped_inside_a_large_event` failed without the fix. The script is `bugs/scripts/slow_websocket_is_dropped.py`.

**Cost.** A client must join a message's frames, as RFC 6455 demands. Go's `x/net/websocket` does that only when it is read as a stream.

**Tried and failed.** Nothing.
