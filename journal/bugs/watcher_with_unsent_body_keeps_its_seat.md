# A watcher over HTTP/1.0 that announces a body and leaves without sending it keeps its seat

Status: fixed.

**Found by** a model tester of clients and connectors.

**How it showed.** Six minutes after a soak of 17 min with rude clients, three caches still had 23 watchers. Of 480 forms of request and departure, 12 stayed behind. Each was a GET over HTTP/1.0 with fewer bytes than its `Content-Length`. Of 20 such watchers, all 20 kept their seats and files 30 s after they had closed, in 3 of 3 runs. None stays if they send the body. By reading, a quiet watch stays until its timeout. It takes a rare client. 0.6.0 has it too, and [the earlier fix](departed_watcher_keeps_its_seat.md) left this case.

**Cause.** `Http1Client` (`crates/net/src/http1_client.rs:26` and `:41`) asks the kernel about a departure only if hyper's last read did not wait. By reading, hyper tries once to drain the dropped body, finds nothing, and stops reading for good. That last read waited, so the port goes on taking hyper for listening. Over HTTP/1.1, `chunked::send` takes the connection over and sees the close.

**Fix.** The port no longer guesses whether hyper is reading. It asks the kernel every 4 s about each connection that hyper serves.

**Test.** `one_that_left_before_sending_its_body_is_noticed` in `crates/net/tests/http1_clients.rs`, and the script.

**Cost.** A timer and a system call for each idle HTTP/1 connection. Watches from memory over HTTP/1.1 do not stay with hyper, and have neither.
