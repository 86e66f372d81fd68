# Settings frames stop the store

Status: open.

**Found by** a model tester of servers under rude clients.

**How it showed.** One stranger's connection with 10,000 open streams and 1 MB of SETTINGS frames holds a member's Raft thread for seconds: no write was confirmed for 3.4 to 5.5 s, and healthy leaders were replaced. It can be repeated at will. It takes bad input from anybody who reaches the port, in plain text.

**Cause,** with the lines of e512f444. crates/net/src/http2/session.rs:280 walks all streams for each SETTINGS frame that changes INITIAL_WINDOW_SIZE. `handle_all` bounds only the streams that it opens, so one poll handles up to 512 KB of 15-byte frames: 35,000 x 10,000 steps without yielding. `threads/overflow.rs` can move the connection off Raft's thread only between polls. A stranger may hold 10,000 streams, since `health_checks_only` (server.rs:257) only begins a graceful close and its refusals wait for room.

**The same mistake elsewhere.** Every port has this code, so a few connections can hold all of a cache's threads, outside the fair queue (by reading).

**Fix.** None has been tried.

**Test.** `bugs/scripts/settings_frames_stop_the_store.py`, which is expected to fail.
