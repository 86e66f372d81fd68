# The shipped balancer cut a session whose client was slow to read

Status: fixed.

**Found by** a model tester of the files in `deploy/`.

**How it showed.** A client that reads nothing for 50 s loses its session, although its kernel acknowledges every probe. The cache itself allows that pause. It takes plain use (the output of exec or port-forward, piped into a pager or a slow program, through the shipped HAProxy).

**Cause,** with the lines of e512f444. deploy/haproxy.cfg:28, `bind ... tcp-ut 50s`: the same reading of TCP_USER_TIMEOUT, on the clients' side.

**The same mistake elsewhere.** Haproxy-control-plane.cfg:8. By reading, it also cuts `--watch-stall-timeout` (10 min) to 50 s for an HTTP/1.1 watcher behind the balancer, undoing `allow_pause` (crates/net/src/socket.rs:263).

**Fix.** [As on the caches' side](balancer_cuts_paused_upload.md). Keepalives still drop a dead client after 50 s.

**Test.** The script, which `.ci/run` runs.

**Cost.** A client that acknowledges nothing while data is under way is dropped after 25 s, where it had 50.
