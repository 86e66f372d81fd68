# SETTINGS frames stopped a member

Status: fixed.

**Found by** a model tester of servers under rude clients.

**How it showed.** One stranger's connection with 10,000 open streams and 1 MB of SETTINGS frames holds a member's Raft thread for seconds: no write was confirmed for 3.4 to 5.5 s, and healthy leaders were replaced. It can be repeated at will. It takes bad input from anybody who reaches the port, in plain text.

**Cause,** with the lines of e512f444. crates/net/src/http2/session.rs:280 walks all streams for each SETTINGS frame that changes INITIAL_WINDOW_SIZE. `handle_all` bounds only the streams that it opens, so one poll handles up to 512 KB of 15-byte frames: 35,000 x 10,000 steps without yielding. `threads/overflow.rs` can move the connection off Raft's thread only between polls. A stranger may hold 10,000 streams, since `health_checks_only` (server.rs:257) only begins a graceful close and its refusals wait for room.

**The same mistake elsewhere.** Every port has this code, so a few connections can hold all of a cache's threads, outside the fair queue (by reading).

**Fix.** One read of a socket may change 40,000 streams' windows, which is four changes with every stream open. A client that asks for more gets ENHANCE_YOUR_CALM. A connection makes at most eight reads before it yields.

**Test.** `a_client_that_changes_the_windows_of_many_streams_over_and_over_is_sent_away`.

**Cost.** None. gRPC's clients change that setting at most once in a round trip.

**What failed.** Summing the changes, and telling the streams once for each read. It reported a window's overflow only after it had answered later frames, which the test of damaged frames caught.
