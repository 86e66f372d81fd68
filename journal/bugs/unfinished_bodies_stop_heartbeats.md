# Unfinished bodies stop heartbeats

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** Twelve unfinished requests of twelve nodes make a healthy node's heartbeat wait 10 s and get 429, on an idle cache. It takes an ordinary fault (about ten nodes freeze between the head and the body of a chunked request).

**Cause,** with the lines of e512f444. crates/cache/src/http/write/mod.rs:277-281 reserves 24 MiB for a body of unknown length before its first byte, for up to 34 s. All nodes are one kind, and share 224 MiB.

**The same mistake elsewhere.** Six nodes that announce large bodies and send nothing do the same (seen).

**Fix.** A write holds 32 KiB until that much of its body has arrived. Only then does it wait for room for the rest, at its length and not at eight times that.

**Test.** `bodies_that_never_come_hold_up_no_other_write` in `crates/tidemark/tests/cluster/own_platform/writes/budget.rs`, and `bugs/scripts/unfinished_bodies_stop_heartbeats.py`.

**Cost.** A client that freezes after the first 32 KiB holds up to 3 MiB for 34 s.

**Not chosen.** Waiting for each piece. Large bodies that each held a part could then block one another.
