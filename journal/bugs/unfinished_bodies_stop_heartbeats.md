# Unfinished bodies stop heartbeats

Status: open.

**Found by** a model tester of writes over HTTP.

**How it showed.** Twelve unfinished requests of twelve nodes make a healthy node's heartbeat wait 10 s and get 429, on an idle cache. It takes an ordinary fault (about ten nodes freeze between the head and the body of a chunked request).

**Cause,** with the lines of e512f444. crates/cache/src/http/write/mod.rs:277-281 reserves 24 MiB for a body of unknown length before its first byte, for up to 34 s. All nodes are one kind, and share 224 MiB.

**The same mistake elsewhere.** Six nodes that announce large bodies and send nothing do the same (seen).

**Fix.** None has been tried.

**Test.** `bugs/scripts/unfinished_bodies_stop_heartbeats.py`, which is expected to fail.
