# Many gets silenced their connection's watch

Status: fixed.

**Found by** a model tester of connections and limits.

**How it showed.** A client read one HTTP/2 connection at up to 20 MB a second, with a watch and 2,000 workers that got a pod of 50 KB in a loop. The watch stayed open, and a small event had not come after 25 s, in which over 8,000 gets were served (3 of 3 runs). With 1,000 workers, or on a build from before a716c132, it came after 0.3 s. A watch must deliver its changes or fail, and this client left nothing unread.

**Cause.** `Stream::send` (crates/net/src/http2/stream.rs:245) defers every streamed answer while the connection holds over 64 MiB. Whole answers are never deferred, and are refused only beyond 128 MiB. Between the two, new gets take all the room that is freed, so the deferred never resume. By reading, streamed lists starve likewise.

**Fix.** Streamed reads wait only for each other's chunks, in turn. Whole answers no longer count towards that wait.

**Test.** `whole_answers_beyond_the_bound_hold_up_no_stream` in `crates/net/tests/http2.rs`, and the script.

**Cost.** None measured.
